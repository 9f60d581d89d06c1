# A shorter retention waits for midnight if the last other writer deletes its rows

**Found by** an independent tester of the core (a model).

**Symptom.** A retention went from 30 to 5 days. The owner consented, and the only other writer deleted its rows instead. `SHOW RETENTION` awaited nobody but kept 30 days, and a query counted 20 rows, expected 6.

**Cause.** Consents are applied only when rows expire or a writer consents. `change_live_rows` removes a writer from its cohort without scheduling that. By reading, the expiry of that writer's last rows also delays it by a day.

**Workaround.** Repeat a `CONSENT`.

**Open.** No fix was tried, since it changes how blocks execute.

**Tests.** `a_consent_applies_once_the_other_writer_deletes_its_rows` is expected to fail. The opposite order passes.
