# J34: `load --create` made serial dates an integer measure

**Found by** a developer (a model) who ran the loader on generated variants of a file.

**Symptom.** A column `date` with `45306`, a spreadsheet's 2024-01-15, became an `INTEGER` measure, and the table had no time column.

**Cause.** A column's type followed from its values alone.

**Fix.** Unless the name says that the column has quantities or identifiers, if every sampled value is a plausible serial number, the error asks for formatted dates or `--keep-serial-numbers`. The numbers are not converted, because the file does not say whether they count from 1900 or from 1904. A first fix listed the names of dates, and missed `end` and `cutoff`. Outside the years 2000 to 2039 the name must still have a word such as `date`.

**Tests.** `serial_dates_are_not_proposed_as_numbers` and `test_serial_dates_do_not_become_a_measure`.

**Cost.** A true measure with only such values needs the flag.
