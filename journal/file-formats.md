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
Two inputs stay undecidable with `--create`: a headerless file of only distinct texts, whose first row
becomes the names that the printed `CREATE TABLE` shows, and dates saved as serial numbers.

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
does not fit its 512 KiB. The client now runs the ledger's own quota check on all values first. It
still registers them only just before their rows are sent, so an interrupt leaves few, and the resumed
load uses those. Two concurrent writers can both pass the check; preventing that needs reservations
in the ledger.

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

## Titles and rows above a header

A title is a comment, a line with one text, a date below it, a group heading, or a label such as
`Account:` or `Author` with its values. Any other line above the header could be a row if its values
fit the columns in some order, and so could a run of similar lines, such as `Unit A,5` and `Unit B,6`.
