# Setup K with cuboids

## Questions that one machine cannot answer

1. On a fifth of K, with the same `f`, rows for each core and round trips: do cuboids complete on separate machines, and do their partial cells fit the disks? This run decides whether the full one is worth its cost.
2. At K, with noise and six faulty clusters: how many queries are refused, what is the p99, and where does the time go?
