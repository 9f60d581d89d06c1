# Setup L: 2 billion rows on 1,200 cores

## Questions that fewer machines cannot answer

The table and its views need about 1.3 TB, and setup M has only a quarter of its segments.

1. Is the history clean, and is p99 within 2 s, at the size of the main job?
2. Do loading and deriving take the 10 minutes that setup M predicts?
3. Which costs grow with the table although the rows for each core stay equal: merges, bytes or verification?
