# J21: A node without `owner.v1` refused its own directory

Found by the fault tests (run by a model), and reproduced in a unit test.

**Symptom.** A node that lacked one of its segments, and stored all segments of another node, exited
with "belongs to node N".

**Cause.** The inference ignored the stored segments that this other node can never have had.

**Fix.** Another node counts as the owner only if it is or was assigned to every stored segment.

**Test.** `a_segment_that_the_other_holder_never_had_identifies_an_incomplete_owner`.

**Cost.** None. A node that has lost `owner.v1` and every segment that distinguishes it from another
holder still refuses its directory.
