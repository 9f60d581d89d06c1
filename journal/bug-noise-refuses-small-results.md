# The default grant refused 12 sums of 1,500 groups for memory

**Found by** an independent tester of limits (a model).

**Symptom.** The result has a fifth of the default `max_cells`, but its final step needed 722 MiB, and a node with 1 GiB allows 409. With `exact = true` it takes 1 s.

Another tester (a model) found 16 sums of 300 rows refused on nodes with 4 GiB.

**Cause.** The estimate counts 512 KiB for each witness, of which a perturbed sum has 100 to 200. Key ranges cannot lower that.

**Fix.** After a refusal for memory, the client halves the plan's sums until the parts fit, and joins their cells. A draw depends on no other aggregate, so the result is the same. A saved answer holds the parts. A result that could exceed `max_cells` is not divided.

**Undone.** The closing sumcheck needs that memory only for each distinct point and length, so the estimate counted those. A tester (a model) then took a node to 569 MiB of its 512 with 24 sums. The excess evidently covers other memory of a witness.

**Cost.** Each part is an answer, with its price.

**Tests.** `tests/test_noise_memory.py`.
