# Coordinators copy streamed rows although `replicated_segments = 0`

**Open.**

**Found by** an independent reviewer of the documents (a model), by reading. A test author (a model) then showed it once on seven clusters.

**Symptom.** A table had `max_read_replicas = 0, replicated_segments = 0`, and 16 streams overloaded its first lane. Two coordinators then had `.unsynced` copies of objects that four other nodes held. The manual of 0.4.0 says that they copy nothing.

**Cause.** `list_replicated_segments` returns the open segment of every stream lane, whatever the options say. Lanes from 2 on have other candidates than the coordinators. The late lane has the same ones, and did not show it.

**Why it is open.** The list also determines `list_signing_candidates`, so a fix needs a format rule. None was tried.

**Test.** None. A writer reaches lane 2 only after a lasting backlog or a throttling sequencer, which depends on timing. Runs with one and with four streams made no copy.
