# Right answers of 0.1.0 failed verification

**Found by** a tester (a model), for whom 46 of 1,226 saved answers failed. Those files were not kept.

**Method.** Release 0.1.0 ran every statement of `crates/testkit/cases` as the owner. One that reads no table was joined to a count, so that it has a proof. It saved 4,353 answers. Each result was compared with PostgreSQL 18's, and each file was verified.

| Result of 0.1.0 | Failed with 0.3.0 | Fails now |
|---|---|---|
| PostgreSQL rejects the statement | 354 | 354 |
| Wrong | 45 | 39 |
| Right | 11 | 1 |

| Right answers that failed | Fix |
|---|---|
| `date_trunc('hour', t, zone)` as a key: 0.1.0 merged a repeated hour, and gave `CET` daylight saving time | Format 1 gets its original plan, and fails only if the result has an affected group (`lower/format_1_keys.rs`). Restoring the old function would have verified the wrong answers too |
| `real` cast to `numeric` or `text` | Implemented in all formats |
| `real` as a result column | In format 1 it is the `double precision` with the same digits |
| A percentile fraction of over nine digits | Evaluated locally in floating point, as PostgreSQL does |
| `(?x)`, `\x41` and `[[.a.]]` in a pattern; `t.* AS alias` | Implemented in all formats |

**Test.** `tests/fixtures/changed-sql-answers.tar.xz` has these answers, and two wrong ones that must fail.

**What remains.** The one failure has a `real` as a subquery's column, where the join to a count put it. The outer query could compute with it in the wrong precision, so it stays refused. As a result column it verifies. SQL that 0.1.0 misread can be right by chance on other rows, and still fails if its proof is of another plan, as for a table's percentile with a rounded fraction. 186 answers verify with a result that is not PostgreSQL's, because their plans lack what later formats prove, such as [the days of intervals](bug-interval-sum-fields.md).
