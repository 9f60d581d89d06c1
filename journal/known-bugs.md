# Known bugs: what became of the suspected ones

Reading the journal and the manual of 0940dcd gave 62 suspected bugs, J1 to J62, and its testers left further leads. This file gives the outcome of each. The bugs that testers showed on real processes (D, A, X, H and N) have their own `bug-*.md` files. All of this work was done by models.

| Outcome | Meaning |
|---|---|
| Fixed | It has a fix and a test |
| Open | It breaks a promise of the manual or the brief. It has a test that is expected to fail, unless the entry says otherwise |
| Not reproduced | A run that was aimed at it did not show it |
| Limit | It follows from the design, and the promises of 0940dcd already allow it |
| Not tried | Nobody ran it. Beside another outcome, that outcome rests on reading |

`pytest -rx` lists the expected failures. `pytest --runxfail tests/test_known_issues_*.py` prints what those of this file show.

## Bugs of 0.4.0

Independent testers (models) showed 91 bugs at c4e32d58, and more while those were being fixed. Each has a `bug-*.md` file, except where one file names several. The [known issues](../docs/known-issues.md) list the open ones, and [format 5](format-5.md) what an older network keeps.

Of the 78 that the project had recorded by then, a reviewer (a model) took these outcomes from the journal and the tests.

