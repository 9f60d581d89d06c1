# A Parquet feed that release 0.4 began stopped after `ALTER TABLE`

**Found by** an independent tester of the clients (a model).

**Symptom.** Release 0.4 saved 3 rows. After `DROP COLUMN v` and `ADD COLUMN v`, the grown file "differed from what this feed has saved". A new feed name would have repeated those rows.

**Cause.** Such a position has only a digest of the values in the table's columns of that time. The digest of the file's own values comes with the feed's next row.

**Fix.** For such a position, the replay's values are also hashed in each earlier schema. A dropped column takes the values of a new one of its name.

**What remains.** The digest cannot be computed if a dropped column has no such replacement, or one that stores other values. A new feed name with `--skip-ranges` for the saved rows then continues.

**Test.** `a_position_without_texts_matches_its_values_in_an_earlier_schema` in `crates/client/src/write/feed_cursor.rs`.
