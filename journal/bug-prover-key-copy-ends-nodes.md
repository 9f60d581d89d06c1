# N5: Copying over `prover.key` ended running nodes

Found by an independent tester of operations (a model).

**Symptom.** `cp` of an identical file over the key ended up to 4 of 4 nodes with `SIGBUS`.

**Cause.** Nodes mapped that file, and `cp` truncates it first.

**Fix.** Nodes map a hidden copy, which those of one machine share, and which [has no name](bug-restored-key-copy-ends-nodes.md). A node that can write no copy warns, and maps the original.

**Test.** `test_nodes_keep_working_while_their_prover_key_is_overwritten`.

**Cost.** 124 MB of disk for each machine, or for each node if the key's directory is read-only.

**An unreadable copy** ended every start. A node now reads the copy before it maps it, and replaces it after an error. `test_node_replaces_an_unreadable_key_copy_when_it_starts` injects `EIO` and `SIGBUS`. On 261b13c, which lacks that read, it printed `assert -7 is None`.

**Open.** An unreadable sector of the copy still ends the running nodes that map it, as one of their executable does. `test_running_nodes_survive_a_read_error_in_their_key_copy` is an expected failure. Two fixes were considered and not built:

- A private copy in memory takes 124 MB from each node's memory budget, which is 1,024 MiB for one thread.
- Replacing the mapping with zeros, as the store does for rows, would let the node sign wrong commitments. A crash is safer, and the restart repairs the copy.
