# Bugs

Each file records one bug: its effect, its cause, and its fix.

- [Answers stayed unpaid after their coordinator was wiped, expelled or lost](acknowledged-voucher-is-lost.md)
- [`ALTER TABLE` failed concurrent `INSERT`s into a table with a primary key](add-column-fails-keyed-insert.md)
- [`ADD COLUMN` ended a running load into a table with a primary key](add-column-stops-keyed-writer.md)
- [Selecting by an added column gives equal rows another draw](added-column-gives-second-draw.md)
- [ADD COLUMN ignored AUTO_INCREMENT](added-column-ignores-option.md)
- [After many added columns, a stream's chunk exceeds the block size](added-columns-block-lane.md)
- [Admitting a replacement for a silent validator stopped the chain for 5 to 8 s](admission-stops-chain.md)
- [Six new validators put the others into a restart loop](admissions-halt-chain.md)
- [J39: in an overload, an admitted query could wait until its timeout](admitted-query-starves.md)
- [The manual's advice for a grown file added its rows again](advice-repeats-grown-file.md)
- [The error for unreadable chain files advised removing them](advice-to-remove-chain-files.md)
- [X5: `all_options = false` widened a grant](all-options-false-widens-grant.md)
- [`all_options = true` let a buyer select rows by identifier](all-options-selects-by-identifier.md)
- [J34: `load --create` took the first row of an all-text file for its header](all-text-header.md)
- [`ALTER TABLE` during a load of several files stored NULL or shifted fields](alter-changes-running-load.md)
- [A file was added again after `ALTER TABLE`](altered-table-repeats-load.md)
- [D12, D20, J34: Inputs with the structure of another valid input](ambiguous-files.md)
- [Amounts from 2^63 on were shown as 2^63 - 1](amounts-are-clamped.md)
- [Anti-joins returned withheld groups as exact rows](anti-joins-under-noise.md)
- [D23: `append` changed values](append-changes-values.md)
- [H21: `append` hung in a forked worker](append-hangs-after-fork.md)
- [N34: `append` saved dates that were not in its input](append-invents-dates.md)
- [N82, N83: `append` misread Python containers and mixed objects](append-misreads-containers.md)
- [`append` padded the numbers of a `VARCHAR` column](append-pads-numbers.md)
- [`append` failed while another thread imported pandas](append-races-with-pandas-import.md)
- [N160: `append` truncated the nanoseconds of pandas objects](append-truncates-nanoseconds.md)
- [`append` saved a large `numpy.uint64` as a negative number](append-wraps-large-uint64.md)
- [N77: Finalized appends circulated among the mempools](appends-circulate-among-mempools.md)
- [N47: Appends could take the whole capacity of every block](appends-fill-blocks.md)
- [`AUDIT VIEW` accepted an automatic view with wrong sums](audit-accepts-forged-automatic-view.md)
- [An audit proved an extreme by another count than a scan read](audit-and-scan-read-other-counts.md)
- [`AUDIT VIEW` failed while a cluster was faulty](audit-gives-up-during-faults.md)
- [N125: `AUDIT VIEW` succeeded for no units if the view was replaced meanwhile](audit-of-dropped-view.md)
- [The audit of a shard bounded too few columns](audit-of-shards-bounds-too-few-columns.md)
- [N65: `AUDIT VIEW` of a full segment was refused at the default budget of one thread](audit-refused-for-memory.md)
- [A17: `AUDIT VIEW` reports an older version after a newer one](audit-reports-old-version.md)
- [`AUDIT VIEW` skipped generations that answers could read](audit-skips-replaced-generations.md)
- [K35: An automatic view shows that another buyer uses a constant](automatic-view-shows-constant.md)
- [Many sums reveal a dominant or padded row](averaged-sums-reveal-dominant-row.md)
- [J23: `bench` passed although a node had panicked](bench-ignores-panics.md)
- [D22: a binary `real` parameter gained digits](binary-real-gains-digits.md)
- [N39: The connection's zone was ignored if the field of `date_part` was a parameter](bound-field-ignores-time-zone.md)
- [N109: A buyer was denied while budget and credits remained](budget-denied-at-funded-coordinators.md)
- [Under a `query_budget`, free discards were never renewed, and a restart refilled the credit window](budget-ends-free-discards.md)
- [N57: A buyer was denied while half of its `query_budget` remained](budget-is-denied-early.md)
- [A large scan was refused after a burst, and its simulation was flaky](burst-counts-as-saturation.md)
- [N114, N126: A cached query failed for good, and was paid for, after its table changed type](cached-statement-never-recovers.md)
- [N24: Lagging nodes denied an `INSERT` after a completed `GRANT`](cached-writer-is-denied.md)
- [Lead: A cancel request did not end an `INSERT` during an outage](cancel-does-not-end-insert.md)
- [A cancelled `COPY` kept some rows, and listed none](cancelled-copy-lists-no-rows.md)
- [N8: Cancelled queries lock a buyer out](cancelled-queries-fill-window.md)
- [Lead: A catalog query returned a `timestamptz` branch as text](catalog-branch-keeps-text.md)
- [Catalog queries compared numbers by their type](catalog-compares-numbers-by-type.md)
- [Some catalog expressions differ from PostgreSQL's](catalog-expressions-differ.md)
- [N113: Joins of catalogs returned booleans and integers as text](catalog-join-loses-types.md)
- [A15: a table joined with an empty catalog gave an unproved result](catalog-join-returns-unproved-result.md)
- [H20: Grants and first writes on other tables starve a slow query](catalog-mark-starves-query.md)
- [The catalogs omit primary keys](catalog-omits-primary-key.md)
- [N61: Six kinds of catalog query returned wrong rows](catalog-query-differences.md)
- [H11, H12, J10, J14: The chain's state took every node past its memory budget](chain-state-exceeds-budget.md)
- [N93: A long query never finished while a stream changed its plan](changing-plan-starves-query.md)
- [After pruning, `credits claim` reported only a missing table](claim-after-pruning.md)
- [J47: under the default grant, the shape of a proof depended on withheld rows](classes-show-withheld-rows.md)
- [An idle client lost the network after key rotations](client-loses-network-after-rotations.md)
- [`credits close` times out while the key buys answers](close-starves-under-queries.md)
- [A closed segment never got a new holder](closed-segment-never-repaired.md)
- [Pieces of a closed segment went to nodes without its rows](closed-segment-wrong-workers.md)
- [N29: `credits close` left answers unpaid](closing-escrows-leaves-debts.md)
- [N35: The namespace of `namespace.table.column` was ignored](column-namespace-is-ignored.md)
- [N53: `CREATE TABLE` ignored `AUTO_INCREMENT`](column-options-are-ignored.md)
- [A command that had succeeded could end with SIGABRT](command-aborts-at-exit.md)
- [N30: A command exited before its voucher reached the validators](command-exits-before-paying.md)
- [Top-N charts that no withheld group can enter were partial](complete-top-charts.md)
- [N116, N127: Concurrent `load --create` and `DROP ... IF EXISTS` failed](concurrent-definitions-fail.md)
- [N88: Concurrent first queries escrowed the whole balance](concurrent-funding-empties-balance.md)
- [Concurrent conditional column changes fail](conditional-column-change-fails.md)
- [J32: a connection's time zone was ignored](connection-time-zone-is-ignored.md)
- [A shorter retention waits for midnight if the last other writer deletes its rows](consent-waits-after-delete.md)
- [Constant keys of grouping sets were refused, or had other NULLs](constant-grouping-keys.md)
- [`consume` ignores `--timeout` if a partition cannot be fetched](consume-ignores-timeout-of-fetch.md)
- [`consume` saved `price $` and `price €` into one column](consume-mixes-symbols.md)
- [A consumer that runs across the upgrade to format 5 saves no marks](consumer-across-upgrade-saves-no-marks.md)
- [`consume` needed access to a consumer group](consumer-needs-group.md)
- [N59: `control.sh stop` left a node running if its `node.pid` was lost](control-script-lost-pid-file.md)
- [H18: `control.sh stop` and `start` leave every node stopped](control-script-restart.md)
- [H19: `control.sh stop` through a symbolic link stops nothing](control-script-symbolic-link.md)
- [N48: `control.sh start` waited 600 s behind a wrapper that does not `exec`](control-script-wrapper.md)
- [J4: a coordinator with an aggregate grant gets unsuppressed, unpaid results](coordinator-reads-partial-results.md)
- [Coordinators copied streamed rows although `replicated_segments = 0`](coordinators-copy-open-segments.md)
- [N124, N134: A `state_dir` that was copied during a payment paid it twice](copied-state-pays-twice.md)
- [`COPY` drops a last CSV value `\.` and a leading U+FEFF](copy-changes-values.md)
- [A20: `COPY` took escape strings literally](copy-takes-escape-strings-literally.md)
- [`corr` failed under noise](correlation-under-noise.md)
- [A11: a buyer's `count(w / rate)` counted the rows with a rate of 0](count-ignores-zero-divisor.md)
- [X3, X4: counts disclosed values of single rows](counts-disclose-rows.md)
- [D16, N9: repeating `load --create` from a pipe duplicated rows](create-from-pipe-duplicates-rows.md)
- [X8: Statements with many plans deadlock on the credit window, and pay for each retry](credit-window-deadlock.md)
- [J22: A node proved rows that were damaged after their first read](damage-after-first-read.md)
- [A damaged directory is refused as another network's](damaged-directory-is-foreign.md)
- [N120: JDBC's `setDate` failed west of UTC](date-with-negative-offset.md)
- [A `DELETE` removed rows that it never selected](delete-reads-own-deletions.md)
- [After a large `DELETE`, the remaining rows were refused for memory](deleted-keys-refuse-select.md)
- [After DROP COLUMN, deleted rows stay in the noise](deleted-rows-stay-in-noise.md)
- [K41: deleting `state_dir` during a payment left the answer unpaid](deleted-state-loses-payment.md)
- [H17: A node without `units/` stores no row, and `status` reports no fault](deleted-units-directory.md)
- [After a kill and a deletion, a Kafka feed could not continue](deletion-between-lanes.md)
- [`--allow-deleted-messages` accepts a replaced topic whose id was not recorded](deletion-flag-accepts-replaced-topic.md)
- [Deleted messages were skipped in a partition without a saved row](deletion-in-partition-without-rows.md)
- [`--allow-deleted-messages` applied only at the start](deletion-under-running-consumer.md)
- [N129: a query that is denied for a rounded time bound can cost credits, and keeps its claim](denied-time-bound-is-paid.md)
- [X7, J1, J2, J3: the difference of two aggregate answers is a row](differencing.md)
- [N122: a breakdown could take the unlimited dimension without the notice](dimension-choice-without-notice.md)
- [J27: a buyer pays for statements that fail after delivery](discarded-answers-are-paid.md)
- [`set-disk-limit` moves nothing in two common cases](disk-limit-moves-nothing.md)
- [A13: one distant date denied "by port and day" under the default grant](distant-date-denies-buyers.md)
- [The epoch bucket of a distant time differed from PostgreSQL's](distant-epoch-bucket.md)
- [N41: A distant validator did not rejoin after a restart or a partition](distant-validator-never-rejoins.md)
- [N66: With one validator down and one distant, gaps of over 5 s recur](distant-validator-recurring-gaps.md)
- [`DISTINCT` reported perturbed values as exact](distinct-margins.md)
- [H28: `COUNT(DISTINCT text)` was refused at a sixth of the documented limit](distinct-texts-refused.md)
- [N153: Distinct counts of timestamps were denied under grants that allow them](distinct-timestamps-denied.md)
- [K59, N162, N163: queries with very many groups were still refused](divided-query-is-refused.md)
- [A short or removed `drop_delay` shortened the recovery period](drop-delay-shortens-recovery.md)
- [N54: `DROP INDEX` dropped a materialized view](drop-ignores-kind.md)
- [D8: `DROP TABLE` made escrows and revenue unrecoverable](drop-table-strands-credits.md)
- [N46: `DROP TABLE` deleted all of a table's sessions in one block](drop-table-work.md)
- [A dropped column's type and `CHECK` still rejected files](dropped-column-rejects-file.md)
- [New values of a dropped dimension reached the public dictionary](dropped-dimension-is-published.md)
- [`--dry-run` checked a feed as a plain file](dry-run-ignores-feed.md)
- [A duplicate key stopped a feed without its position](duplicate-key-lacks-offset.md)
- [A duplicate key left part of a `COPY` or a file saved](duplicate-key-saves-prefix.md)
- [Two earlier names of one column stopped a feed of frames](earlier-names-collide.md)
- [An empty export made `load` repeat a grown file](empty-export-forgets-load.md)
- [Lead: an empty line of a one-column CSV file was skipped](empty-line-is-skipped.md)
- [A10: A buyer's ROLLUP over no rows lost its grand total](empty-rollup-total.md)
- [J9: A change of timeouts synced the whole file system](engine-restart-syncs-file-system.md)
- [N137: Empty accounts, empty escrows and free keys skipped the limit on the chain's state](entries-skip-state-limit.md)
- [Equal files take each other's loads](equal-files-take-other-loads.md)
- [Equal totals got equal noise, which revealed exact measures](equal-noise-reveals-measures.md)
- [A14: Rows and branches that a query left out raised errors](errors-from-excluded-rows.md)
- [N89, N106: Unpaid answers locked out a buyer that had enough credits](escrow-omits-unpaid-answers.md)
- [J48: the default grant gave exact times in a day's last second](exact-times-in-last-second.md)
- [N21: a buyer got "division by zero" although the query excluded that divisor](excluded-divisor-fails-buyer.md)
- [X10, H26: a refusal by the mempool was reported as the result of a transaction](executed-transaction-reported-as-refused.md)
- [D19: a failed `executemany` misreported and dropped rows](executemany-misreports-rows.md)
- [An expelled coordinator never settles its last vouchers](expelled-coordinator-drops-vouchers.md)
- [A keyed load cannot be repeated if a later file reuses an expired key](expired-key-blocks-repeated-load.md)
- [A row that expires at once made a later file's key a duplicate](expired-key-refuses-later-file.md)
- [A file whose rows had expired was skipped after a longer retention](expired-load-is-skipped.md)
- [Some writes did not report rows that expired at once](expired-rows-are-not-reported.md)
- [Expired rows stayed in answers while other tables removed their units](expiry-waits-for-other-tables.md)
- [X26: EXPLAIN omitted the priced proofs of totals](explain-omits-totals.md)
- [N25: An answer was older than the version that `EXPLAIN` had named](explain-version-goes-back.md)
- [N158: `1.5e2` was saved as 1500 under a decimal comma](exponent-is-digit-group.md)
- [`load` skipped an exported row of NULLs and blank texts](exported-blank-row-is-skipped.md)
- [N33: One coordinator's full disk locked a buyer's credits](failed-deliveries-lock-credits.md)
- [X21, J30: a failed breakdown used up its claim, and its retry was denied](failed-query-uses-claim.md)
- [D18: a failed stream did not list all of its saved rows](failed-stream-omits-saved-rows.md)
- [Under noise, a failing row could raise no error](failing-rows-under-noise.md)
- [A division by an added column failed without a failing row](false-error-for-added-column.md)
- [Unnumbered: a fast lane never replaced a dead candidate](fast-lane-keeps-dead-candidate.md)
- [A feed refused its own input after a change of type](feed-context-refuses-replay.md)
- [A running feed kept its first columns, and lost values](feed-keeps-old-columns.md)
- [A feed saved a truncated row that its file did not have](feed-saves-truncated-row.md)
- [`load` ignored what surrounds a file's values](file-context-is-ignored.md)
- [D20, J34: files were misread with exit code 0](files-are-misread.md)
- [load skips rows that a table's first retention expired](first-retention-hides-skipped-rows.md)
- [Lead: An advised flag renumbered a stream's saved rows](flag-renumbers-stream.md)
- [With a primary key, another partition flag restored deleted rows](flag-restores-deleted-row.md)
- [N1: A node without rows accepted another node's directory, and deleted its rows](foreign-directory-without-owner.md)
- [A coordinator could move sums between groups in a query with a percentile](forged-sums-beside-percentiles.md)
- [A forked child kept its parent's payer lock](forked-child-keeps-payer-lock.md)
- [A forked child kept a killed write unfenced](forked-child-keeps-write-marker.md)
- [Forked Python workers repeated each other's random ids](forked-workers-repeat-random-ids.md)
- [N56: Right answers of release 0.1.0 failed verification](format-1-answers-are-rejected.md)
- [N58: a log of 0.1.0 with a rejected claim did not replay](format-1-claim-does-not-replay.md)
- [In format 4, a feed without any row does not report deleted messages](format-4-feed-without-rows-misses-deletion.md)
- [In format 4, a refused row leaves part of an `--upsert` file saved](format-4-upsert-saves-prefix.md)
- [A former coordinator could retire with the last copy of a noise secret](former-coordinator-retires-with-noise-secret.md)
- [After an outage, a disk limit on another node blocks a departure](former-outage-blocks-drain.md)
- [A19: `to_pandas` and `to_polars` failed or changed types](frames-change-types.md)
- [N145: A free voucher was submitted without end after its grant had ended](free-voucher-outlives-grant.md)
- [N103: `status` showed a full node as ready if the object was over 32 MiB](full-disk-hidden-for-large-objects.md)
- [N148: A node that restarted on a full disk mapped the original prover key](full-disk-maps-original-key.md)
- [N98: With every disk full, sequencers rotated until the chain had no space](full-disks-rotate-sequencers.md)
- [H2: A full disk ends the node if its log is on that disk](full-log-disk.md)
- [A streamed row after tomorrow discards the valid rows before it](future-row-drops-earlier-rows.md)
- [A future row from before the first retention keeps its unit's expired rows](future-row-keeps-expired-rows.md)
- [A row after tomorrow passes the check of a file](future-row-passes-check.md)
- [H32: `genesis` accepted parameters with which the network was unusable](genesis-accepts-unusable-parameters.md)
- [`GRANT AGGREGATE` by another key times out](grant-by-other-key-times-out.md)
- [N138: A grant's expressions were limited to 2,048 nodes](grant-expressions-limit.md)
- [D1 (trigger): the memory of a grant was not bounded](grant-memory-not-counted.md)
- [X1, X2: `GRANT` merged its options into terms that were no longer current](grant-merges-stale-terms.md)
- [N156: Five rare differences from PostgreSQL](grouping-members-and-ntile.md)
- [Five ways to repeat the start of a grown file](grown-file-is-not-recognized.md)
- [A feed without a header swapped columns after `ALTER TABLE`](headerless-feed-swaps-columns.md)
- [A partition's file without a header shifted its fields after `ADD COLUMN`](headerless-partition-shifts-fields.md)
- [N3: A client hedged while its answer was arriving](hedges-saturate-downlink.md)
- [N146: A buyer without credits timed out instead of being denied](held-escrows-time-out.md)
- [A buyer's join failed if the grant hid that one side was empty](hidden-empty-join-side.md)
- [N26: A latency of 0.6 s between validators halted the chain](high-latency-halts-chain.md)
- [One lying holder made `DELETE` and `UPDATE` skip a row](holder-hides-row-from-delete.md)
- [K57: a coordinator rejected honest workers' proofs in joins](honest-join-ranges-rejected.md)
- [N140: `load` read the digits after a date and a hyphen as an offset](hyphen-after-date-is-offset.md)
- [J12: Free keys filled a coordinator's table of buyers](idle-buyers-accumulate.md)
- [An ignored partition key changed a load's id](ignored-key-changes-load.md)
- [An index with `INCLUDE` is accepted in format 3](include-index-in-format-3.md)
- [A feed misreads the incomplete last line of a growing file](incomplete-last-line-of-feed.md)
- [Lead: Unnamed indexes shared a name, and three statements ignored a namespace](index-names-and-namespaces.md)
- [Leads: `--create` and the flags for text changed values](inference-changes-numbers.md)
- [N23: A forked worker hung when it dropped an inherited connection](inherited-connection-hangs.md)
- [Over hidden inner groups, `sum(coalesce(x, 0))` was NULL in place of 0](inner-coalesce-sum-is-null.md)
- [Over hidden inner groups, `40 / teu` failed although `WHERE teu <> 0` excluded the value](inner-division-ignores-filter.md)
- [N128: A load that used up all inodes stopped the chain](inodes-stop-chain.md)
- [H25: An `INSERT` runs for nearly twice its timeout](insert-exceeds-timeout.md)
- [N87: Different `INSERT`s shared one reservation of dictionary capacity](inserts-share-reservation.md)
- [D15: Ctrl-C saved half a line of a pipe](interrupt-saves-partial-line.md)
- [N123: A statement was paid twice if connection resets interrupted its delivery](interrupted-delivery-is-paid-twice.md)
- [An interrupted `DROP TABLE` took effect after a later `UNDROP TABLE`](interrupted-drop-follows-undrop.md)
- [An interrupted `GRANT` executed after a later `REVOKE`](interrupted-grant-follows-revoke.md)
- [J37: an interrupted load left dictionary values without rows](interrupted-load-keeps-values.md)
- [An interrupted `cluster set-address` overrode a later one](interrupted-membership-command.md)
- [A12: An average duration overflowed at a few million rows](interval-average-overflow.md)
- [N55: An average of intervals was off by a microsecond](interval-average-rounds-twice.md)
- [J33: extract from a sum of intervals differed from PostgreSQL](interval-sum-fields.md)
- [A new file was skipped if only its invalid dropped values differed](invalid-dropped-values-skip-file.md)
- [Invalid values share one SQLSTATE, and excess spaces are refused](invalid-values-share-sqlstate.md)
- [A queued batch that a statement invalidates blocks its lane](invalidated-batch-blocks-lane.md)
- [N37: JDBC's `getObject` failed on an interval](jdbc-cannot-read-interval.md)
- [N112: JDBC reported saved `INSERT`s as failed](jdbc-misreports-saved-insert.md)
- [`join_columns` lets a buyer read the row of a guessed key](join-columns-select-rows.md)
- [A top-N by the count of a join omitted its largest group](join-counts-hide-withheld-groups.md)
- [An owner's join never finishes if its refusal takes over 9 s](join-fallback-never-runs.md)
- [With `join_columns`, a buyer can leave a credit window unpaid at every node](join-opens-credit-windows.md)
- [N92: a first breakdown was denied when it joined a table that the buyer writes to](join-uses-up-breakdown.md)
- [After a `DELETE`, `MIN` and `MAX` were refused in a joined subquery](joined-extremes-after-delete.md)
- [A measure times a joined value is withheld at random](joined-factor-under-noise.md)
- [A5: A joined 1 month became another row's 30 days](joined-intervals-merged.md)
- [A message that failed its checksum was saved](kafka-checksum-ignored.md)
- [`topic.auto.offset.reset` made the consumer skip messages](kafka-config-alias-skips-messages.md)
- [`--kafka-config` overrode `--brokers`](kafka-config-overrides-brokers.md)
- [With a primary key, a resumed load got a new `load_id`](keyed-load-changes-id.md)
- [With a primary key, a repeated load restores deleted rows](keyed-load-restores-deleted-rows.md)
- [With a primary key, a repeated load skipped rows that the table lacked](keyed-load-skips-unsaved-rows.md)
- [With a primary key, a longer retention did not apply to new rows](keyed-table-ignores-longer-retention.md)
- [X19: A buyer that is killed after it prints its rows never pays](killed-buyer-forgets-debt.md)
- [A killed load's reservation blocked a load that fits the state](killed-load-blocks-load-that-fits.md)
- [N164: A killed shell left the terminal in non-canonical mode](killed-shell-keeps-terminal-mode.md)
- [N19: Coordinators that lag by a block deny a buyer's first query](lagging-coordinator-denies-escrow.md)
- [D10, D11: lanes kept destroyed candidates for good](lanes-keep-dead-candidates.md)
- [H6: Over slow links between nodes, one large batch blocked its lane](large-batch-blocks-lane.md)
- [N149: A `CASE` of 45 to 70 branches was refused, and one of 100 was not](large-case-exceeds-plan.md)
- [N45: large transactions stalled the chain over slow links](large-records-delay-votes.md)
- [N133: The last coordinator with a budget was never refilled](last-coordinator-not-refilled.md)
- [X23: A buyer's last credits fund a dead coordinator](last-credits-dead-coordinator.md)
- [The later pipe of one `load --no-header` swapped its fields](later-pipe-swaps-fields.md)
- [A grant denies some of its own `expressions`](listed-expression-is-denied.md)
- [N51: the scan for inactive candidates halted a network of 300 nodes](liveness-scan-halts-chain.md)
- [A load without `--upsert` restored a deleted row that the same file had upserted](load-after-upsert-restores-row.md)
- [`load` repeated the rows of a feed whose run ended with an error](load-repeats-stopped-feed.md)
- [A repeated keyed load restored a deleted row that an `UPDATE` had made equal](load-restores-corrected-row.md)
- [H24: A load times out behind its own dictionary registrations](load-waits-for-own-registrations.md)
- [H14: With a small memory budget, concurrent loads deadlocked](loads-deadlock-on-memory.md)
- [Loads into other tables starve `UPDATE`, `DELETE` and upserts](loads-starve-mutations.md)
- [N161: An inclusive bound on a local time was refused under an aggregate grant](local-time-bound-refused.md)
- [H31: After concurrent `localnet up` commands, `down` stops nothing](localnet-concurrent-up.md)
- [N159: `localnet down` exited with 0 and left nodes running](localnet-down-leaves-nodes.md)
- [`localnet` omits a node that an operator has added](localnet-omits-added-node.md)
- [J8: Gaps of 10 s and more between headers with six faulty clusters of 60](long-gaps-under-pressure.md)
- [Work that outlived its header started again from nothing](long-join-starves-under-stream.md)
- [N94: A sum of 70 columns was refused](long-sum-exceeds-plan-depth.md)
- [H10: `SELECT * ... LIMIT 1` over long texts exceeded the budget, and failed](long-texts-exceed-budget.md)
- [New: a cluster's healthy node never replaced its lost one](lost-node-not-replaced-in-cluster.md)
- [Three ways to lose a partition's key](lost-partition-keys.md)
- [X15: Packet loss fills a buyer's credit windows](lost-replies-fill-window.md)
- [X12: A running proxy ignores a lowered price limit](lowered-price-limit.md)
- [N60: Files with damaged headers were never deleted](malformed-files-remain.md)
- [A running node never repaired its membership file](membership-file-is-not-repaired.md)
- [A read error of the membership file replaced intact snapshots with an older one](membership-read-error-loses-rows.md)
- [A query that was too large for a job timed out instead of being refused](memory-refusal-times-out.md)
- [A8: a query got another query's cached merge](merge-cache-collision.md)
- [N139: Small nodes refuse part of a table's 125 MiB of metadata](metadata-quota-exceeds-small-nodes.md)
- [N104: The first block of format 3 stopped the chain for 16 to 69 s](migration-stops-chain.md)
- [J54: only review prevented an extension field before raw bytes](misplaced-extension-undetected.md)
- [Lead: A misspelled system relation had no rows instead of an error](misspelled-catalog-is-empty.md)
- [Lead: Mixed line breaks added NULL rows](mixed-line-breaks-add-nulls.md)
- [D3: Validators with different timeouts finalized nothing](mixed-timeouts.md)
- [N6: A validator exited if `chain/votes` was a mount point](mounted-vote-journal.md)
- [After `ALTER TABLE`, a subquery of `DELETE` or `UPDATE` read other columns of a view](mutation-rebinds-view.md)
- [`UPDATE` and `DELETE` refused `public.t.column`](mutation-rejects-qualified-column.md)
- [load --create stored -007 as -7](negative-codes-lose-zeros.md)
- [H23: a nested Parquet column overflowed the stack](nested-parquet-overflows-stack.md)
- [H29: The documented 48 levels of parentheses were 22](nesting-limit.md)
- [J11: a new key renews the budget and credit window of a `PUBLIC` grant](new-keys-renew-public-limits.md)
- [New nodes do not restore writes if every disk is full](new-nodes-leave-candidates-full.md)
- [New segments were given to nodes that had died](new-segments-get-dead-replicas.md)
- [N43: Concurrent `INSERT`s with new dimension values timed out](new-values-serialize-inserts.md)
- [N42: An older node did not exit on a snapshot in a newer format](newer-format-taken-for-damage.md)
- [J21: A node without `owner.v1` refused its own directory](node-refuses-own-directory.md)
- [The noise showed which rows have equal identifiers](noise-links-equal-identifiers.md)
- [Noise in one group failed the whole query](noise-fails-whole-query.md)
- [The default grant refuses 12 sums of 1,500 groups for memory](noise-refuses-small-results.md)
- [A running node never repaired its noise secret](noise-secret-is-not-repaired.md)
- [N130: `--null 00000000` erased the zeros of a Parquet file](null-code-erases-zeros.md)
- [N141: `--null=-999` kept the JSON number `-999.0`](null-flag-misses-json-floats.md)
- [N151: A time offset with seconds was refused](offset-with-seconds.md)
- [A write across the start of a newer format blamed an honest node](old-client-blames-node-at-upgrade.md)
- [An old consent let the owner alone expire a writer's rows](old-consent-expires-rows.md)
- [A deletion before a feed's first run stops the feed in format 4](old-deletion-stops-format-4-feed.md)
- [D24: a load of release 0.1.0 that outlived the upgrade duplicated rows](old-load-duplicates-rows.md)
- [N108: A restarted validator did not sync its previous log](old-log-not-synced.md)
- [A Parquet feed that release 0.4 began stopped after `ALTER TABLE`](old-parquet-feed-stops-after-alter.md)
- [A key reads an older version after a load has failed at a duplicate key](older-state-after-failed-load.md)
- [A key read an older version after a statement that changed nothing](older-state-after-statement.md)
- [N132: A write to another column made two accepted loads block each other](other-column-blocks-loads.md)
- [A load that met an `ALTER TABLE` and then an outage exited with 2](outage-after-alter-exits-with-2.md)
- [An outdated node kept running if it had also missed a membership change](outdated-node-waits-silently.md)
- [N150: An outer aggregate in a subquery's `WHERE` was reported as misplaced](outer-aggregate-error.md)
- [An outer join reported a withheld group as an exact 0](outer-join-margins.md)
- [A buyer's left join on a text dimension was a "malformed plan"](outer-join-on-text-dimension.md)
- [N105: Concurrent loads of common values blocked each other halfway](overlapping-loads-deadlock.md)
- [Overlapping key rotations stopped the chain](overlapping-rotations-stop-chain.md)
- [N44: One load that exceeded the free disk space stopped the chain](oversized-load-stops-chain.md)
- [H30: an oversized view made honest nodes reject each other](oversized-view-rejected.md)
- [An overtaken feed advised another feed name](overtaken-feed-blames-input.md)
- [N31: A load that a repeated load overtook never ended](overtaken-load-hangs.md)
- [J6: rows that add nothing count toward the minimum group size](padded-groups.md)
- [A3: An untyped parameter took its type from WHERE](parameter-type-order.md)
- [A Python or Parquet feed refused its own input after `ALTER TABLE`](parquet-feed-refuses-replay.md)
- [H8: Nested position( hung the parser](parser-backtracking.md)
- [H7: One paused client blocks all statements of its key](paused-client-blocks-key.md)
- [A1: Beside a paused process, a client returns an answer that is 20 s old](paused-client-stale-answer.md)
- [A node that was paused while it copied `prover.key` blocked the start of others](paused-node-locks-prover-key.md)
- [K42: a killed process can pay for an unreturned answer](payment-is-not-atomic.md)
- [A histogram of perturbed values had exact, wrong counts](perturbed-group-keys.md)
- [Texts and counts that depend on a perturbed subquery were exact](perturbed-subquery-margins.md)
- [A7: one buyer's query made another's fail verification](piece-cache-collision.md)
- [An open pipe still checks a dropped column](pipe-checks-dropped-column.md)
- [A pipe with new dimension values hung until its timeout](pipe-deadlocks-on-dictionary.md)
- [D7: a pipeline reported unsaved rows as inserted](pipeline-completes-unsaved-inserts.md)
- [A failed executemany of UPDATEs lists the wrong rows as saved](pipeline-counts-affected-rows.md)
- [Pipelined `INSERT`s stored NULL in a column that was dropped and added](pipeline-keeps-old-columns.md)
- [H22: unfinished cursors outlived their transaction](portals-outlive-transactions.md)
- [A prepared statement skipped the time zone check after a change of type](prepared-statement-skips-zone-check.md)
- [Discards at price 0 used up the next priced day's free discards](price-0-uses-free-discards.md)
- [X6: a change of price reset the buyer's claims](price-change-resets-claims.md)
- [N22, K44: A price cut forfeited part of an advance](price-cut-forfeits-advance.md)
- [X18: A price increase leaves paid answers in the credit window](price-increase-leaks-window.md)
- [N5: Copying over `prover.key` ended running nodes](prover-key-copy-ends-nodes.md)
- [X24: After `credits close`, a running proxy times out on every query](proxy-after-credits-close.md)
- [The proxy misread parameters and ran stale statements](proxy-differs-on-the-wire.md)
- [The proxy ignored another schema or encoding in the connection options](proxy-ignores-connection-options.md)
- [J32: the proxy ignored the state of a transaction](proxy-ignores-transaction-state.md)
- [The proxy ignored an unknown setting](proxy-ignores-unknown-settings.md)
- [D21: the proxy saved U+FFFD for bytes that are not UTF-8](proxy-replaces-invalid-utf8.md)
- [Lead: `statement_timeout=1.5s` was fatal, and `pg_settings` lacked settings](proxy-settings-differ.md)
- [The proxy gave a withheld cell the margin 0](proxy-withheld-cell-has-zero-margin.md)
- [X25: a new `PUBLIC` grant left a key without any unlimited dimension](public-grant-blocks-own-grant.md)
- [`PURGE TABLE` deleted every dropped table of its name](purge-deletes-other-tables.md)
- [N38: Python paid for an answer that it could not convert](python-pays-for-unconvertible-answer.md)
- [The Python package raised errors of other libraries](python-raises-foreign-errors.md)
- [Python gives a withheld cell the margin 0](python-withheld-cell-has-zero-margin.md)
- [X14: Two spellings of a table's name paid twice](qualified-name-pays-twice.md)
- [N36, N72, N73: Rare wrong values](rare-differences-from-postgresql.md)
- [A11: Eight rarer differences from PostgreSQL](rare-postgresql-differences.md)
- [N27: Transient read errors on a quorum forked the chain](read-errors-fork-chain.md)
- [Offsets that had been read were reported as deleted](read-offsets-reported-as-deleted.md)
- [N15: A distant node made a writer's receipts fall a minute behind](receipts-fall-behind-chain.md)
- [A key and its redundant cast got other NULLs in grouping sets](redundant-cast-in-grouping-sets.md)
- [X11: The proxy charges for partial results that it refuses](refused-partial-result-paid.md)
- [A piece that every worker refused for memory was never split](refused-piece-is-not-split.md)
- [D9: A row that a write reports as not saved is saved later](refused-rows-saved-later.md)
- [A run that refused a replaced topic saved its other partitions](refused-topic-saves-rows.md)
- [A short `regexp_replace` takes the client past 2 GiB](regexp-replace-exhausts-client.md)
- [H1: concurrent registrations of dimension values stalled the chain](registrations-stall-chain.md)
- [A key's first write follows its `DELETE` if its fence was rejected](rejected-fence-removes-marker.md)
- [N64: The `GRANT` that a denial printed allowed only the statement's first plan](remedy-covers-first-plan.md)
- [After `RENAME COLUMN`, a loaded file with the new name was added again](rename-duplicates-load.md)
- [N111: a repeated narrowing reset the buyer's claims](repeated-narrowing-resets-claims.md)
- [N84: An untyped parameter that was used twice lost its time of day](repeated-parameter-truncated.md)
- [A result from a later attempt lost its notice of a chosen dimension](repeated-query-loses-notice.md)
- [A query that was repeated after a data error paid for both runs](repeated-query-pays-twice.md)
- [N91: An expression with a subquery did not match its own text](repeated-subquery-not-matched.md)
- [N18: each replaced coordinator gives every buyer another `query_budget`](replaced-coordinator-adds-budget.md)
- [N154: A query of a table that had just been replaced failed](replaced-table-fails-query.md)
- [A replaced topic was accepted](replaced-topic-accepted.md)
- [H5: A writer's own resends stop a stream on a slow uplink](resends-saturate-uplink.md)
- [N70: A paused load blocked writes of the same values](reservation-blocks-same-values.md)
- [J10: freed memory took nodes past their budget](resident-size-exceeds-budget.md)
- [A restarted `consume` saved the message that it had refused for its symbol](restarted-consume-mixes-symbols.md)
- [D4: A wiped validator panicked on its restored finalize vote](restored-finalize-vote.md)
- [N95: Restoring the directory of `prover.key` ended running nodes](restored-key-copy-ends-nodes.md)
- [X13: A restored `state_dir` pays a second time](restored-state-pays-twice.md)
- [Lead: Results had no byte limit](result-has-no-byte-limit.md)
- [A18: results had no precision or scale](results-lack-numeric-modifier.md)
- [A resumed `DELETE` removed rows that an `UPDATE` had taken out of its condition](resumed-delete-removes-updated-row.md)
- [D17: a resumed stream advised a smaller `--skip-rows`](resumed-stream-advises-smaller-skip.md)
- [A stream lane of a table with retention stopped at its first segment end](retention-stops-stream.md)
- [Retired validators with empty disks started a second chain](retired-validators-restart-genesis.md)
- [A reused answer failed `verify`](reused-answer-fails-verify.md)
- [Right answers of 0.1.0 failed verification](right-answers-of-format-1.md)
- [Lead: The error of `ROLLBACK` hid the original error](rollback-hides-error.md)
- [ROLLBACK failed after a statement that changed no row](rollback-without-write.md)
- [K21: a node logged "a rollup lacks a key or a sum"](rollup-lacks-key.md)
- [The default grant refused every scan of a table with six measures](row-keys-refuse-wide-tables.md)
- [D12: rows above a later, wider header were skipped](rows-above-header-are-skipped.md)
- [D12, N78: Rows that resemble comments, labels or headings were skipped](rows-resemble-titles.md)
- [A run's index held NULL for an added column](run-index-null-after-add-column.md)
- [A running client never read published seeds](running-client-ignores-seeds.md)
- [Saved answers with a failing row failed `verify`](saved-failing-rows.md)
- [Saved joins with a perturbed subquery failed `verify`](saved-joins-with-perturbed-subqueries.md)
- [Unnumbered: An answer saved with the window scope shown verified to other rows](saved-window-scope.md)
- [D13: `sql` dropped the end of a long script](script-with-byte-order-mark-is-truncated.md)
- [N147: A second latency spike stalled the chain for 14 to 28 s](second-latency-spike.md)
- [J49: separators ignored `min_contributors` and minimums above 256](separators-ignore-suppression.md)
- [J34: `load --create` made serial dates an integer measure](serial-dates-become-measure.md)
- [X16: Two machines with one key lock it out by their free discards](shared-key-discards.md)
- [X17: Machines with one key empty an escrow that none refills](shared-key-escrow.md)
- [J25: two machines with one key underpaid a coordinator that lost a voucher](shared-key-underpays.md)
- [An honest sequencer that led several lanes was replaced in an overload](shared-sequencer-is-replaced.md)
- [A large write timed out if its share of the uplink was under 2 Mbit/s](shared-uplink-saves-no-batch.md)
- [N10: the shell dropped lines that arrived together](shell-drops-lines.md)
- [Lead: The shell dropped tabs](shell-drops-tabs.md)
- [The shell lost a Ctrl-C, and ran the next statement](shell-loses-interrupt.md)
- [The shell wrote prompts to a redirected output, and a damaged history stopped it](shell-output-and-history.md)
- [N142: The shell ran a line that the terminal had truncated](shell-runs-truncated-line.md)
- [D20, N78: An unquoted delimiter in every row still shifted fields](shift-check-has-exemptions.md)
- [A sibling directory changes a load's identity](sibling-directory-repeats-load.md)
- [N131: the default grant withheld every sum of a table whose debit or credit measure is named `sign`](sign-column-withholds-large-groups.md)
- [Unnumbered: x>-18 was refused](signed-operand.md)
- [One silent broker of three ended the consumer](silent-broker-ends-consumer.md)
- [With `f` = 2, two unreachable holders blocked a `DELETE`](silent-holders-block-delete.md)
- [Regression of H5: A silent sequencer delayed a large batch for longer](silent-sequencer-delays-resend.md)
- [N76: one silent holder stalled a long query or an audit until its timeout](silent-worker-stalls-job.md)
- [The field of a dropped or renamed column went to one with a similar name](similar-name-takes-field.md)
- [N40: With round trips of 260 ms, a partition or restart halted the chain](simultaneous-dials.md)
- [N63: One failed read of a snapshot let an older one replace it](single-snapshot-read-error.md)
- [A feed below a skipped key refuses a pipe after a column is replaced](skipped-key-stops-feed.md)
- [`consume --upsert` kept an older row after a skipped message](skipped-message-keeps-older-row.md)
- [N79, N80: Skipping a stream's invalid row lost a row or saved a total](skipped-rows-change-stream.md)
- [X9: A client that is short of CPU pays for answers that it never returns](slow-client-overpays.md)
- [N100: One coordinator with a slow uplink made a query fail at every attempt](slow-coordinator-starves-query.md)
- [N101: Over a slow link, each statement after the 16th was paid twice](slow-delivery-is-paid-twice.md)
- [N4, N7: No client connected while the first name server was silent](slow-name-resolution.md)
- [N20: A slow or censoring sequencer kept its lane](slow-sequencer-keeps-lane.md)
- [N102: A statement that took over 10 s on the client never finished if it named a view](slow-view-query-never-finishes.md)
- [X22: A small balance is denied a statement that it covers, and then every query](small-balance-lockout.md)
- [D5: A node never caught up once the state exceeded 12.75% of its peers' memory budget](snapshot-over-message-budget.md)
- [A top-N under noise omitted withheld groups without a flag](sorted-limit-under-noise.md)
- [A `parameters` table in the spec changed `run_length`](spec-changes-run-length.md)
- [One query overflowed the stack of every coordinator](split-pieces-overflow-stack.md)
- [Cached answers failed verification after a table's first DELETE](stale-answer-after-delete.md)
- [A16: A denial or "does not exist" from one stale node](stale-denial.md)
- [A MAX was refused for 17592186044415 MiB after a table's first DELETE](stale-history-after-delete.md)
- [N157: An answer that went stale during its payment was paid for twice](stalled-payment-is-repeated.md)
- [N86: One node with a hung disk made loads time out](stalled-replica-blocks-loads.md)
- [J13: A caller that stopped sending held its request's memory for 60 s](stalled-upload-holds-memory.md)
- [A starting node ignores SIGTERM for up to 30 s](starting-node-ignores-sigterm.md)
- [After os.chdir, a connection forgot its state](state-follows-working-directory.md)
- [N136: At the limit on the chain's state, an owner could not narrow a grant](state-limit-refuses-narrowing.md)
- [At the limit on the chain's state, an owner could not restrict one key under a `PUBLIC` grant](state-limit-refuses-override-grant.md)
- [N96: The limit on the chain's state refused what the manual promises](state-limit-refuses-valid-use.md)
- [N135: A load just above the limit on the chain's state left its values behind](state-limit-stops-load-halfway.md)
- [D14: the proxy dropped the statement after a missing semicolon](statement-after-begin-is-dropped.md)
- [D6: `status` reports a node as repaired while its files are corrupt](status-hides-corrupt-files.md)
- [`status` showed a node as repaired while it lacked a noise secret](status-omits-noise-secret.md)
- [`status` showed limits of about 2^62 bytes on a new network](status-shows-unknown-limits.md)
- [H3: A validator whose clock was stepped and corrected did not vote](stepped-clock.md)
- [A run that ends with SIGINT or an invalid message does not save its marks](stopped-consumer-loses-marks.md)
- [Lead: a stream could not be resumed past an invalid row](stream-cannot-skip-invalid-row.md)
- [A paid answer freed the stream slot of another plan](stream-slot-freed-by-other-plan.md)
- [One streamed piece of 487 KB took the client to 4.4 GiB](streamed-day-ranges-exhaust-client.md)
- [One streamed piece hung the client or exhausted its memory](streamed-layout-exhausts-client.md)
- [N74, N75: Two kinds of subquery raise needless errors](subqueries-raise-needless-errors.md)
- [Sums of `x / 3.0` that PostgreSQL separates were equal](sum-of-quotients.md)
- [N81: Superset's time grains of several minutes or seconds were refused under every aggregate grant](superset-grains-refused.md)
- [H33: a short outage left a surplus copy for good](surplus-copies-after-outage.md)
- [N62: Two owners' tables of one name could not be joined without aliases](tables-of-one-name-are-refused.md)
- [N16: A restarted node on a slow link never caught up](tail-copy-saturates-link.md)
- [The key of a namespace can block `UNDROP` of a table that it has transferred](taken-name-blocks-undrop.md)
- [N6: A node exited if it could not delete a temporary file](temporary-file-ends-node.md)
- [A test killed the buyer before its last voucher had left](test-kills-buyer-before-last-voucher.md)
- [H27: `text IN ('a', 'b')` was refused once a table had a full segment](text-list-refused.md)
- [N144: A `real` parameter in text format gained digits](text-real-gains-digits.md)
- [`measure_thresholds` allows a binary search for a measure under noise](thresholds-disclose-measure.md)
- [J36: A tzdata update broke saved answers in the changed zones](time-zone-rules.md)
- [A timed-out DELETE or UPDATE undoes a later confirmed upsert](timed-out-delete-undoes-upsert.md)
- [An upsert that timed out overwrote a later confirmed one](timed-out-upsert-overwrites-later-one.md)
- [N97: After a latency spike, one faulty leader caused gaps of 8 to 16 s](timeouts-outlast-spike.md)
- [N85: `to_char` of a `timestamp` was refused on a connection with a local time zone](to-char-refused-in-local-zone.md)
- [A topic that was recreated under a running consumer lost its first messages](topic-recreated-under-consumer.md)
- [X20: The default grant denies a total over filtered groups](total-of-filtered-groups-denied.md)
- [With `f = 2`, two clusters in `wrong-result` mode blocked the audit of a right automatic view](two-liars-block-audit.md)
- [N143: Two inputs that release 0.2 had read correctly were refused](unambiguous-inputs-refused.md)
- [N13, N14: Coordinators that never answered made queries time out](unanswered-attempts-block-call.md)
- [Leads: an answer could name another source plan, or circuit version 1](unchecked-answer-fields.md)
- [J31: Unconfirmed rows can be saved after a query has missed them](unconfirmed-rows-saved-after-query.md)
- [D1: Legal grants made every node write a snapshot that it could not read](undecodable-snapshot.md)
- [`UNDROP` admitted a batch whose fence had been rejected](undrop-admits-fenced-batch.md)
- [J10: unfetched answers were outside the memory pool](unfetched-answers-outside-pool.md)
- [D2: After 1,024 notarized blocks without a finalization the chain halted for good](unfinalized-blocks.md)
- [An owner's ungrouped sums can be refused for memory](ungrouped-sums-exceed-memory.md)
- [A count over UNION ALL returns withheld groups as exact rows](union-count-returns-withheld-groups.md)
- [N2: A writer that could not reach the sequencer saved under one batch a second](unreachable-sequencer-throttles-writer.md)
- [A4: A top-N over withheld groups was not flagged](unreached-limit-not-partial.md)
- [H16: One unreadable file in `chain/` ended the node at every start](unreadable-chain-file.md)
- [A validator deleted or ignored its epoch file after any read error](unreadable-epoch-file-is-deleted.md)
- [One unreadable noise file prevented a node's start](unreadable-noise-file-stops-node.md)
- [A coordinator deleted a voucher file after any read error](unreadable-voucher-file-is-deleted.md)
- [J16, J53 and J17: checks that no test needed](untested-verifier-checks.md)
- [`--until-end` did not exit while a producer was writing](until-end-follows-producer.md)
- [`UPDATE` stored values that PostgreSQL refuses](update-casts-explicitly.md)
- [An `UPDATE` of all of a writer's rows erased its consent](update-erases-consent.md)
- [After a longer retention, `UPDATE` refused a day with a false reason](update-misnames-retention.md)
- [An `UPDATE` that raced with expiry duplicated a primary key](update-races-with-expiry.md)
- [An `UPDATE` of four rows exceeded 12 MiB](update-sends-other-rows-texts.md)
- [`UPDATE` types a parameter by `SET` before `WHERE`](update-types-parameter-by-set.md)
- [An upgrade waited for a node that had been removed](upgrade-ignores-removed-nodes.md)
- [N28: `append` added a frame again that release 0.2 had saved](upgrade-repeats-append.md)
- [D25: a file that release 0.1 loaded was added again](upgrade-repeats-load.md)
- [`consume --upsert` can keep the older row of a key that changes its partition](upsert-across-partitions.md)
- [`DO UPDATE` into an expired day gave no notice](upsert-expires-row-without-notice.md)
- [A writer's upsert stream starves its larger upserts](upsert-stream-starves-upsert.md)
- [`load --upsert` without `UPDATE` saved part of a file](upsert-without-grant-saves-prefix.md)
- [A stream of upserts starved a `DELETE`](upserts-starve-delete.md)
- [N52: The fixes of D12 and D20 refused valid files](valid-files-refused.md)
- [A9: stddev(x / c) was wrong from the first digit](variance-of-quotient.md)
- [N49: `verifier.json` had no checksum](verifier-key-file-checksum.md)
- [N110: `verify` printed other rows than a query with a rounded time bound had returned](verify-changes-window-scope.md)
- [N90: A coordinator on slow links never copied an index](view-copy-times-out.md)
- [H9: deriving one view took its holders past twice their budget](view-derivation-memory.md)
- [A view with positional aliases swaps two counts after `DROP COLUMN`](view-has-two-readings.md)
- [A view is created on a concurrently dropped column](view-of-dropped-column.md)
- [After `ALTER TABLE`, a materialized view summed other columns or could not be read](view-rebinds-after-alter.md)
- [A6: A view that was read by name ran other SQL than its definition](view-text-changed.md)
- [H4: A validator whose clock was 3 s ahead was reported as voting](voting-status.md)
- [J2: the default grant gave whole rows of a new, slowly written table](whole-rows-of-slow-tables.md)
- [N99: An idle network with a wide table sent megabytes a second](wide-audits-fetch-objects.md)
- [H13: Completing a wide block exceeded the memory budget](wide-block-exceeds-budget.md)
- [H15: On a slow processor, a wide table never completed a block](wide-block-rotates-sequencer.md)
- [Wide inserts take a node past its memory budget](wide-inserts-exceed-budget.md)
- [N152: A buyer cannot get the variance of a `DECIMAL` of over 30 digits](wide-variance-is-refused.md)
- [After key rotations, a wiped validator cannot rejoin a stopped chain](wiped-validator-cannot-rejoin-stopped-chain.md)
- [A2: Two references to one WITH query saw different rows](with-query-evaluated-twice.md)
- [A repeated keyed load did not report a row that left with a withdrawn load](withdrawn-load-drops-shared-row.md)
- [J35: Withheld cells looked like NULL in JSON and CSV](withheld-cells-in-json.md)
- [A damaged block that its holder cannot replace is not repaired elsewhere](withheld-object-is-not-repaired.md)
- [One cluster blocked every audit of a right automatic view](withheld-proof-blocks-audit.md)
- [J19: A holder that withheld its copies cancelled their repair](withholder-cancels-repair.md)
- [A writer that started in format 4 sent no fence in format 5](writer-across-upgrade-sends-no-fence.md)
- [A buyer that writes can test guesses of a row](written-rows-match-row-keys.md)
