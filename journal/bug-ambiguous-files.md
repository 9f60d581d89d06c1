# D12, J34: Inputs with the structure of another valid input

**Open.** The unquoted `Doe,Jane` of D20 is [fixed](bug-shift-check-has-exemptions.md), and so are [repeated rows that resemble titles](bug-rows-resemble-titles.md) and [serial dates from 2000 to 2039](bug-serial-dates-become-measure.md) under any name but a quantity's.

- **Found by:** an independent tester of those fixes (a model).
- **Symptom:** Above a header with more fields, a row of one text is skipped as a title, and so is one that reads like a label and its value, such as `Author,Ann`. A column with a serial date before 2000 or after 2039 loads unchanged, as numbers, unless its name has a word such as `date`.
- **Cause:** `Ann` and `Shipments` differ only in their meaning, as do the date 35292 and the quantity 35292. No rule on the bytes can refuse one and accept the other, and the manual promises to load titles and numbers without a flag.
- **Tried:** A stricter rule for titles [refused ordinary reports](bug-valid-files-refused.md).
- **Test:** `tests/test_known_issues_loading.py`, which is expected to fail.
