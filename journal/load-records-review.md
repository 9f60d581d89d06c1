# Review of load records

An independent reviewer (a model) read [the design](load-records.md) and its code, and loaded growing files on a local network.

## The test

Two `state_dir`s with different roots each loaded its copy of three growing files, into an append-only, a mutable and a keyed table. 58 of 132 runs were killed. Columns were added and dropped, rows deleted, tables vacuumed, and nodes killed, paused or lying. A third machine then loaded the final files.

## Found

| Severity | Finding | Outcome |
|---|---|---|
| High | The first loads of the two copies overlapped, and each began its own chain of records, since only the path was a claim. Every later row was saved twice, 11,550 of 12,757, while each command reported skipped rows and succeeded. A copy that lagged the first load had the same effect | Fixed: a file's name and first two lines are a claim too, and a lagging copy is refused. A second test, of 112 runs with 45 killed, lost and repeated no row |
| Medium | Records were limited only by the rows of all writers. One grantee could add 1 GiB to the state without a deposit, and block the others' loads (read) | Fixed: they count toward the deposit and the grantee's share |

The other two tables had exactly their files' rows, without the deleted ones.

## What held by reading

Records are public, but their tags and digests are keyed, so nobody can test a guess of a small file or of its name.

## A narrower test

`a_feed_without_texts_continues_after_a_column_is_replaced` now replaces its column with one of the same scale. Its earlier case, an integer that becomes a decimal, is refused since the readers of earlier releases were deleted. The changelog names that, and no test covers the refusal.

Not tried: loads of earlier formats that were interrupted by the upgrade, Parquet, and datasets with thousands of files.
