# The default grant refused 12 sums of 1,500 groups for memory

**Found by** an independent tester of limits (a model).

**Symptom.** The result has a fifth of the default `max_cells`, but its final step needed 722 MiB, and a node with 1 GiB allows 409. With `exact = true` it takes 1 s.

Another tester (a model) found 16 sums of 300 rows refused on nodes with 4 GiB.

**Cause.** The estimate of the closing sumcheck counted 512 KiB for each witness, of which a perturbed sum has 100 to 200. The prover needs that only for each distinct point and length. Many groups do need much memory, and a key range, which reads whole pages of 4,096 groups, cannot lower it.

**Fix.** The estimate counts tables and lengths. After a refusal for memory, the client halves the plan's sums until the parts fit, and joins their cells. A draw depends on no other aggregate, so the result is the same. A saved answer holds the parts. A result that could exceed `max_cells` is not divided.

**Cost.** Each part is an answer, with its price.

**A wrong turn.** The smaller estimate was undone once, because a tester (a model) saw a node at 569 MiB of its 512. That included mapped files; its anonymous memory peaked at 417 MiB.

**Under a stream.** That tester found that sums which need several halvings, such as 12 standard deviations of 1,500 groups on 512 MiB, timed out while the table changed. The parts ran in sequence, and each attempt requested the refused plans again. They now run concurrently, as continuations, and an attempt starts from the known parts.

**What remains.** All parts must be proved within one header's 10 s. With five to seven runnable threads for each core, that query succeeded in 2 of 8 runs, and was refused as an overload or timed out in the others. It was not run on an idle machine.

**Tests.** `tests/test_noise_memory.py`, and `crates/sql/tests/sql/divided_sums.rs`.
