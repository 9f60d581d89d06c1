# Setup A: sixty machines with AVX2

## Questions that one machine cannot answer

One 32-core machine cannot run 300 nodes at 50,000 rows/s, and its nodes share their cores, so it
hides which machines saturate. Format 4 has not run on many machines. Sixty 4-core machines and one
client are the smallest network with one machine for each cluster and `f = 6`.

1. With the AVX2 backend and writers that spread by delay, are 50,000 and 150,000 rows/s saved within 1.5 s?
2. Which stage decides the p99 of queries with 40 ms round trips and six faulty clusters?
3. How long do loading and deriving take, and what does that predict for 2 billion rows?
