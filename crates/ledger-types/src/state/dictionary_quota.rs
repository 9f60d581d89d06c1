//! The limits on new dictionary values. Validators apply them to each registration, and clients to
//! a whole write before its first registration.

use std::{collections::BTreeMap, sync::Arc};

use tallyhouse_primitives::codec;
use tallyhouse_schema::{Column, ColumnIndex, Dictionary, Value};

use super::{tables::DictionaryUsage, value_reservation::OverlapGraph};
use crate::{
    Grantee, MAX_DICTIONARY_VALUES, Parameters, QuotaKind, Rejection, TableUsage, ValueReservation,
    rejection::check_limit,
};

impl Parameters {
    /// Returns one grantee's share of a table's `quota`.
    pub(super) fn compute_grantee_share(&self, quota: u64) -> u128 {
        u128::from(quota) * u128::from(self.dictionary_quota_percent) / 100
    }
}

/// The usage that one writer's registrations in one table count toward.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DictionaryQuota {
    pub table_usage: TableUsage,
    /// `None` for the owner.
    pub grantee_usage: Option<(Grantee, DictionaryUsage)>,
}

impl TableUsage {
    pub fn compute_row_quota(&self, parameters: &Parameters) -> u64 {
        (self.deposit).saturating_mul(parameters.rows_per_deposit_credit)
    }

    pub(super) fn compute_metadata_quota(&self, parameters: &Parameters) -> u64 {
        (self.deposit).saturating_mul(parameters.metadata_bytes_per_deposit_credit)
    }

    pub fn check_metadata_bytes(&self, parameters: &Parameters) -> Result<(), Rejection> {
        QuotaKind::MetadataBytes.check_limit(
            "the bytes of the table's grants, views and dictionaries, which its deposit limits,",
            self.metadata_bytes,
            self.compute_metadata_quota(parameters),
        )
    }
}

impl DictionaryQuota {
    /// Returns the owner's quota in a table that is about to be created.
    pub fn for_new_table(parameters: &Parameters) -> Self {
        Self {
            table_usage: TableUsage {
                deposit: parameters.table_deposit,
                ..TableUsage::default()
            },
            grantee_usage: None,
        }
    }

    /// Checks that at `timestamp_ms`, `reservations` fit the limits on bytes, and those of `columns`,
    /// each with the length of its dictionary. `grantee_usages` has what their grantees registered.
    pub fn check_reservations(
        &self,
        parameters: &Parameters,
        columns: impl IntoIterator<Item = (ColumnIndex, u32)>,
        reservations: &[Arc<ValueReservation>],
        timestamp_ms: u64,
        grantee_usages: &BTreeMap<Grantee, &DictionaryUsage>,
    ) -> Result<(), Rejection> {
        let own_grantee = self.grantee_usage.as_ref().map(|(grantee, _)| *grantee);
        let mut own_reservations = reservations.to_vec();
        own_reservations.retain(|x| x.grantee == own_grantee);
        let [all_graph, own_graph] =
            [reservations, &own_reservations].map(|list| OverlapGraph::new(list, timestamp_ms));
        let is_within_limit =
            |used: u64, limit: u64, get_amount: &dyn Fn(&DictionaryUsage) -> u64| {
                let share = parameters.compute_grantee_share(limit);
                // Overlaps are not verified, so a grantee's total can exceed what it may register.
                let totals = all_graph.sum_by_grantee(used, get_amount).into_iter().map(
                    |(grantee, total)| {
                        total.min(grantee.map_or(u128::MAX, |grantee| {
                            let registered =
                                grantee_usages.get(&grantee).map_or(0, |x| get_amount(x));
                            share.saturating_sub(registered.into())
                        }))
                    },
                );
                u128::from(used) + totals.sum::<u128>() <= u128::from(limit)
                    && self.grantee_usage.as_ref().is_none_or(|(_, usage)| {
                        u128::from(get_amount(usage))
                            + own_graph
                                .sum_by_grantee(used, get_amount)
                                .values()
                                .sum::<u128>()
                            <= share
                    })
            };
        let has_value_capacity = columns.into_iter().all(|(column, length)| {
            let count_values =
                |x: &DictionaryUsage| x.value_counts.get(&column).map_or(0, |x| u64::from(*x));
            is_within_limit(length.into(), MAX_DICTIONARY_VALUES.into(), &count_values)
        });
        let max_bytes = self.table_usage.compute_metadata_quota(parameters);
        match has_value_capacity
            && is_within_limit(self.table_usage.metadata_bytes, max_bytes, &|x| {
                x.byte_count
            }) {
            true => Ok(()),
            false => Err(Rejection::ValuesReserved),
        }
    }

    /// Appends the new ones of `values` to `dictionary`, and counts them. After an error, neither
    /// `self` nor `dictionary` may be stored.
    pub fn add_values<'a>(
        &mut self,
        parameters: &Parameters,
        (index, column): (ColumnIndex, &Column),
        dictionary: &mut Dictionary,
        values: impl IntoIterator<Item = &'a Value>,
    ) -> Result<(), Rejection> {
        let (name, old_length, mut byte_count) = (&column.name, dictionary.len(), 0);
        for value in values {
            column
                .validate_value(value)
                .map_err(|reason| Rejection::InvalidInput(format!("column {name:?}: {reason}")))?;
            if dictionary.get_code(value).is_none() {
                dictionary.insert(value.clone());
                byte_count += codec::encode(value).len() as u64;
            }
        }
        let new_count = dictionary.len() - old_length;
        if new_count == 0 {
            return Ok(());
        }
        let subject = format!("the distinct values of column {name:?}");
        check_limit(&subject, dictionary.len(), MAX_DICTIONARY_VALUES)?;
        self.add_table_bytes(parameters, byte_count)?;
        let Some((grantee, usage)) = &mut self.grantee_usage else {
            return Ok(());
        };
        let value_count = usage.value_counts.entry(index).or_default();
        *value_count += new_count;
        check_limit(
            &format!("the values of column {name:?} registered by {grantee}"),
            *value_count,
            parameters.compute_grantee_share(MAX_DICTIONARY_VALUES.into()),
        )?;
        self.add_grantee_bytes(parameters, "dictionary values", byte_count)
    }

    /// Counts `byte_count` bytes of load records. After an error, `self` may not be stored.
    pub fn add_load_record_bytes(
        &mut self,
        parameters: &Parameters,
        byte_count: u64,
    ) -> Result<(), Rejection> {
        self.table_usage.load_record_bytes += byte_count;
        self.add_table_bytes(parameters, byte_count)?;
        self.add_grantee_bytes(parameters, "load records and dictionary values", byte_count)
    }

    fn add_table_bytes(
        &mut self,
        parameters: &Parameters,
        byte_count: u64,
    ) -> Result<(), Rejection> {
        self.table_usage.metadata_bytes += byte_count;
        self.table_usage.check_metadata_bytes(parameters)
    }

    fn add_grantee_bytes(
        &mut self,
        parameters: &Parameters,
        subject: &str,
        byte_count: u64,
    ) -> Result<(), Rejection> {
        let Some((grantee, usage)) = &mut self.grantee_usage else {
            return Ok(());
        };
        usage.byte_count += byte_count;
        check_limit(
            &format!("the bytes of {subject} registered by {grantee}"),
            usage.byte_count,
            parameters.compute_grantee_share(self.table_usage.compute_metadata_quota(parameters)),
        )
    }
}
