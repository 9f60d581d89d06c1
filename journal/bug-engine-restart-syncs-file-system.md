# J9: A change of timeouts synced the whole file system

Found by a developer (a model) who read commonware's source.

**Symptom.** In a run of 19 validators on a busy disk, the views stood still for about 10 s after all had
doubled their timeouts. That fits this cause, but the call was not traced.

**Cause.** Each engine restart started a new commonware runtime, which calls `syncfs`.

**Fix.** Restarts share one runtime. The old engine's tasks are aborted, and the new one starts once they
have closed the listener and the journal. commonware documents a reopened blob as durable. The mesh's dial
and handshake timeouts now grow with the views' timeouts, since a restart has to reconnect over the same
slow links.

**Test.** `test_engine_restart_does_not_wait_for_the_whole_file_system`. The longest gap of
the run above fell from 20 s to 10 s, in one run each on a shared machine.

**What remains.** The first start of a process's engine, and a start after a failure, still call `syncfs`.
Each view still creates, syncs and deletes a file. Both are inside commonware.
