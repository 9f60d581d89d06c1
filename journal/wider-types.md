# Wider types, new names and CHECK lists

## Problem

A column that was declared `INTEGER` meets a larger value, and a reload draws its [noise](row-noise.md) again. A type decides a column's digits, so a wider one has more vectors, which would move those of every later column.

## Options

They were compared by argument, and only the last was built.

| Option | Result |
|---|---|
| A [rewrite](rewrites.md) into the new layout | Units of two layouts coexist for hours, and every circuit, view and retraction has to read both |
| A hidden copy of the column, filled as in the [migration of noise](noise-migration.md), which then takes its name | Large values are refused until the whole table is rewritten. Grants, views and writers bind columns by index, so each needs a translation |
| Further high digits in appended vectors | The last digit carries the sign, so stored negative values would be invalid |
| **The digits keep their radixes, and the last one gets the whole range** | No stored row, commitment or batch changes. The statement takes one block |

Circuits already take a digit's bounds from the schema, and identifiers and days have wide digits. The perturbed column widens in the same way, and its grid depends on no type, so every stored value stays and a row that is written again gets the same.

The expected price was in comparisons, which would split the wide digit for each row. Only buckets showed one. These are the nodes' CPU times in ms for scans of 500,000 equal log-normal values on four nodes, in three alternating runs of a development build on an overloaded machine. The values fit the first type.

| | `INTEGER` | `BIGINT` | `INTEGER`, widened to `BIGINT` |
|---|---|---|---|
| `avg` by 40 firms | 60, 62, 61 | 54, 69, 47 | 56, 61, 59 |
| Count above a threshold | 131, 347, 108 | 140, 128, 135 | 123, 121, 107 |
| `max` | 99, 79, 101 | 90, 85, 83 | 94, 81, 96 |
| 90th percentile | 124, 103, 147 | 127, 127, 135 | 102, 138, 126 |
| `GROUP BY x / 1000` | 361, 129, 129 | 426, 422, 457 | **828, 894, 786** |

An index is a permutation of vectors, so it stays. A materialized view divides its sums by their bounds, so it gets a new id, and its text is read with the new type.

A larger scale changes every stored integer, dictionary value and constant of a view or grant, and is refused. Under answer noise a wider measure can have more limbs, which gives its sums other draws.

## Names

Writers derive their noise from a table's name, so that a nightly `DROP` and reload draws nothing. The table now keeps its first name for that. Open writers read their table by its id, as feeds and loads already identify it. A view's text keeps the old name, which the binder replaces by that of the view's table: rewriting the text would need to tell qualifiers from aliases.

## Lists

The ledger checks a list when a value enters a dictionary, and replicas do for other columns. A dictionary shows all that a dimension's rows have, so only a dimension can get a list later. Every query downloads the lists with the schema, which limits them to 32 KiB.
