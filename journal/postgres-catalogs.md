# Answering PostgreSQL's catalog queries

## Problem

`psql` and SQLAlchemy list and describe tables with queries on `pg_catalog`. They use regular
expression operators, OID casts and catalog functions, and they differ between client versions.

## Options

| Option | Verdict |
|---|---|
| Match each client's query text | Not built: it breaks with every client version |
| Add the operators and functions to the SQL crate | Not built: it grows the code that saved answers are verified with |
| Embed a second SQL engine with catalog views | Not built: a large dependency for a few listings |
| A small evaluator over the parsed query | Chosen: `crates/proxy/src/catalog` |

The evaluator joins schema, table and column along their natural keys. A catalog of an absent feature,
such as `pg_index`, is empty: an inner join with it gives no rows, and an outer join gives NULLs. That
rule answers all of `\d`'s follow-up queries without knowing any of them.

## What went wrong

- The first version ignored `ON` conditions, since the keys are natural. A filter that is written in
  `ON` would have returned too many rows. Conditions of inner joins are now filters.
- With `pg_type` empty, the common join from `pg_attribute` would have returned no columns, and no error. It now
  has a row for each column.

## Second design: an interpreter with real joins

Logging what JDBC, ADBC, DuckDB and psql 18 send to PostgreSQL showed that natural keys cannot serve
them. They use derived tables, `row_number`, `UNION`, `WITH`, one relation under two aliases, arrays
and all of `pg_type`. The first design also ignored casts, and made every subquery NULL.

| Option | Verdict |
|---|---|
| Rewrite each query for the SQL crate, with catalogs as `VALUES` | Not built: its binder must type every expression. JDBC's `getImportedKeys` alone would need `pg_constraint`'s columns and typed arrays, to return no rows |
| An interpreter that resolves names and types per row | Chosen. An expression that no row reaches needs no implementation. Operators and text functions are the SQL crate's |

Result types come from one run over a sample row of each relation. Joins hash on one equality, and an
empty inner relation ends a join before it starts: `getImportedKeys` lists six relations before
`pg_constraint`.

Reading the queries was not enough. Only running Superset showed that SQL Lab calls `pg_backend_pid()`.
Grafana was not run: the tests cover the SQL features that its version and table queries are known to use.
