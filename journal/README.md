# Journal

Each file records one decision: the problem, the options with their measurements, and what failed. Figures describe the commit at which they were measured. [Bugs](bugs/README.md) have their own index, and [known bugs](known-bugs.md) lists what is open.

## Decisions and measurements

- [Scans for ad hoc queries](ad-hoc-scans.md)
- [The points and batches of a wide answer](answer-points.md)
- [Automatic views](automatic-views.md)
- [Cuboids for partitions](cuboids.md)
- [The choice of cuboids](cuboid-selection.md)
- [Review of cuboids and their choice](cuboids-review.md)
- [Background costs with many nodes and many segments](background-costs.md)
- [The baseline](baseline.md)
- [The benchmark's oracle and driver](benchmark.md)
- [Measurements of earlier releases](earlier-measurements.md)
- [The constants of ingest's timeouts and pacing](ingest-timeouts.md)
- [Circuit version 4, and its review](circuit-version-4.md)
- [From plans to circuits](circuits.md)
- [The client's CPU time for a query](client-cpu.md)
- [Changing columns without reloading](column-changes.md)
- [The commitment scheme](commitment-scheme.md)
- [Compact trees: proofs that cannot be divided](compact-trees.md)
- [Consensus and the node's transport](consensus.md)
- [What the fixes of 0.3.0 cost](cost-of-fixes.md)
- [The credit window](credit-window.md)
- [Grouping rows for hundreds of cuboids](cuboid-derivation.md)
- [Day bounds on every date](day-bounds.md)
- [The order of one key's answers](delivery-order.md)
- [Deriving the views of a large load](derivation-roofline.md)
- [Differencing](differencing.md)
- [Cheaper distinct counts of texts](distinct-counts.md)
- [The recovered engine against release 0.3.0](engine-recovery-benchmarks.md)
- [Recovering 8de29e5](engine-recovery.md)
- [Fault testing of format 4](fault-testing-format-4.md)
- [Fault testing of format 5](fault-testing-format-5.md)
- [Fault testing of membership changes and mutations](fault-testing-membership-and-mutations.md)
- [Fault testing of streamed answers, runs, noise and the lifecycle](fault-testing-streams-and-lifecycle.md)
- [Fault testing](fault-testing.md)
- [Exactly-once feeds](feeds.md)
- [Credits for stream lanes, and the replacement of sequencers](flow-control.md)
- [Review of flow control](flow-control-review.md)
- [Binding an input's fields to columns](field-binding.md)
- [Files that were misread without an error](file-formats.md)
- [Queries that read several views](filter-parts.md)
- [Review of parts, both extremes and the audit's counts](filter-parts-review.md)
- [The fixed cost of a query](fixed-costs.md)
- [Format 2: evolving types, migration and upgrades](format-2.md)
- [Format 3: what it contains](format-3.md)
- [Format 4](format-4.md)
- [Format 5](format-5.md)
- [Format 6: one served format](format-6.md)
- [Review of generations and time extremes for format 4](generations-review.md)
- [Merged generations](generations.md)
- [Answering buyers' SQL under an aggregate grant](grant-coverage.md)
- [Ingest: content-addressed units, one recovery path, and congestion control](ingest.md)
- [Joins on hidden keys](joins.md)
- [One piece for each cluster](joint-pieces.md)
- [Known bugs: what became of the suspected ones](known-bugs.md)
- [Ledger: authenticated state, manifest and placement](ledger.md)
- [What the code assumes of its libraries](library-assumptions.md)
- [Review of retention, column changes and the write path](lifecycle-review.md)
- [A manifest that follows what the query reads](manifest.md)
- [Scans with many groups](many-groups.md)
- [Indexes on measures](measure-indexes.md)
- [Scheduling by measured speed](measured-speed.md)
- [Changing the members of a running network](membership-changes.md)
- [Membership and placement in the signed state](membership-state.md)
- [One memory pool](memory-pool.md)
- [Merging the extremes of many pieces](merged-extremes.md)
- [The memory that a message can take](message-memory.md)
- [Multi-scalar multiplication](msm.md)
- [DELETE and UPDATE](mutations.md)
- [No guess drops or changes a row](no-guessed-rows.md)
- [Answer noise and row noise on the same traffic](noise-comparison.md)
- [Review of the proved noise](noise-review.md)
- [Proved noise](noise.md)
- [Queries under row noise](row-noise-queries.md)
- [The states of a payment](payment-states.md)
- [Speeds and overloads on pinned cores](pinned-networks.md)
- [Answering PostgreSQL's catalog queries](postgres-catalogs.md)
- [Finding SQL that differs from PostgreSQL without an error](postgres-conformance.md)
- [The proof system](proof-system.md)
- [The tree of proofs](proof-tree.md)
- [Prover kernels](prover-kernels.md)
- [The query path](query-path.md)
- [Where a real run's CPU time goes](query-profile.md)
- [Read replicas, and the second engine at setup H](read-replicas.md)
- [The work that CI refused after 0940dcd](refused-work.md)
- [Release 0.2.0 at setup H](release-0.2.0-benchmarks.md)
- [Reserving the lanes of a load](reservations.md)
- [Loading files without duplicates](resumable-loads.md)
- [Loads are records in the ledger](load-records.md)
- [Review of load records](load-records-review.md)
- [Retention and finished loads](retention.md)
- [Rewrites](rewrites.md)
- [Review of compaction, and of the client's checks of forks](rewrites-review.md)
- [Indexes and materialized views](rollups.md)
- [Root hints](root-hints.md)
- [The round trips of a query](round-trips.md)
- [Row keys as the seed of the noise](row-keys.md)
- [Review of row noise](row-noise-review.md)
- [Row noise: what writers store](row-noise.md)
- [Row noise for existing tables](noise-migration.md)
- [Review of row noise for existing tables](noise-migration-review.md)
- [Wider types, new names and CHECK lists](wider-types.md)
- [Review of wider types and new names](wider-types-review.md)
- [Indexes over runs, and merges on all nodes](run-indexes.md)
- [Releases 0.1.0 and 0.2.0 on 60 machines](scaling-of-early-releases.md), with a [figure](figures/scan-latency.svg) and its [data](figures/scan-latency.csv)
- [Scaling to 60 machines](scaling.md)
- [The cost of a scanned row](scan-cost.md)
- [Strategies for the scans of other workloads](scan-strategies.md)
- [One scheduler](scheduler.md)
- [The slowest 1% on 300 nodes](short-pieces.md)
- [Security review](security-review.md)
- [Separators, indexes on several columns, and default indexes](separators.md)
- [Setup A: sixty machines with AVX2](setup-a.md)
- [Setup H with streamed answers and indexes over runs](setup-h.md)
- [Setup L: 2 billion rows on 1,200 cores](setup-l.md)
- [Setup K with cuboids](setup-k.md)
- [Where the time goes at 2 billion rows](time-profile.md)
- [Setup M: sixty machines with 500 million rows](setup-m.md)
- [The simulation that crosses the features](simulation.md)
- [Source marks](source-marks.md)
- [The SQL planner](sql-planner.md)
- [Storage and repair with many segments](storage-growth.md)
- [Streams beyond the capacity of one lane](stream-overload.md)
- [Streamed answers](streamed-answers.md)
- [Review of streams, runs, rewrites and automatic views](streams-and-runs-review.md)
- [Recovery of dropped tables, and their transfer](table-recovery-and-transfer.md)
- [The test cycle](test-cycle.md)
- [Percentiles in two passes](two-pass-percentiles.md)
- [Typed errors across RPC](typed-errors.md)
- [Unfinished changes](unfinished-changes.md)
- [Upserts](upserts.md)
- [The verifier's boundary](verifier-boundary.md)
- [The audit of views](view-audit.md)
- [The cost of deriving views](view-derivation.md)
- [Windows over views without dates, and setup R](views-without-dates.md)
- [Relaying votes](vote-relays.md)
- [SQL over withheld groups and values](withheld-data.md)
- [The slowest writes of a stream](write-latency.md)
- [Telling a failed sequencer from a busy one](write-recovery.md)
- [A check of the fixes for wrong values, lost rows and wrong charges](wrong-value-review.md)
- [Write fences](write-fences.md)
- [Batches name their schema version and their deadline](batch-preconditions.md)
- [Review of batch preconditions](batch-preconditions-review.md)
- [Checkpoints and restoration](checkpoints.md)
- [Review of checkpoints and restoration](checkpoints-review.md)
- [The typical published query](typical-query.md)
- [Review of the changes for faster queries](query-latency-review.md)
- [The main job at setup H, with the default grants](row-noise-baseline.md)
- [A client reported one conflict, and then accepted a fork](bugs/client-accepts-fork.md)
- [`verify --profile` accepted another key's table of the same name](bugs/verify-accepts-other-owners-table.md)
