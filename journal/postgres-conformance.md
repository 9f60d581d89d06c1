# Finding SQL that differs from PostgreSQL without an error

## Problem

A review found nine such statements, although 20,000 random queries matched PostgreSQL 15. The
generator parenthesized every operator, wrote only valid SQL, and compared numbers by value.

## Options

| Option | Verdict |
|---|---|
| PostgreSQL's own parser (`pg_query`) | Not built: it adds C to the verifier and rewrites the binder, and most differences were not in the parser |
| Rotate `sqlparser`'s tree in the binder | Not built: the tree has already lost `interval(0)`, `ISNULL` and continued strings |
| A dialect that overrides `sqlparser`'s hooks, and a pass over tokens | Chosen: `statement/dialect.rs` |
| Only extend the random generator | Not enough: 9,800 further queries found nothing that the cases below had not |
| Cartesian products of listed alternatives, valid or not, compared as text | Chosen: `crates/testkit/cases`, 5,200 statements in 6 s |

## What it found beyond the nine

- Expressions were compared with SQL equality, in which `1 month` equals `30 days`. So
  `SELECT d + interval '1 month', d + interval '30 days'` returned one column twice.
- `sqlparser` read `x ISNULL` and `0b101` as a value and an alias, and `ORDER BY (1)` sorted by a constant.
- Regular expressions went to the `regex` crate as they were, where `\b`, `\w` and `[a&&b]` differ.
- `chrono-tz` has tzdata 2025b and no transition after 2099. We first extended its table by
  equivalent years. A case for Morocco then showed that the data itself was outdated, so `jiff`
  replaced it. A new tzdata release changes the plans of the zones that it changes, and their saved answers
  then need the release that saved them.
- A plan holds an interval as microseconds and a `numeric` at one scale, which `extract` and `::text`
  exposed. The client now evaluates such group keys.

## Left as documented differences

- A plan cannot fail on one row. A cast to `numeric(p,s)` that can overflow runs on the client, or is
  refused under an aggregate grant. Doing the same for integers would refuse `sum(a * b)`, so they stay exact.
- PostgreSQL sums the days and the hours of intervals separately. Matching that would double the
  proved sums, and grants that list a difference of timestamps would not cover the two parts.