| Id | Recorded bug | Outcome | Files |
|---|---|---|---|
| K1 | A row is taken for a title or header | [Refused](no-guessed-rows.md) | [1](bugs/ambiguous-files.md) |
| K2 | Timed-out rows are saved after a query | Fixed in format 5 for one `state_dir`, and in format 6 for every timeout. A killed write is open; expected failure | [1](bugs/unconfirmed-rows-saved-after-query.md) |
| K3 | Serial dates; a shifted `Doe,Jane,5,` | The shifted row is refused. So are [serial dates](no-guessed-rows.md) | [1](bugs/ambiguous-files.md) |
| K4 | A grown file, pipe or `append` repeats | Fixed for one grown file, an append-only table and one `state_dir`; the rest is a limit | [1](bugs/advice-repeats-grown-file.md) |
| K5 | A concurrent load stops at the state limit | Narrowed in format 5; expected failure. A killed load's reservation can delay others | [1](bugs/state-limit-stops-load-halfway.md), [2](bugs/killed-load-blocks-load-that-fits.md) |
| K6 | A killed load leaves dictionary values | Open, although the manual allows it | [1](bugs/interrupted-load-keeps-values.md) |
| K7 | A wiped validator's vote; harmful advice | Advice fixed; the rest is a limit (over `f` faults) | [1](bugs/advice-to-remove-chain-files.md) |
| K8 | A withheld copy is found by chance | Fixed for honest holders; a liar is a limit (it counts against `f`) | [1](bugs/withheld-object-is-not-repaired.md) |
| K9 | A dropped table goes early; its name is taken | Early deletion is a limit. The taken name is open; expected failure | [1](table-recovery-and-transfer.md) |
| K10 | Lost partition key or `RangeIndex`; offset; NaN | The key is [refused inside a directory argument](no-guessed-rows.md). Open for the index. The rest is a limit | [1](bugs/lost-partition-keys.md) |
| K11 | Writes survive `ROLLBACK` | Limit | [1](bugs/proxy-ignores-transaction-state.md) |
| K12 | A replaced topic resumes | Fixed in format 5; open for an equal message before Kafka 2.8, and in format 4 with a new `state_dir` | [1](bugs/replaced-topic-accepted.md) |
| K13 | Top-N under noise is not partial | Fixed | [1](bugs/sorted-limit-under-noise.md) |
| K14 | Views rest on signatures | Limit; a forged audit is fixed in format 5 | [1](bugs/audit-accepts-forged-automatic-view.md) |
| K15 | A failing row gives NULL under noise | Fixed in format 5; withheld groups are a limit | [1](bugs/failing-rows-under-noise.md) |
| K16 | Late expiry after midnight | Reproduced for large tables, and fixed in format 5; `row_count` is a limit | [1](lifecycle-review.md) |
| K17 | Saved answers of 0.1.0: 186 wrong, one refused | Fixed, except rounding and missing errors | [1](bugs/right-answers-of-format-1.md) |
| K18 | Sums of `x / 3.0` | Fixed for equalities; other last digits are a documented difference | [1](bugs/sum-of-quotients.md) |
| K19 | Default answers are perturbed | Limit | [1](noise.md) |
| K20 | CSV prefix; ignored options and settings | Options and unknown settings fixed; the prefix is a limit | [1](bugs/proxy-ignores-connection-options.md), [2](bugs/proxy-ignores-unknown-settings.md) |
| K21 | "a rollup lacks a key"; a lost notice | Notice fixed; about 2,300 queries did not reproduce the log line | [1](bugs/repeated-query-loses-notice.md), [2](bugs/rollup-lacks-key.md) |
| K22 | Differences and padding under exact grants | Open; no fix keeps answers exact and fresh (reviewed) | [1](bugs/differencing.md), [2](bugs/padded-groups.md) |
| K23 | An operator's second key gets subtotals | Open; a fix needs a new proof system (reviewed) | [1](bugs/coordinator-reads-partial-results.md) |
| K24 | Many sums reveal a dominant row | Open; three simulated fixes failed | [1](bugs/averaged-sums-reveal-dominant-row.md) |
| K25 | A row's presence, day and last second show | Open | [1](bugs/exact-times-in-last-second.md) |
| K26 | Equal noise; a writer tests guesses | The first is fixed in format 5. The second is open; expected failure | [1](row-keys.md), [2](bugs/written-rows-match-row-keys.md) |
| K27 | The only NULL is located | Open | [1](bugs/counts-disclose-rows.md) |
| K28 | Past epochs' keys forge answers | Limit: retired keys are assumed secret | [1](membership-changes.md) |
| K29 | The noise key cannot be replaced | Limit | [1](noise-review.md) |
| K30 | Opt-ins bypass noise and suppression | Follows from the owner's opt-in, which `GRANT` announces; expected failure | [1](bugs/padded-groups.md), [2](bugs/thresholds-disclose-measure.md) |
| K31 | `join_columns` selects rows by key | Fixed for `all_options`; open if the owner names them | [1](bugs/all-options-selects-by-identifier.md), [2](bugs/join-columns-select-rows.md) |
| K32 | One stolen owner key | Limit (one key owns a table) | [1](table-recovery-and-transfer.md) |
| K33 | Operators read rows | Limit. The coordinators' copies of open segments are fixed in format 5 | [1](membership-changes.md), [2](bugs/coordinators-copy-open-segments.md) |
| K34 | Deleted rows stay on disk | Limit | [1](mutations.md) |
| K35 | Automatic views show a constant's use | Fixed | [1](bugs/automatic-view-shows-constant.md) |
| K36 | Public metadata; timing; no TLS | Limit of the fault model | [1](security-review.md) |
| K37 | Discards beyond 16 are paid | Open, although the manual allows it; a remedy failed | [1](bugs/discarded-answers-are-paid.md) |
| K38 | New keys renew `PUBLIC` limits | Open; no fix keeps the promises to buyers (reviewed) | [1](bugs/new-keys-renew-public-limits.md) |
| K39 | Lost answers lock a key out | Open; it now ends with the day | [1](bugs/shared-key-discards.md) |
| K40 | A failed breakdown uses its claim | Open, although the manual allows it | [1](bugs/failed-query-uses-claim.md) |
| K41 | Unpaid answers after wipes | Fixed: the buyer submits unsettled vouchers. Open if `state_dir` is rolled back, or deleted under several processes | [1](bugs/payment-is-not-atomic.md), [2](bugs/deleted-state-loses-payment.md) |
| K42 | A killed process pays; copies; two machines | Killed process: open; expected failure. Fast clock: not tried. Two machines: limit | [1](bugs/payment-is-not-atomic.md) |
| K43 | A replaced coordinator adds budget | Fixed for unsettled answers; open for unpaid ones | [1](bugs/replaced-coordinator-adds-budget.md) |
| K44 | An advance after a price cut | Open, narrowed; expected failure | [1](bugs/price-cut-forfeits-advance.md) |
| K45 | A rerun query pays twice | Fixed while the key has free discards | [1](bugs/repeated-query-pays-twice.md) |
| K46 | Windows at every node; free classes | The windows are open; expected failure. The classes are fixed | [1](streams-and-runs-review.md) |
| K47 | Wide whole-table scans time out | One cause fixed; not measured at that size again | [1](many-groups.md) |
| K48 | Overlapping rotations stop the chain | Fixed in format 5; open if a validator fails during a rotation, or for a proposed one; expected failures | [1](bugs/overlapping-rotations-stop-chain.md) |
| K49 | Wide inserts exceed the budget | Fixed, after its script showed a second cause | [1](bugs/wide-inserts-exceed-budget.md) |
| K50 | A node was down under load | Not reproduced in one run under load | [1](known-bugs.md) |
| K51 | The proxy closed a connection | Not reproduced in that run; the test prints the proxy's errors | [1](test-cycle.md) |
| K52 | The state outgrows the budget | Fixed in format 5 for deleted tables; open for live ones | [1](bugs/entries-skip-state-limit.md) |
| K53 | A buyer's long query starves | Open; it now fails with its cause | [1](bugs/changing-plan-starves-query.md), [2](bugs/long-join-starves-under-stream.md) |
| K54 | Admitted queries time out | Open, narrowed | [1](bugs/admitted-query-starves.md) |
| K55 | A large scan gets no answer | Fixed | [1](bugs/burst-counts-as-saturation.md) |
| K56 | Long gaps between headers | Open | [1](bugs/long-gaps-under-pressure.md) |
| K57 | Honest proofs rejected in joins | Explained for a faulty coordinator; not reproduced with a corrupted disk | [1](fault-testing-membership-and-mutations.md), [2](bugs/honest-join-ranges-rejected.md) |
| K58 | Refusals after a `DELETE` | Fixed, except a buyer's `DISTINCT ON` | [1](mutations.md), [2](bugs/deleted-keys-refuse-select.md), [3](bugs/joined-extremes-after-delete.md) |
| K59 | Priced queries with many groups are refused | Fixed | [1](bugs/classes-show-withheld-rows.md), [2](bugs/divided-query-is-refused.md) |
| K60 | Upsert starvation; keys in memory | Fixed in format 5; the memory is a limit (none is promised) | [1](bugs/upsert-stream-starves-upsert.md) |
| K61 | `AUDIT VIEW` times out under faults | Not reproduced for indexes under 7 kinds of fault; open for extremes with `f` of 2 or more | [1](bugs/audit-gives-up-during-faults.md) |
| K62 | An honest sequencer is replaced | Fixed | [1](pinned-networks.md), [2](bugs/shared-sequencer-is-replaced.md) |
| K63 | A wiped validator waits; a foreign directory | Directory fixed. The wait is a limit (it must not contradict its vote) | [1](bugs/damaged-directory-is-foreign.md), [2](bugs/restored-finalize-vote.md) |
| K64 | Memory outside the budget | Not reproduced with 96 concurrent queries or a `DELETE` of a million rows at 512 MiB; the client's 2 GiB is a limit | [1](mutations.md), [2](generations-review.md) |
| K65 | Floods; no disk quota | Limit of the fault model | [1](known-bugs.md) |
| K66 | A paused write blocks a large one | Open | [1](bugs/reservation-blocks-same-values.md) |
| K67 | Small nodes refuse the metadata quota | The restricting grant is fixed in format 5; the quota is open | [1](bugs/metadata-quota-exceeds-small-nodes.md) |
| K68 | A 240 s delay; a silent shard holder; `prover.key` | `prover.key` fixed; the rest are limits | [1](bugs/wide-block-rotates-sequencer.md) |
| K69 | A timeout for a denial; feeds' lanes | Limit | [1](bugs/held-escrows-time-out.md), [2](feeds.md) |
| K70 | Valid queries fail | `getSQLKeywords`, `GROUP BY DISTINCT` and the empty join side fixed. The variance and the ungrouped sums are open | [1](bugs/wide-variance-is-refused.md), [2](bugs/catalog-expressions-differ.md), [3](bugs/hidden-empty-join-side.md) |
| K71 | A killed shell keeps the terminal mode | Fixed, except for SIGKILL | [1](bugs/killed-shell-keeps-terminal-mode.md) |
| K72 | Format 4 has no fixture | Fixed | [1](format-5.md) |
| K73 | The 2-billion-row run had no oracle | Fixed: 502 answers compared, none wrong | [1](time-profile.md) |
| K74 | The last fault test was partial | Testers have since recorded histories with `f` = 1 and 2 | [1](fault-testing-format-5.md) |
| K75 | Flaky and non-strict tests | The scheduler's test is fixed. Every expected failure is strict | [1](bugs/burst-counts-as-saturation.md) |
| K76 | Five fixes of noise lack tests | Fixed | [1](noise.md) |
| K77 | Unfinished changes | `test_change_histories.py` checks changing tables with `f` = 2 | [1](unfinished-changes.md) |
| K78 | Outdated lists of bugs | Fixed |  |

