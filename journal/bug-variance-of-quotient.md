# A9: stddev(x / c) was wrong from the first digit

- **Found by:** an independent tester of SQL results (a model).
- **Symptom:** The deviation of a constant was positive, and `corr` exceeded 1.
- **Cause:** The sum and the sum of squares were each divided to 16 digits and then subtracted. A covariance also mixed quotients of sums with sums of rounded quotients, and doubles were rounded to 15 digits.
- **Fix:** Moments are divided to 700 digits, and their difference is rounded, so an exact zero stays zero. If one moment must round each row, all do. A double keeps all its digits.
- **Test:** `crates/testkit/cases/rewrites.txt` and `REWRITTEN_QUERIES` of the random generator, both against PostgreSQL; `crates/sql/tests/slt/product/rewrites.slt`.
- **Cost:** Longer numbers on the client. The plan of a variance of a quotient is unchanged. For covariances and doubles: plans change only for tables of format 3, so that saved answers verify. Until a network starts format 3, and in its earlier saved answers, the old result remains.
