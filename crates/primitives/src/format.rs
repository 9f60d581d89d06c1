//! What each format version contains. No other code compares version numbers.

/// The newest format that this release reads and executes. A network starts in the format of its
/// genesis file, and each header names the format of its block.
pub const FORMAT_VERSION: u16 = 4;

macro_rules! define_format_rules {
    ($($first_version:literal => { $($(#[$documentation:meta])* $flag:ident,)* })*) => {
        /// The rules of one format version. Each flag holds in the format that lists it and in all
        /// later ones.
        ///
        /// Blocks follow the format of their header. Plans, circuits and answers follow that of
        /// the table's head, so that a saved answer is verified as it was proved.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
        #[non_exhaustive]
        pub struct FormatRules {
            $($($(#[$documentation])* pub $flag: bool,)*)*
        }

        impl FormatRules {
            pub const LATEST: Self = Self::new(FORMAT_VERSION);

            pub const fn new(format_version: u16) -> Self {
                Self {
                    $($($flag: format_version >= $first_version,)*)*
                }
            }
        }
    };
}

define_format_rules! {
    2 => {
        /// Circuits have version 2: they can defer functions, truncate arguments and name widths.
        has_scan_strategies,
        /// Views have search trees, and the facts of each unit or part specialize its scan.
        has_search_trees,
    }
    3 => {
        /// Circuits have version 3: a table with fixed classes can have a limit on its groups.
        has_public_group_limits,
        /// A piece can prove limits on its dictionary codes.
        has_code_limits,
        /// A sample has a rounded size, and delivers no more rows than were requested.
        has_rounded_samples,
        /// Separators are shown only if the grant would show the rows that share them.
        has_separator_suppression,
        /// The audit of an index can have several proofs.
        has_divided_audits,
    }
    4 => {
        // The ledger and the nodes' messages.

        /// Views can be merged over runs of segments.
        has_generations,
        /// Indexes can have measures as keys and `INCLUDE` columns, and tables get such by default.
        has_measure_indexes,
        /// The operation that creates a table can set its replication.
        has_initial_replication,
        /// The holders of a run are not consecutive clusters. It follows the genesis file's format.
        has_spread_holders,
        /// Validators send their votes through relays.
        has_vote_relays,
        /// Requests and jobs carry a query's weight, and load reports describe the node's machine.
        has_scheduling_hints,
        /// A transaction can name its order among the signer's statements, and fails after a later one.
        has_statement_order,

        // Plans, circuits and answers.

        /// A plan can aggregate its groups again, without revealing them.
        has_hidden_inner_groups,
        /// The earliest and latest time are proved from the units that can hold them.
        has_time_extremes,
        /// The final step can merge reductions of ranges of groups.
        has_reductions,
        /// Time bounds at the edge of a day use the sums that views store for those edges.
        has_day_edges,
        /// Circuits have version 4: an equality needs no inverse, and short filters are committed.
        has_zero_tests,
    }
}
