# A feed misreads the incomplete last line of a growing file

**Found by** independent testers of daily work and of the connectors (models).

**Symptom.** For JSON Lines the error advises skipping that row, which is then lost. `--create --feed` infers types from the line, so a date becomes text.

**Cause.** Only CSV has an error for an unterminated record, and the inference does not know that its input is a feed.

**Open.** No fix has been tried.

**Tests.** `test_feed_does_not_advise_skipping_an_incomplete_line` and `test_feed_infers_no_type_from_an_incomplete_line`, expected to fail.
