# `COPY` drops a last CSV value `\.` and a leading U+FEFF

**Found by** independent testers of connectors and of reports (models).

**How it shows.** The CSV lines `a` and `\.` give `COPY 1`, where PostgreSQL 18 saves both. A first value that starts with U+FEFF loses that character.

**Cause.** Both are deliberate, in `crates/proxy/src/copy/records.rs`: psql before version 18 ends a script's CSV data with `\.`, and spreadsheets write a byte order mark.

**Open.** `test_psql_copies_a_large_file_only_if_all_of_it_is_valid` relies on both, so a fix must tell those inputs from values.

**Test.** `test_copy_saves_every_value_unchanged` in `tests/test_known_issues_clients.py`.
