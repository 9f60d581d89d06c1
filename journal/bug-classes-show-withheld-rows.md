# J47: under the default grant, the shape of a proof depended on withheld rows

**Found by** developers (models), by reading. The test below first showed it.

**How it showed.** Two tables with equal public state and equal results, and 37 or 299 withheld groups, gave proofs with different capacity classes, if the filter had an inclusive bound or read a timestamp other than the `time_column`.

**Cause.** Classes are fixed for the plans that `AggregatePolicy::default()` allows. Release 0.2.0 added `all_time_columns` to the default of `GRANT`, and not to that value.

**Fix.** From format 3 on, the test includes that option. Plans that need an opt-in keep their classes, as `docs/circuits.md` lists, including the magnitudes under `arithmetic`.

**Test.** `inclusive_bounds_and_other_times_have_one_shape_for_any_number_of_hidden_groups` in `crates/circuit/src/tests/format3.rs`.

**Cost.** Such plans lose range classes and key ranges under every aggregate grant, and their tables are sized by public bounds. On 1.2 million rows, in single runs on a loaded machine, six such queries took 0.5 to 2.1 times the CPU time of before. One with about a million groups (two days and 800 ports) used to be answered, and is now refused where a job may have 819 MiB.
