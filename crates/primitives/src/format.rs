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
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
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
    4 => {
        // The ledger and the nodes' messages.

        /// Views can be merged over runs of segments.
        has_generations,
        /// Indexes can have measures as keys and `INCLUDE` columns, and tables get such by default.
        has_measure_indexes,
        /// The operation that creates a table can set its replication.
        has_initial_replication,
        /// Validators send their votes through relays.
        has_vote_relays,
        /// A transaction can name its order among the signer's statements, and fails after a later one.
        has_statement_order,

        // Plans, circuits and answers.

        /// No plan approximates PostgreSQL's rounding of an interval, or of a quotient in a variance.
        has_exact_rounding,
        /// A plan can aggregate its groups again, without revealing them.
        has_hidden_inner_groups,
        /// The earliest and latest time are proved from the units that can hold them.
        has_time_extremes,
        /// The final step can merge reductions of ranges of groups.
        has_reductions,
        /// Time bounds at the edge of a day use the sums that views store for those edges.
        has_day_edges,
    }
}
