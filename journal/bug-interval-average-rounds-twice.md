# N55: An average of intervals was off by a microsecond

**Partly fixed.**

**Found by** an independent tester of SQL (a model).

**Symptom.** Seven stays averaged `10:00:00.285715`, and in PostgreSQL `10:00:00.285714`.

**Cause.** PostgreSQL sums the days and the times of the intervals separately, and divides and rounds each. A plan summed only their lengths.

**Fix.** From format 3, a plan also sums the whole days of an average, and of a sum that is multiplied or divided. The carry from days to time has the floating-point operations of PostgreSQL's `interval_div`, whose errors decide ties. A first fix only rounded the exact mean once, which is PostgreSQL's result if no interval has days.

**Test.** `crates/testkit/cases/rewrites.txt`, against PostgreSQL: 16 of its new cases differed without the fix. `a_buyer_gets_the_rounding_of_postgresql` printed `03:25:43.428571` for `.428572`.

**Cost.** Such a plan proves a division for each row, and has one more column. A materialized view of an earlier format lacks that sum, so it serves no average of intervals until it is created again. The stored text of such a view is checked by the plans of format 2.

**The same mistake elsewhere.** A median of intervals rounded half a microsecond up, where PostgreSQL rounds the distance from the first row to even: `09:32:17.145755` for `.145754`. A plan now also has the discrete percentile and the count, which share its histogram and need no other option of a grant. They give both rows, which the client interpolates.

**What remains.** Without the sum of days, the exact mean is rounded once, and can be a microsecond from PostgreSQL's:

- Under a grant that does not allow that sum, such as `arithmetic` alone, and even under `all_options` for `least(b - a, interval '2 days')` or a constant minus a timestamp. No fix is possible within such a grant: seven durations that total a day and 4 s average `.428572` in PostgreSQL if one has a whole day, and otherwise `.428571`. `a_grant_without_rounding_gives_the_rounding_of_postgresql` is expected to fail.
- If the further columns would exceed the limits of a plan, or could exceed the grant's `max_cells`, given the table's dictionaries, days and row count.

## N117: The further columns exceeded `max_cells`

An independent tester of the fix (a model) found that a buyer's averages and medians were denied under a `max_cells` that had allowed them. Such a plan now omits those columns. `rounding_adds_no_column_that_could_exceed_max_cells` printed "an answer of more than 2 cells" without that.
