# Loading files without duplicates

[Load records](load-records.md) have since replaced the look-up of a load by its id. The two passes remain.

## Problem

Tables are append-only, so a load that stops halfway cannot be undone. The user's next step is to run
it again, often after fixing a line. Neither may add a row twice.

## Options

| Load id | After an interruption | After fixing a bad line | Cost |
|---|---|---|---|
| Digest of the file's bytes, one pass | Resumes | New id: the saved prefix is duplicated | Hashing |
| The file's path | Resumes | Resumes, but next week's file of that name is taken as loaded | None |
| Digest per segment, chained | Resumes | Resumes, unless the bad line is in a partly saved segment | Holds back a segment |
| Check every row first; digest of the values | Resumes | Nothing was saved | Parses twice |

Only the last was built; the others were rejected on paper, because each has a case that duplicates
or drops rows. Hashing values instead of bytes also makes the id follow the interpretation: the same
bytes with another `--date-order` are another load, and the same rows as CSV and as Parquet are one.
The second pass compares each batch's hash with the first, so a file that changes in between cannot
put other rows under the id.

A pipe cannot be read twice, and its rows are due within a fraction of a second. It has no id. The
error reports the saved prefix, and `--skip-rows` resumes after it.

## Cost of the check

`tallyhouse load --dry-run` on 8 million rows of five columns. Development build, 32 shared cores at a
load average above 100, three runs each, so wall times are upper bounds.

| Format | File | Wall time | CPU time | Peak memory |
|---|---|---|---|---|
| CSV | 361 MB | 3.0 to 4.1 s | 7.0 to 7.7 s | 255 MB |
| Parquet | 144 MB | 2.1 to 2.3 s | 2.8 to 2.9 s | 155 MB |
| JSON Lines | 792 MB | 6.4 to 7.4 s | 13.1 to 14.3 s | 193 MB |

The whole CSV load took 18.5 s of client CPU and 535 MB. Its 80 s of wall time were mostly spent
waiting for four nodes on the same machine, so the extra pass was about 4% of it. The profile is flat:
no function has more than 10% for CSV. A release build on an idle machine has not been timed.

One thread only finds record boundaries, by scanning for quotes with `memchr`, and the blocks are
parsed on all cores. That scan also rejects unclosed quotes. The `csv` crate accepts them by design,
and would merge the following lines into one field. Parquet pages are decoded by one thread, which is
the next limit.

## Ambiguous values

Of 123 generated variants of one CSV and one JSON Lines file, none was misread or crashed. 30 were
rejected with a message, such as day-first dates, `1,200` in an integer column and an unknown column.

`12,5` looks unambiguous, but accepting it everywhere is wrong: in the same file `1.234` means 1234,
and a column with three fractional digits would take it as a fraction. So decimal commas are accepted
without a flag only below that scale, where `1.234` is itself rejected.
