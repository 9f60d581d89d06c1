# Files that were misread without an error

## Problem

The first release took `id,port\n1,A,\n2,B,\n` for a title and a header, and loaded a Parquet INT96 of
9999-12-31 as 1816-03-29. Its variant tests had missed both, because they used an existing table and
one Parquet writer. A pass over every Parquet type and every branch of the detection found more:

| Input | Result |
|---|---|
| Parquet INTERVAL | The months were dropped |
| A pandas period; an unnamed index of dates | Loaded as an ordinal; dropped |
| A whole float above 2^24 (32 bits) or 2^53, in an integer column | The last digits were those of the shortest decimal |
| A changed byte in a page with a checksum | Loaded: the `parquet` crate checks only with its feature `crc` |
| No header, or rows above the header | Rows lost |
| Concatenated files; a row of units; a row of totals, with `--create` | An extra row, and text columns or doubled sums |
| `1, "a"` below `id, name` | The quotes became part of the text |

## Headers

A wrong choice loses a row, so a line is skipped only on evidence: it has fewer fields than a header
with text above a typed column, or a blank line follows it. Everything else names `--header-line`.
Dates saved as serial numbers stay undecidable with `--create`.

A headerless file of only distinct texts has the structure of one with a header, and lost its first
row. Always asking would refuse `name,country`, an ordinary file. A first field of another length or
case than the rest is no evidence by itself: `Ann,Peru` above `Bob,USA`. So the header needs common
column names, or one spelling that eight values lack. Words alone fail on `Jakarta,ID`, `Kansas City`
and `Ann,Customer`, hence the rules on abbreviations, whole fields and a majority. A first row that
reads like a header, such as `name,nom` in a word list, is still taken for one.

Scoring delimiters by the number of equally wide lines fails on `name;cost, EUR\na;1,5`, where two
tie. Each delimiter now gets its own header search, and two successes are an error.

A label alone does not identify a row of totals, since `Total` is also a firm. The row must also have
the sum of a column, which the checking pass gets for one addition per value.

## `""`

PostgreSQL, DuckDB and pyarrow write `""` for an empty text, and programs that quote every field write
it for NULL. Either fixed rule misreads one group, so the row decides. PostgreSQL's `FORCE_QUOTE *`
looks like the second group and needs `--quoted-empty text`. The `csv` crate does not say which fields
were quoted. The scan for record boundaries already parsed quotes, so it now splits fields too.

## Memory

The `parquet` crate expands a dictionary's text for each of a batch's 16,384 rows, and allocates what
a page header declares. Texts are now read as views and measured before they are copied. The batch
size follows from a scan of the page headers, because the sizes in the footer are neither per page nor
checked. gzip and Brotli pages are decompressed once more into nothing, since the crate does not stop
them at the declared size. A fixed limit would refuse writers that put a whole column in one page, so
the limit grows with the file.

Text had the same fault in another form: 512 KiB of `{}` lines are 45 million NULLs in a table of 256
columns. A task now has at most 2^19 values.

## Dictionary values of a failed write

A write registered its values batch by batch, so one that exceeded a limit had already used up nearly
the whole dictionary. Removing unused entries would reuse codes, which signed batches in flight,
cached pieces and clients' dictionary prefixes all rely on. Registering everything in one transaction
does not fit its 512 KiB. The client now runs the ledger's own quota check on all values first.
Two concurrent writers can both pass the check; preventing that needs reservations in the ledger.

We assumed that an interrupt then left few values. But a load encodes a whole segment before it
reserves a lane, and encoding registered, so an interrupt could leave those of two million rows.

| Option | Why not |
|---|---|
| Truncate the unused end of a dictionary | The ledger would need each chunk's highest code, which shows a lone row's value. One later value pins the rest |
| Do not count unused values | Every client still downloads them, and every look-up table has them |
| Hold raw rows until they are sent | 32 bytes a value in place of about 2 |
| Cut batches at 8,192 new values | Bounds a crash to 6% of a dictionary in place of 25%, but earlier loads would no longer be recognized |
| **Pack with provisional codes, and register when a batch is sent** | Chosen. Only batches with new values are packed twice |

An abort still sends the batch whose registration has started. No more are registered while 4,096
values have no saved row, which bounds what a crash or an outage leaves.

One run each on a shared machine, for 1.5 million rows with 250,000 new values, interrupted at the
table's third version:

| | Before | After |
|---|---|---|
| Unused values after Ctrl-C | 54,614 | 0 |
| After `SIGKILL` | 43,691 | 10,923, which is one batch's |
| The whole load | 11.2 s | 18.9 s, since such batches wait for each other |

## Measurements

`load --dry-run` on a shared machine, with 0.1.0 and with a development build of these changes.

| Input | Peak MiB before | After |
|---|---|---|
| Parquet of 256 bytes: one text of 120,000 bytes in 16,384 rows | 2,038 | 51, refused |
| Eight CSV rows of 19 million commas | 4,663 | 74, refused |
| Eight JSON objects of 3.5 million keys | 1,457 | 114, refused |
| A million `{}` lines for 256 columns | 11,124 | 1,066 |

The checks cost CPU time. For 3 million rows of four columns, one a dimension, in three alternating
runs, CSV went from 1.45-1.52 s to 1.96-2.13 s and Parquet from 0.76-0.97 s to 1.21-1.41 s. With
SipHash for the distinct values, CSV had gone from 1.78-1.86 s to 2.60-3.12 s.
