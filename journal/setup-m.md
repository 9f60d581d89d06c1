# Setup M: sixty machines with 500 million rows

## Questions that one machine cannot answer

One machine holds at most two runs of a table at a realistic rate of rows for each core, and `f = 6` needs at least 19 clusters.

1. Which queries decide the p99 at 500 million rows, and in which stage?
2. Automatic views have run at 4 million rows. Do 42 coordinators agree on them, how long do 14 runs take to derive, and what do they gain?
3. How long do loading and deriving take with 15 runs, and what does that predict for 2 billion rows?
