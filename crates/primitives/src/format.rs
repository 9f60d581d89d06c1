//! What each format version contains. No other code compares version numbers.

/// The newest format that this release reads and executes. A network starts in the format of its
/// genesis file, and each header names the format of its block.
pub const FORMAT_VERSION: u16 = 6;
/// Nodes and clients serve users only in this format and later ones. A node executes the blocks of
/// earlier formats, and votes for the migration.
pub const FIRST_SERVED_FORMAT: u16 = 6;

macro_rules! define_rules {
    (
        $(#[$documentation:meta])* $name:ident,
        $($first_version:literal => { $($(#[$flag_documentation:meta])* $flag:ident,)* })*
    ) => {
        $(#[$documentation])*
        ///
        /// Each flag holds in the format that lists it and in all later ones.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
        #[non_exhaustive]
        pub struct $name {
            pub format_version: u16,
            $($($(#[$flag_documentation])* pub $flag: bool,)*)*
        }

        impl $name {
            pub const LATEST: Self = Self::new(FORMAT_VERSION);

            pub const fn new(format_version: u16) -> Self {
                Self {
                    format_version,
                    $($($flag: format_version >= $first_version,)*)*
                }
            }

            /// Returns the first format in which `get_flag` holds.
            pub fn find_first_version(get_flag: impl Fn(Self) -> bool) -> u16 {
                let version = (1..FORMAT_VERSION).find(|version| get_flag(Self::new(*version)));
                version.unwrap_or(FORMAT_VERSION)
            }
        }
    };
}

macro_rules! define_formats {
    ($($version:literal => { ledger { $($ledger:tt)* } answers { $($answers:tt)* } })*) => {
        define_rules! {
            /// The rules of plans, circuits and answers. They follow the format of the table's head,
            /// so that a saved answer is verified as it was proved.
            AnswerRules, $($version => { $($answers)* })*
        }
        define_rules! {
            /// The rules by which a block executes, which follow the format of its header. They
            /// include the [`AnswerRules`] of the heads that it writes.
            ///
            /// Only the ledger and consensus see a block before [`FIRST_SERVED_FORMAT`].
            LedgerRules, $($version => { $($ledger)* $($answers)* })*
        }
    };
}

impl From<LedgerRules> for AnswerRules {
    fn from(rules: LedgerRules) -> Self {
        Self::new(rules.format_version)
    }
}

define_formats! {
    2 => {
        ledger {
            /// Nodes report their newest format, and table heads name theirs.
            has_version_reports,
            /// A load reserves its lanes, and streamed segments are placed in numbered runs.
            has_lane_reservations,
            /// Tables have default indexes.
            has_default_indexes,
            /// Coordinators copy a table's newest segments.
            has_read_replicas,
            /// A segment inherits the views of its blocks.
            has_inherited_views,
            /// The state root omits the texts of rejections.
            has_unsigned_rejection_texts,
        }
        answers {
            /// A `LIMIT` without an order is proved over a sample of the units.
            has_row_samples,
            /// A query that can have no rows has no plan.
            omits_empty_plans,
            /// A plan has no numeric cast that can overflow.
            has_checked_casts,
            /// A plan has no interval or scaled number whose printed form it would change.
            has_lossless_keys,
            /// A plan can use packed join keys, epoch buckets and the bounds of any date column.
            has_derived_expressions,
            /// Circuits have version 2: they can defer functions, truncate arguments and name widths.
            has_scan_strategies,
            /// Views have search trees, and the facts of each unit or part specialize its scan.
            has_search_trees,
        }
    }
    3 => {
        ledger {
            /// Nodes send heartbeats, and the ledger replaces inactive ones.
            has_heartbeats,
            /// A holder that was reported lost is replaced even if it returns, by any node.
            has_complete_repair,
            /// The work of a block and the values of a transaction are limited.
            has_work_limits,
            /// The state and each table's metadata are limited by their estimated memory.
            has_memory_limits,
            /// Empty transactions are read barriers, and have their own limit.
            has_read_barriers,
            /// A key's own claim holds even if the allowance of PUBLIC cannot be extended to it.
            has_independent_claims,
            /// The state lists each namespace's dropped tables.
            has_dropped_table_lists,
            /// Table heads have an `isolated_row_count`.
            has_isolated_row_counts,
        }
        answers {
            /// Parameters, `IN` lists, casts and namespaces are bound as in PostgreSQL.
            has_postgres_binding,
            /// Interval aggregates and group keys keep the fields and rounding of PostgreSQL.
            has_exact_intervals,
            /// A sum of quotients rounds that of each row.
            has_row_quotients,
            /// Plans can have shifted time buckets, zoned bounds and calendars of many years.
            has_extended_time_buckets,
            /// Only the rows and groups that PostgreSQL evaluates raise an error.
            has_exact_errors,
            /// Circuits have version 3: a table with fixed classes can have a limit on its groups.
            has_public_group_limits,
            /// A piece can prove limits on its dictionary codes.
            has_code_limits,
            /// A sample has a rounded size, and delivers no more rows than were requested.
            has_rounded_samples,
            /// Separators are shown only if the grant would show the rows that share them.
            has_separator_suppression,
        }
    }
    4 => {
        ledger {
            /// Runs grow with their table, and an index that is not merged has one generation for each.
            has_run_indexes,
            /// Coordinators copy the newest rows of all stream lanes alike.
            has_all_stream_copies,
            /// The candidates of a stream can attest the views of its segments after those have migrated.
            has_signing_candidates,
            /// The holders of a run are not consecutive clusters.
            has_spread_holders,
            /// The state has the clusters, their nodes and `f`.
            has_stored_membership,
            /// The state has the nodes that were chosen for new segments, lanes and tables.
            has_stored_placement,
            /// Operators change the membership and the parameters, and consensus has epochs.
            has_membership_changes,
            /// Validators send their votes through relays.
            has_vote_relays,
            /// A table's rows can expire.
            has_retention,
            /// A fingerprint replaces the reservation and the sessions of a finished load.
            has_finished_loads,
            /// A batch can save the position of its feed.
            has_feeds,
        }
        answers {
            /// Views can be merged over runs of segments.
            has_generations,
            /// Indexes can have measures as keys and `INCLUDE` columns, and tables get such by default.
            has_measure_indexes,
            /// A manifest's columns meet in a binary tree, so a proof omits those that it does not open.
            has_column_trees,
            /// With the consent of its owner, a table's coordinators choose materialized views.
            has_automatic_views,
            /// No plan approximates PostgreSQL's rounding of an interval, or of a quotient in a variance.
            has_exact_rounding,
            /// A plan can aggregate its groups again, without revealing them.
            has_hidden_inner_groups,
            /// A plan can join two tables or select one row for each key, and grants have `join_columns`.
            has_joins,
            /// The earliest and latest time are proved from the units that can hold them.
            has_time_extremes,
            /// The final step can merge reductions of ranges of groups.
            has_reductions,
            /// Time bounds at the edge of a day use the sums that views store for those edges.
            has_day_edges,
            /// Circuits have version 4: an equality needs no inverse, short filters are committed, dense
            /// extremes are merged cell by cell, and more witnesses are blocks.
            has_zero_tests,
            /// Tables can have a noise key, plans can be perturbed, and new aggregate grants are.
            has_noise,
            /// The histogram of a percentile can have intervals in place of the values far from its ranks.
            has_interval_histograms,
        }
    }
    5 => {
        ledger {
            /// The expiry of a day ends the epoch of each retraction lane, so no saved chunk retracts an
            /// expired row.
            has_expiry_epochs,
            /// A longer retention of a table with a primary key starts a cohort, and one lane retracts the rows
            /// of all its cohorts.
            has_keyed_cohorts,
            /// A `drop_delay` never shortens the default period for which a dropped table is kept.
            has_minimum_recovery_period,
            /// A consent to a shorter retention outlasts updates, and ends with a longer retention or a new key.
            has_persistent_consent,
            /// An operator cannot replace its validator's key while too many others have yet to restart with theirs.
            has_serial_rotations,
            /// A member retires only after attestations of every table's noise secret, not only of those that
            /// it coordinates.
            has_complete_noise_handovers,
            /// A writer can void all of its unsaved batches in a table.
            has_write_fences,
            /// The state has the cohorts in which a load saved its rows, and the progress of a keyed load.
            has_load_origins,
            /// A holder from which a run moves is released even if it stays a replica, and a node that once lost
            /// the run can take it if no other can.
            has_complete_moves,
            /// Coordinators copy no open segment of a table whose `max_read_replicas` and `replicated_segments`
            /// are 0.
            has_optional_tail_copies,
            /// The tables whose rows must leave answers precede those that only have expired units left.
            has_expiry_priority,
            /// A new reservation of dictionary capacity must fit the state's memory together with all others.
            has_reserved_memory,
            /// Above their share of the memory, the records of a deleted table are removed once its escrows are empty.
            has_record_pruning,
            /// At the limit on tables, a key can still get its own terms in place of a `PUBLIC` grant's.
            has_override_grant_margin,
        }
        answers {
            /// The noise of a perturbed plan is seeded by a sum of keys that are hashes of its rows.
            has_row_keys,
            /// A subquery that is joined on a hidden key can have the MIN and MAX of a table with retractions.
            has_joined_extremes,
            /// All references to a `WITH` query select the same of its tied rows.
            has_shared_ties,
            /// Expressions match the keys of grouping sets by their spelling, as in PostgreSQL.
            has_spelled_grouping_keys,
            /// A buyer's covariance raises no error for a row whose `FILTER` is NULL.
            has_null_filter_guards,
        }
    }
    6 => {
        ledger {
            /// Once `n - f` validators support this format, each block of an earlier one may start the next.
            has_unscheduled_start,
            /// Holders can replace segments by others whose rows keep their ids.
            has_rewrites,
            /// A rewrite can change a table's stored columns: it adds perturbed ones, or widens a type.
            has_column_rewrites,
            /// The state has a record of each load, which decides whether a file is new.
            has_load_records,
            /// A batch names its schema version and its deadline.
            has_batch_preconditions,
            /// A table has automatic views unless its owner turns them off.
            has_default_automatic_views,
            /// A rebalancing limits the pending moves of each receiver, instead of those of the network.
            has_parallel_moves,
        }
        answers {
            /// A table can store a perturbed value beside each measure, which grants with noise read.
            has_row_noise,
            /// Each filtered aggregate of a plan can be read from its own view.
            has_filter_parts,
            /// A row of a view can store both the minimum and the maximum of a column.
            has_both_extremes,
            /// The extremes and histograms of a scan read only the counts that an audit proves in each row
            /// of a view.
            has_related_audit_counts,
            /// Constant grouping keys, epoch buckets and sums of quotients have PostgreSQL's value, or
            /// are refused.
            has_exact_keys_and_quotients,
        }
    }
}
