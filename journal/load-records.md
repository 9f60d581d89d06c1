# Loads are records in the ledger

## Problem

A load's id was a hash of its parsed values, the schema version, some partition keys and a copy index, and the ledger kept only keyed hashes of it. To recognize a file, the loader read it again under every earlier schema, name, set of keys and release, and guessed copy indexes from the command's other files and from hints in the `state_dir`. That bred 34 bugs. Nine were open, and [the last fix was undone](bugs/equal-files-take-other-loads.md).

## Invariant

A finished record never writes again. A started one writes only the rows, in the schema, that it began with. `--upsert` is the one exception: a file that returns to an earlier content must still replace the rows of the later one.

## Design

`RecordLoad` inserts a record if it is absent, and can mark it finished. Its tag and its details are keyed and encrypted by the writer, so the public state shows only that a key began and finished something. A record also has further tags. A **claim** names the record that it replaces, and is the compare-and-swap between machines. A **link** finds the latest.

| Tag | Hash of | Kind | Answers |
|---|---|---|---|
| The record's | The bytes, every `key=value` directory, a copy index | | Is this file loaded? It needs no schema, flag or parsing |
| Rows | The values without trailing added columns of NULLs, the read keys, a copy index | Claim | Was it loaded in another format, or under a column's other name? |
| Path, start, name | The keys, and the canonical path, the file's name and first two lines, or the name | Claim, claim, link | Which load may it have grown from? |
| Successor | A record | Claim | Only one load saves the rows after it |

The sessions, reservations and perturbed values still derive from the load's id, which the record stores. For a table that was never altered it is the id of format 5. A keyed load resumes at the row count that its batches store, and no longer inspects retractions.

| Question | Choice | Rejected |
|---|---|---|
| Identity | Bytes first, and then rows | Bytes alone. Parquet of the same frame differs between library versions, and a renamed header would repeat a file |
| Equal files in one dataset | Each takes the lowest copy index that no other file of the command has. They are interchangeable, so only their number matters | Refusing them, which breaks exports with equal parts |
| The options of a started load | A hash of them and of the values. Other options cost one pass, and fail if the values differ | Storing the options, which would make every flag part of the format |
| What a file grew from | The longest of those three | The path alone fails on a machine with another root. The content alone would skip rows of any file that starts like an earlier one |
| A row that was loaded while incomplete | Omitted if the load has not reserved it, and otherwise an error | Saving both forms silently |
| Rows that expired before a longer retention | Reported | Restoring them took 369 lines, and could restore deleted rows |
| When to begin | After the dictionary and key checks | At the start. A refused load would then pin the schema that its user is about to correct |
| Storage | 1,024 pages for each writer, about 600 bytes a load | An entry for each tag: four or five times 768 bytes |

Records last as long as their table. They count toward its deposit's `metadata_bytes`, and may use 1 KiB for each saved row.

## Loads of earlier formats

Their fingerprints cannot be converted. At the upgrade, the ledger notes for each writer the row counts of its loads' segments. A file without a record is looked up under the ids that need no second reading, and a hit gets a record. A miss is refused only if another reading is possible (an altered table, a `key=value` directory, a network from before format 4) **and** an earlier load ends in a segment of the same row count. The first plan refused every miss until one command had marked all old files. That stops each scheduled load at the upgrade, and repeats the files that the command forgot.

A load of several segments that was interrupted before the upgrade, and is then read differently, escapes this check. So does a file that grew since, unless the `state_dir` still has its length.

## What went wrong

The path's compare-and-swap was first a tag of the path and its last record that only one load could claim. A path that returned to an earlier content then found that tag taken, and could never be loaded again.

At first only the path was a claim. Two machines whose first loads of one file overlapped each began a chain, and every later row was saved twice. The name cannot be the claim, because thousands of files are `data.csv`; with two lines it can. A copy that lags the first load is recognized by hashes of the first 2^k bytes, and refused.

## Cost

A new file needs two more transactions, and two hashes of its bytes. A finished one needs one hash and no parsing.

One run each of release builds, with four nodes on an overloaded machine, and files of three columns:

| | Before | After |
|---|---|---|
| Parquet files of 500 rows in one command | 1.5 a second (20 files) | 45 a second (320 files) |
| The same command again | 3.7 a second | 530 a second |
| A million rows | 5.4 s, 1.0 s of the client's CPU | 4.4 s, 1.4 s |
| The same file again | 1.2 s | 0.4 s |
