# N55: An average of intervals was off by a microsecond

**Found by** an independent tester of SQL (a model).

**Symptom.** Seven stays averaged `10:00:00.285715`, and in PostgreSQL `10:00:00.285714`.

**Cause.** The total's hours were carried into days, and both fields were divided and rounded.

**Fix.** Only whole days for each row are carried, so the mean is rounded once.

**Test.** `resolution.slt`.

**Cost.** None. It applies from format 3, so that saved answers keep their digits.

**What remains.** PostgreSQL itself rounds twice if some interval has days, and so do we if the average is combined from finer groups. Matching that would need a second proved sum, which the default grant does not allow. The manual lists the difference.
