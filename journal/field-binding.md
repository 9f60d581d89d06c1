# Binding an input's fields to columns

## Problem

Each writer found its columns in its own way: once at its start, or again for each file, by name or by position. After `ALTER TABLE` some stored NULL or moved a value, with exit code 0.

## Rule

A field belongs to the column that has its name, or else to the one that had it last. A field without a name has that of the column at its position when the command starts. A value is saved in that column, or the write stops with an error that names the change. The value of a dropped column is not checked, and the client does not send it.

| Writer | Looks up the table | If a field then has another column |
|---|---|---|
| One file, `append`, `INSERT`, `COPY` | Before it sends a row. The write counts as earlier than a later change | `COPY` fails |
| A later file of one command | When that file starts | It is read again. It is refused if its field would leave a column that still exists |
| A pipe, with or without a feed | After it has read the rows of each flush | It stops, and a restart continues |
| `consume` | The same | It reads the unsent messages again |
| Pipelined `INSERT`s | Before their buffer is saved, and at a statement that does not bind | The buffer fails |

## Options

| Option | Objection |
|---|---|
| A batch names its schema version, and replicas refuse an earlier one | Format 4 would keep the bugs. A dropped column's value has left the client by then |
| Compare each receipt's schema digest | The first rows after a change are already saved |
| Read the latest state of one node | It can lack a statement that has returned |
| **A look-up after an empty transaction, for each flush** | Chosen. It adds a block to a pipe's latency |
| A pipe binds its unsent rows again | Its parser, its totals and its writer would all change width in the middle of a batch. Stopping loses nothing |
| Refuse a column's earlier name | The messages of a topic cannot be edited, and a repeated load would fail instead of being skipped |
