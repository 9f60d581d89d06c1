# Recovering 8de29e5

**Problem.** Commit 8de29e5 holds 28,800 lines on top of 0940dcd that never reached main. Release 0.3.0 then fixed over 250 bugs in the same code.

**Method.** The commit was cherry-picked, the dropped parts were reset to main, and the remaining 322 conflict hunks were committed with their markers (2fbd8a7). Crates were then resolved in parallel from the bottom up. So the commits from 2fbd8a7 to a54f199 do not build; skip them in `git bisect`.

**Dropped.** Payment channels, since 0.3.0 solved their problem otherwise. The client's query refactoring, of which only admission, batched verification and shared holds were ported. Rounded bounds of the time column, with their test, because replicas could sign different chunks.

**What merged cleanly and was wrong**, in plans and SQL:

| Place | Fault | Now |
|---|---|---|
| `split_keys` | It would divide a plan with hidden inner groups by its inner keys, and return each outer group twice | Such a plan is not divided |
| `round_time_bounds` | The counts that detect a row in a gap would be hidden with the inner groups | Such a plan allows only the inclusive bounds |
| `check_distinct_count` | This rule of 0.3.0 did not see outer aggregates | It sees both levels |
| Guarded look-ups, split plans, assumed results | They read the inner groups as the result | The first two are skipped, and the third evaluates both levels |
| A failed second plan | Its own error replaced the grant's denial | It is a denial that names the cause |

The other areas are in [format 4](format-4.md), [circuit version 4](circuit-version-4.md) and [the review of generations](generations-review.md).

**A mistake.** The client was resolved by reading while its dependencies did not compile, and was not checked again once they did. Two missing imports then kept the binary from building for a quarter of an hour.
