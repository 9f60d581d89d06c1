# A9: stddev(x / c) was wrong from the first digit

- **Found by:** an independent tester of SQL results (a model).
- **Symptom:** The deviation of a constant was positive, and `corr` exceeded 1.
- **Cause:** The sum and the sum of squares were each divided to 16 digits and then subtracted. A covariance also mixed quotients of sums with sums of rounded quotients, and doubles were rounded to 15 digits.
- **Fix:** Moments are divided to 700 digits, and their difference is rounded, so an exact zero stays zero. If one moment must round each row, all do. A double keeps all its digits.
- **Test:** `crates/testkit/cases/rewrites.txt` and `REWRITTEN_QUERIES` of the random generator, both against PostgreSQL; `crates/sql/tests/slt/product/rewrites.slt`.
- **Cost:** Longer numbers on the client. The plan of a variance of a quotient is unchanged. For covariances and doubles: plans change only for tables of format 3, so that saved answers verify. Until a network starts format 3, and in its earlier saved answers, the old result remains.

## N155: Right results of format 2 became wrong

- **Found by:** an independent tester of upgrades (a model).
- **Symptom:** Before format 3, and in answers that 0.2.0 saved, `corr(fee / 7.0, id)` of a constant fee was a number instead of NULL.
- **Cause:** Moments were divided to 700 digits in every format, but rounded in each row only from format 3. An exact moment was subtracted from a rounded one.
- **Fix:** Where format 3 would round each row, earlier formats divide as 0.2.0 did.
- **Test:** `moments_of_a_constant_quotient_cancel_in_every_format` in `crates/sql/tests/plans.rs`.
- **Cost:** Those queries keep the errors of 0.2.0 until format 3 starts.
