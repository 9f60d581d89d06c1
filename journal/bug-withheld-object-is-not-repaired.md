# A damaged block that its holder cannot replace is not repaired elsewhere

**Found by** an independent tester of the write path (a model).

**How it shows.** In a table of 400 segments, one holder has one corrupt block in an immutable file. In two of three runs the block still had only two intact copies after 120 s. If all its files are damaged, the holder is replaced in 33 s.

**Cause.** `audit_peers` samples one segment every 500 ms, and a holder does not report its own loss.

**Open.** That holder does count the segment in `incomplete_segments`.

**Test.** None: it needs root for `chattr +i`, and minutes to tell a missed sample from a slow repair.
