# D20, N78: An unquoted delimiter in every row still shifted fields

- **Found by:** independent testers of the earlier fixes (models).
- **Symptom:** `Doe,Jane,` and `Jan 5, 2024,7,` were read with a trailing delimiter. One invalid value turned off the check for 1,000 rows with `12,5`.
- **Cause:** The check knew a few spellings of split values, and any one row could end it.
- **Fix:** A row may be shifted if joining two unquoted fields at a comma or semicolon also gives a valid row. If that holds for most sampled rows, `--trailing-delimiter` decides. A row that is too short is not sampled, so skipping it no longer makes the others fail.
- **Test:** `rows_that_are_also_valid_with_joined_fields_need_an_option` printed `Ok(11)`. `test_skipped_short_row_does_not_set_the_field_count` printed `the row has 3 fields, expected 2`.
- **Cost:** Many files whose rows end in a comma or semicolon that the header lacks now need the flag, such as any whose last two columns are unquoted texts.