Leads, without a test:

- In 1 of 11 early runs of `test_change_histories.py`, at a load average of 400, a restarted node was not ready after 300 s. Its logs are lost, and 53 later runs passed. The test now reports a node that has exited.
- One test of `proof_trees` failed to start its network at a load average of 420.
- No scrub bypasses the page cache.
- A quorum that is restored within its own epoch can resume before a peer's large snapshot arrives. That is more than `f` faults.
- Format 4's audit of extremes has no unit test.
- `append` stores 1.5 beside 2.25 in a `VARCHAR` as `1.50`.
- A divided query paid 200 credits where `EXPLAIN` showed 100.
- The mempool drops records after 20 s, which could include a fence. Two runs did not show it.

## Suspected bugs

| Id | Suspicion | Outcome | Why |
|---|---|---|---|
| J1, J2, J3 | Differences of answers give rows | [Partly fixed](noise.md) | Default grants have noise. For exact ones, [no fix](bugs/differencing.md) keeps answers exact and fresh, and an attempt by withholding failed. [Whole rows of a small table](bugs/whole-rows-of-slow-tables.md) no longer come out of breakdowns |
| J4 | A coordinator with a grant gets unsuppressed, unpaid pieces | [Partly fixed](bugs/coordinator-reads-partial-results.md) | Open for an operator's second key |
| J5 | Any `GRANT` resets the claims | Fixed as X6 | Buyers can still pool their dimensions, which is part of J1 and was not tried |
| J6 | Known or cancelling rows fill a group | [Open](bugs/padded-groups.md) | Shown for thresholds and corrections. A fix for corrections was built, and undone because it withheld promised sums |
| J7 | Sequencer changes and a write p99 of 44 s after a stall at 50,000 rows/s | Not reproduced | Four nodes were paused for 12 s at 50,000 rows/s. No sequencer changed, the slowest write took 16.7 s, and none failed |
| J8 | Long gaps between headers on 60 clusters | [Partly fixed](bugs/long-gaps-under-pressure.md) | One run with six faulty validators of 60 had no gap above 2.8 s. Open after a sudden slowdown, and [beside a distant validator](bugs/distant-validator-recurring-gaps.md) |
| J9 | A busy disk stalls the chain through `syncfs` | [Fixed](bugs/engine-restart-syncs-file-system.md) | |
| J10 | Nodes exceed their memory budget | [Fixed](bugs/resident-size-exceeds-budget.md) | Also for [the chain's state](bugs/chain-state-exceeds-budget.md) and [unfetched answers](bugs/unfetched-answers-outside-pool.md) |
| J11 | New keys renew the limits of a `PUBLIC` grant | [Open](bugs/new-keys-renew-public-limits.md) | Shown for the budget. No fix keeps the promises to buyers |
| J12 | 2^20 keys fill a coordinator's table of buyers | [Fixed](bugs/idle-buyers-accumulate.md) | |
| J13 | One user exhausts a node's limits | [Partly fixed](bugs/stalled-upload-holds-memory.md) | The rest is a limit: the fault model says that floods are not priced |
| J14 | Free accounts grow the state without bound | [Fixed](bugs/chain-state-exceeds-budget.md) | One user can still fill the shared limit |
| J15 | There is no disk quota | Limit | None is promised. A full node must lose nothing and resume, which `tests/test_full_disk.py` checks |
| J16 | Format 2 had too little review | [Tested](bugs/untested-verifier-checks.md) | A test fails for 180 of 182 disabled checks, and the other two have no effect by reading. No cryptographer has read the code |
| J17 | Views rest on signatures, and audits omit some | Not reproduced; limit | 300 random queries during a stream equalled PostgreSQL, and seven audits passed. An audit promises only to list the rest in `not_proved` |
| J18 | A validator that lost its journal contradicts a vote | Not reproduced; limit | 50 rounds of killing and wiping gave no conflicting vote. The manual allows one if no peer kept the first, and it counts against `f` |
| J19 | Failures add up until repair ends; audits sample | [Partly fixed](bugs/withholder-cancels-repair.md); limit | A node that dropped 1,500 segments was replaced within 60 s. Sampling and false attestations count against `f` |
| J20 | Power loss was tested only on an early build | Not reproduced | Real processes lost no confirmed row in 12 restarts from only their synced data, or in 215 from images of ext4. Real disks were not tried |
| J21 | A node without `owner.v1` refuses its own directory | [Fixed](bugs/node-refuses-own-directory.md) | The file has a second copy. Without both, and without the segments, the owner cannot be known |
| J22 | A section is hashed only on its first read | [Fixed](bugs/damage-after-first-read.md) | |
| J23 | The checker passed runs with panics | [Fixed](bugs/bench-ignores-panics.md) | |
| J24 | The upgrade from 0.1.0 needs a full stop | Limit | It is promised as one coordinated, irreversible restart |
| J25 | Two machines with one key underpay | [Fixed](bugs/shared-key-underpays.md) | The difference is paid once the machines pay again or close their escrows |
| J26 | A power loss forgets vouchers and unpaid counts | Limit | A deleted account file and a killed coordinator were tried. The next answer or `credits close` pays. They are promised only barring power or disk loss, and with a second machine it causes J25 |
| J27 | Discarded answers are paid after 16 a day | [Open](bugs/discarded-answers-are-paid.md) | Shown. No fix keeps an operator's loss bounded |
| J28 | A budget applies at each of `2f + 2` clusters | Limit | Seen, and promised so. [More](bugs/replaced-coordinator-adds-budget.md) and [less](bugs/budget-is-denied-early.md) than that are fixed |
| J29 | Undelivered work is free | Limit; not tried | That is promised to buyers |
| J30 | A failed query uses up a claim | [Partly fixed](bugs/failed-query-uses-claim.md) | Open after the claim, as the manual has always said |
| J31 | A write that timed out may be saved, and a retry duplicates it | [Limit](bugs/unconfirmed-rows-saved-after-query.md) | Shown. The error lists those rows, and files and `allow_duplicates=False` are deduplicated |
| J32 | The proxy ignores transactions and the time zone | Fixed | [Transactions](bugs/proxy-ignores-transaction-state.md), [time zone](bugs/connection-time-zone-is-ignored.md). `ROLLBACK` cannot undo a write, and now fails |
| J33 | Fields of a sum of intervals differ from PostgreSQL's | [Fixed](bugs/interval-sum-fields.md) | Digits past the 16th and integer overflow remain listed differences |
| J34 | `load` misreads headers, empty texts and serial dates | Fixed; limit | [Headers](bugs/all-text-header.md), [empty texts](bugs/files-are-misread.md), [most serial dates](bugs/serial-dates-become-measure.md) and [ambiguous files](bugs/ambiguous-files.md). Other serial dates stay numbers |
| J35 | Withheld data looks like NULL, and ranks ignore it | [Fixed](bugs/withheld-cells-in-json.md) | The proxy and Python give NULL and a warning. Ranks are a limit: they are flagged as partial |
| J36 | A tzdata update breaks saved answers | [Fixed](bugs/time-zone-rules.md) | |
| J37 | Failed writes leave dictionary values | [Partly fixed](bugs/interrupted-load-keeps-values.md) | A killed load leaves some until it is resumed. The fix caused [N70](bugs/reservation-blocks-same-values.md), which is partly fixed |
| J38 | Loads use up sessions, and leave a segment open | Limit | After a killed load, queries and other loads worked, and resuming gave every row once. The number of sessions is documented |
| J39 | Admitted queries time out, and refusals are late | [Partly fixed](bugs/admitted-query-starves.md) | A few queries still time out |
| J40 | With six faulty clusters of 60, 19 of 20,025 queries missed | Not tried at that rate | It needs 60 machines. [Sixty clusters on one](fault-testing-format-5.md#sixty-clusters-on-one-machine) missed none of 561. The [replay below](#tests-that-were-eased), with two of 20, missed none of 454. Nor did 1,584 queries on 7 and 10 clusters under 13 faults |
| J41 | Two fault runs had p99s of 10 to 11 s | Not reproduced | The runs of J40 did not show it, though the original ones were not repeated. The replay had 3.3 s for queries and 2.0 s for writes, at a load average above 100 |
| J42 | A repeated query holds its key's other results for 10 s | Limit | Beside two queries of 3 s, `INSERT`s took at most 1.6 s. Up to 10 s is promised, so that a slow query is not starved |
| J43 | A faulty sequencer delays a bulk batch by 60 s | Limit | Loads beside a censor took 16 s. The 2 s bound is for streams |
| J44 | A lying coordinator costs a client 2 GiB | Partly fixed; limit | A decoded result is bounded by the ranges of its keys. A query that may have millions of groups keeps the documented bound |
| J45 | Operators read rows | Limit | The threat model says so, and the brief hides rows only from buyers |
| J46 | Dictionaries, row counts and days are public | Limit | They are listed as public, and [a rounding of the days](refused-work.md#not-ported) was not ported. What they add to a derived row is J2 |
| J47 | Proof classes depend on withheld rows | [Fixed](bugs/classes-show-withheld-rows.md) | The fix refuses some priced or budgeted queries with very many groups, which is open. Options such as `arithmetic` still show classes, as documented |
| J48 | The default grant shows times in a day's last second | [Partly fixed](bugs/exact-times-in-last-second.md) | Open: two bounds show that a row is in that second |
| J49 | Separators ignore `min_contributors` and minimums above 256 | [Fixed](bugs/separators-ignore-suppression.md) | |
| J50 | The suppression flag and timing leak | Limit | The flag was seen to tell one row's port and day. It is promised whenever a group is withheld. Timing is outside the threat model, and was not tried |
| J51 | No TLS in the proxy; open metrics; `deploy` and `localnet` see secrets | Limit; not tried | The threat model says so. Both listeners default to loopback |
| J52 | A false commitment passes with probability about 2^-62 | Limit | The soundness bound states it. It cannot be tested |
| J53 | The fix for a poisoned cache has no test | [Fixed](bugs/untested-verifier-checks.md) | The rule is tested, though not through a real worker |
| J54 | A misplaced `codec::Extension` would be misread | [Fixed](bugs/misplaced-extension-undetected.md) | |
| J55 | Partitions are only simulated; fuzzing omits libraries | Limit | It is a gap in the tests. Testers have since used real partitions, which CI does not. Fuzzing the libraries was not tried |
| J56 to J60 | Tests were eased | [See below](#tests-that-were-eased) | |
| J61 | A slow client overpays | Fixed as X9 | |
| J62 | Machines with one key empty an escrow | [Fixed as X17](bugs/shared-key-escrow.md) | |

## Tests that were eased

A model that had written none of these tests compared each with its earlier form.

| Id | Change | Less strict? | Outcome |
|---|---|---|---|
| J56 | A new kind of fault changed the seeded schedules, and the failed one of 20 clusters was not rerun | Yes | Replayed; not reproduced |
| J57 | A `LIMIT` could prove under all of 9,000 rows, in place of under three quarters of 20,000 | Yes | Fixed: both numbers are restored, and pass. The rows stay in several `INSERT`s, because that geometry refuses one of over 1,024 rows |
| J58 | The transport's tests doubled their memory budget | No | A method's share fell from 25% to 12.75% in the same commit, so the tested limit went from 25 to 25.5 MiB, with the same messages and assertions. The test of connections kept 100 MiB, and still fills the limit exactly |
| J59 | Two scenarios let read replicas store and fetch rows | Yes | Fixed: each now also runs without copies for queries, under its earlier assertions, and passes |
| J59 | An endpoint test names read replicas; `bad_pieces.rs` loads twice the rows | No | Both keep all their assertions, and the first adds a refusal once read replicas are turned off |
| J60 | The benchmark runs with `--window-scope shown` | No | Its oracle always evaluated windows over the shown groups, so it checks what it did before. It does not cover the default scope, which `crates/sql/tests/withheld.rs` compares with the owner's results, and `tests/test_withheld.py` checks on real nodes without faults |

Two later tests had been eased. `only_assigned_nodes_prove_the_fingerprint_of_a_moved_segment` again needs the refusals of both unassigned nodes. `a_late_job_is_abandoned_even_without_a_spare_core…` keeps its estimate of 2 s, and fails with the earlier 3 s: without a spare core a job is abandoned after at least 16 estimates, and 48 s exceed its overload of 45 s.

The tests of grants and payments ran once with every `exact = true` removed. 40 of 77 failed, nearly all at a perturbed or withheld value that they compare exactly, or while waiting for a denial that the default grant does not give. Seven tests of payments now run under both grants, and one of lying coordinators under the default.

**The replay.** `--fault` cannot express a drawn schedule's milliseconds and ranks. So a development build of e569761 had `never-answer` removed from `BYZANTINE_FAULTS`, which makes the code that draws faults that of ac92ef6. It ran [the original command](fault-testing.md#a-third-check-for-format-2) once, with `--clusters 20 --seed 8 --duration 280 --random-faults`, on tmpfs. It had the original's 456 answers and 9,128 writes, and no violation, error, panic or exited node. The node that was corrupted at 197 s restarted. Keys and placement differ between networks, so the faults hit the same ranks, and not the same files.

## Leads

| Part | Lead | Outcome |
|---|---|---|
| Chain | Deleting `chain/votes` after D1 restarts the chain | Fixed with [D1](bugs/undecodable-snapshot.md) |
| | Withheld finalize votes cause D2 with `f` = 1 | The halt is [fixed](bugs/unfinalized-blocks.md). A patched validator that did so caused no gap |
| | A snapshot transfer of over 60 s repeats; every follower needs one at once | Fixed with [D5](bugs/snapshot-over-message-budget.md) |
| | Clock offsets plus latency cause gaps on 60 clusters | [Latency](bugs/high-latency-halts-chain.md) is fixed, also with offset clocks. See J8 |
| Writes | A Byzantine candidate causes D9 | Fixed with [D9](bugs/refused-rows-saved-later.md): every sent batch is unconfirmed. That trigger was not tried |
| | D11 affects bulk lanes and new tables | Fixed with [D11](bugs/lanes-keep-dead-candidates.md) |
| | Repair and dictionary pages have fixed timeouts | Fixed with [N16](bugs/tail-copy-saturates-link.md) and [N3](bugs/hedges-saturate-downlink.md) |
| | An unreachable holder attests again after each loss report | Not reproduced |
| | Write errors list at most 64 ranges | Fixed with [D18](bugs/failed-stream-omits-saved-rows.md) |
| | The advice to load again is unsafe for pipes and growing files | Fixed with [D16](bugs/create-from-pipe-duplicates-rows.md) |
| Queries | `HAVING count(*) >= k` with another condition or `ROLLUP` is partial | Fixed with [A4](bugs/unreached-limit-not-partial.md) |
| | Variances of doubles round each value | Fixed with [A9](bugs/variance-of-quotient.md) |
| | `AUDIT VIEW` of a full segment is refused for memory | [Fixed](bugs/audit-refused-for-memory.md) |
| | A view over a view cannot be read | Fixed with [A6](bugs/view-text-changed.md): `CREATE` refuses it |
| | An answer may name another source plan, or circuit version 1 | [Fixed](bugs/unchecked-answer-fields.md) |
| | Failover hides rejected answers | Fixed with [A7](bugs/piece-cache-collision.md) |
| Grants and payment | One key with several `state_dir`s underpays | Fixed as J25 |
| | Catalog reads are as stale as that of X1 | Fixed with [X1](bugs/grant-merges-stale-terms.md) |
| | `count(DISTINCT timestamp)` has full precision | [Fixed](bugs/counts-disclose-rows.md) |
| | `all_options = false` widens grants of 0.1.0 | Its cause is fixed, as X5. Not tried on such a grant |
| | `query_budget` counts answers from before a `REVOKE` | Limit. It was seen once, and no reset is promised |
| | X10 needs only a suspended client | Its cause is [fixed](bugs/executed-transaction-reported-as-refused.md). That trigger was not tried |
| | `credits close` and `withdraw` leave local debts; the payment flush is shorter than the lock call; a denial's `GRANT` allows only the first plan | [Fixed](bugs/closing-escrows-leaves-debts.md); [fixed](bugs/command-exits-before-paying.md); [fixed](bugs/remedy-covers-first-plan.md) |
| Clients | psycopg is unusable after a failed `executemany` | Fixed with [D7](bugs/pipeline-completes-unsaved-inserts.md) |
| | Read-only transactions accept writes | Fixed with J32 |
| | `2024-01-001` is read as a date | Fixed with [D20](bugs/files-are-misread.md) |
| | `sql` dies by SIGINT | Fixed: `test_interrupted_commands_exit_with_4` |
| | With a damaged `catalog.mark`, failed definitions take effect | Not tried since [H7](bugs/paused-client-blocks-key.md) replaced that file |
| | An empty line of a one-column CSV file is skipped | [Fixed](bugs/empty-line-is-skipped.md) |
| | Clients and nodes grow over an hour; results have no byte limit; each statement downloads all dictionaries | Nodes grow by 4.5 KiB for each created and dropped table, mostly for the revenue and contributions that must outlive it. Large results are [streamed or refused](bugs/result-has-no-byte-limit.md). The rest was not tried |
| Operations | A wiped older node does not exit after a format change; a 0.1.0 client times out | Both still show with the released programs. [This release exits](bugs/newer-format-taken-for-damage.md) |

## Leads from the tests of 0.3.0

Independent testers (models) saw each of these once, or found it by reading. None has a fix or a test. Leads that were confirmed have their own `bug-*.md` files.

- On saturated links a buyer paid for answers that became stale just after they arrived. That is part of J27.
- Four ungrouped sums with `abs`, `%` and `round` over a full segment are refused for memory.
- JDBC's `getSQLKeywords` fails. The manual does not promise it.
- A result that is confirmed again at a newer header may lose its notice of a claimed dimension.
- A node logged "a rollup lacks a key or a sum". No answer was wrong.
- Loads took 7.5 to 10.5 s beside a node with a full disk.
- In catalog queries, `GROUP BY DISTINCT` gets `42601`.
- A node that is paused while it copies `prover.key` may block the start of those that share the file.
- At the state's limit, a new grant that restricts one key under a `PUBLIC` grant is refused.

## Leads of 0.3.0 that were followed up

| Lead | Outcome |
|---|---|
| An interrupted `GRANT` executes after a later `REVOKE` | [Fixed from format 4 on](bugs/interrupted-grant-follows-revoke.md) |
| Amounts above 2^63 are clamped | [Fixed](bugs/amounts-are-clamped.md) |
| Answers that 0.1.0 saved fail verification | Most were wrong. [Ten of the eleven right ones verify now](bugs/right-answers-of-format-1.md) |
| `stddev` of a `CASE` is not 0 | [Fixed](bugs/variance-of-quotient.md) |
| `load` saves `2024-01-05+10:30:15` as midnight | PostgreSQL 18 does too. `load` now refuses it as ambiguous |
| A text `real` of 2^30 loses digits; `now()::date` is a text in catalog queries | [Fixed](bugs/proxy-differs-on-the-wire.md) |

## Leads of format 4

- In one run of `tests/test_payments.py` at a load average of several hundred, a node was down and nine tests failed. Its log was not kept, so a crash is not excluded. Later runs passed.
