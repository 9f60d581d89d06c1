# Compact trees: proofs that cannot be divided

**Problem.** A segment's piece, one group's final step and an audit each are one job. Every limb of a range check is a leaf of the bus tree, at 42 bytes, so the 42 limbs of a text took 1.8 GB for a segment. A node with 1 GiB allows a job 409 MiB.

| Option | Verdict |
|---|---|
| Pieces over part of a segment; final steps by ranges of values | Not built. Each needs a new statement, a new answer format and its own soundness argument |
| Range checks as virtual look-ups | Not built. By the estimates it saves a third, and changes circuits |
| **Recompute more of the tree** | Chosen. It changes no proof, so it serves every format |

The tree stores its levels from 6 up, in place of 2. A lower level is recomputed from the columns in each round, until it is bound to the size of the stored ones. That leaves 3.5 bytes a leaf.

Its estimate also counts temporary values only for tables of groups, since those of other witnesses do not coexist.

A node uses it only for a proof that does not fit otherwise. Under fixed classes a final step is never repeated with it, because the second attempt would show that the hidden groups exceeded the first limit. The kernel's test compares each depth with the reference prover.
