//! The limits that a growing table or network can reach, with their use and their remedies.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::entry::{DictionaryUsages, ReservationCounts};
use crate::{
    MAX_DICTIONARY_VALUES, Parameters, Rejection, StateReader, TableId, rejection::check_limit,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum QuotaKind {
    Rows,
    MetadataBytes,
    DictionaryValues,
    WriterDictionaryValues,
    Sessions,
    Reservations,
    TableMemoryBytes,
    PaymentMemoryBytes,
    PublicActivityBytes,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub kind: QuotaKind,
    /// The table, and the column or writer, that it applies to.
    pub subject: String,
    pub used: u64,
    pub limit: u64,
}

impl QuotaKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Rows => "rows",
            Self::MetadataBytes => "metadata_bytes",
            Self::DictionaryValues => "dictionary_values",
            Self::WriterDictionaryValues => "writer_dictionary_values",
            Self::Sessions => "sessions",
            Self::Reservations => "reservations",
            Self::TableMemoryBytes => "table_memory_bytes",
            Self::PaymentMemoryBytes => "payment_memory_bytes",
            Self::PublicActivityBytes => "public_activity_bytes",
        }
    }

    pub fn get_remedy(self) -> &'static str {
        match self {
            Self::Rows => {
                "the owner can raise it with `tallyhouse credits deposit`, or set retention_days"
            }
            Self::MetadataBytes => "the owner can raise it with `tallyhouse credits deposit`",
            Self::DictionaryValues | Self::WriterDictionaryValues => {
                "it is fixed; keep further values in a column that is no dimension"
            }
            Self::Sessions | Self::Reservations => {
                "finished writes release it within a day; write larger batches, or use a further key"
            }
            Self::TableMemoryBytes | Self::PaymentMemoryBytes | Self::PublicActivityBytes => {
                "the operators can raise it with memory_budget_mib"
            }
        }
    }

    /// As [`check_limit`], and names the remedy.
    pub fn check_limit(
        self,
        name: &str,
        actual: impl TryInto<u64>,
        limit: impl TryInto<u64>,
    ) -> Result<(), Rejection> {
        let mut result = check_limit(name, actual, limit);
        if let Err(Rejection::LimitExceeded { name, .. }) = &mut result {
            *name += &format!(" ({})", self.get_remedy());
        }
        result
    }

    pub fn with_usage(self, subject: impl ToString, used: u64, limit: u64) -> Quota {
        Quota {
            kind: self,
            subject: subject.to_string(),
            used,
            limit,
        }
    }
}

impl Quota {
    /// Makes the same reads for any `parameters`.
    pub fn list_for_table(
        state: &impl StateReader,
        parameters: &Parameters,
        id: TableId,
    ) -> Vec<Self> {
        use QuotaKind::*;
        let Some((table, usage)) = state.get_table(id).zip(state.get_table_usage(id)) else {
            return Vec::new();
        };
        let (name, head) = (&table.definition.name.name, &table.head);
        let mut quotas = vec![
            Rows.with_usage(
                name,
                head.count_stored_rows(),
                usage.compute_row_quota(parameters),
            ),
            MetadataBytes.with_usage(
                name,
                usage.metadata_bytes,
                usage.compute_metadata_quota(parameters),
            ),
        ];
        let (grantees, capacity) = (
            state.list::<DictionaryUsages>(&id),
            MAX_DICTIONARY_VALUES.into(),
        );
        let byte_share = parameters.compute_grantee_share(usage.compute_metadata_quota(parameters));
        for (grantee, usage) in &grantees {
            quotas.push(MetadataBytes.with_usage(
                format!("{name}, {grantee}"),
                usage.byte_count,
                byte_share as u64,
            ));
        }
        for (index, column) in
            (table.definition.schema.iter_visible_columns()).filter(|(_, x)| x.has_dictionary())
        {
            let (subject, length) = (
                format!("{name}.{}", column.name),
                head.get_dictionary(index).length,
            );
            quotas.push(DictionaryValues.with_usage(&subject, length.into(), capacity));
            quotas.extend(grantees.iter().filter_map(|(grantee, usage)| {
                let (used, share) = (
                    *usage.value_counts.get(&index)?,
                    parameters.compute_grantee_share(capacity),
                );
                Some(WriterDictionaryValues.with_usage(
                    format!("{subject}, {grantee}"),
                    used.into(),
                    share as u64,
                ))
            }));
        }
        let limit = parameters.compute_load_session_limit();
        for (writer, contribution) in state.list_contributions(id) {
            quotas.push(Sessions.with_usage(
                format!("{name}, {writer}"),
                contribution.session_count.into(),
                limit,
            ));
        }
        for (grantee, count) in state.list::<ReservationCounts>(&id) {
            quotas.push(Reservations.with_usage(format!("{name}, {grantee}"), count, limit));
        }
        quotas
    }

    pub fn compute_used_ratio(&self) -> f64 {
        self.used as f64 / self.limit.max(1) as f64
    }
}

impl fmt::Display for Quota {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            kind,
            subject,
            used,
            limit,
        } = self;
        let (name, subject, remedy) = (kind.get_name(), subject.escape_debug(), kind.get_remedy());
        let percent = 100.0 * self.compute_used_ratio();
        write!(
            formatter,
            "quota {name} ({subject}): {used} of {limit} used, {percent:.0}%; {remedy}"
        )
    }
}
