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
