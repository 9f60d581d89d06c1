# N5: Copying over `prover.key` ended running nodes

Found by an independent tester of operations (a model).

**Symptom.** `cp` of an identical file over the key ended up to 4 of 4 nodes with `SIGBUS`.

**Cause.** Nodes mapped that file, and `cp` truncates it first.

**Fix.** Nodes map a hidden copy, which those of one machine share. A node that can write no copy warns, and maps the original.

**Test.** `test_nodes_keep_working_while_their_prover_key_is_overwritten`.

**Cost.** 124 MB of disk for each machine, or for each node if the key's directory is read-only. An unreadable sector of the copy still ends a running node. Its next start reads the copy before it maps it, and replaces it after an error. No test injects that fault.
