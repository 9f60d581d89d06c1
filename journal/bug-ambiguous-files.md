# D12, D20, J34: Inputs with the structure of another valid input

**Open.**

- **Found by:** an independent tester of those fixes (a model).
- **Symptom:** A row of one text above a header is skipped as a title, and so is a narrow one that starts with a label such as `Created`. An unquoted `Doe,Jane` in every row, before an empty last field, is read as two fields and a trailing delimiter. Serial dates under a name that does not suggest a date load as numbers.
- **Cause:** The same bytes are also a file with a title, with trailing delimiters or with numbers, which the manual promises to load without a flag.
- **Tried:** A stricter rule for titles [refused ordinary reports](bug-valid-files-refused.md).
- **Test:** `test_text_row_is_not_skipped_or_shifted`, which is expected to fail.
