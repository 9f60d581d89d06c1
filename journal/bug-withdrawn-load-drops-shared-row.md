# A repeated keyed load does not report a row that left with a withdrawn load

**Found by** an independent tester of the loader's fixes (a model).

**Symptom.** A key is inserted and deleted. One file saves it again, and a second finds it equal. After the first load is deleted by its `load_id`, repeating the second file exits with 0 and the row stays missing. It should fail and say so.

**Cause.** A regression of 5d12076f. `find_outcomes` reports the row only if all versions of its key belong to withdrawn loads, also those that were deleted before the file's first run.

**Open; no fix was tried.** Reporting any such version would let a later withdrawn load block a finished file, which a tester had shown of 741c407a. The load's progress would have to store how many retractions preceded it. 5d12076f stays, because it stops repeated loads from restoring deleted rows.

**Test.** `test_repeated_load_reports_the_row_of_a_withdrawn_load`, an expected failure.
