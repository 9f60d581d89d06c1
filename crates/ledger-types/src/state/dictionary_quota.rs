//! The limits on new dictionary values. Validators apply them to each registration, and clients to
//! a whole write before its first registration.

use tallyhouse_primitives::codec;
use tallyhouse_schema::{Column, ColumnIndex, Dictionary, Value};

use super::tables::DictionaryUsage;
use crate::{
    Grantee, MAX_DICTIONARY_VALUES, Parameters, Rejection, TableUsage, rejection::check_limit,
};

/// The usage that one writer's registrations in one table count toward.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DictionaryQuota {
    pub table_usage: TableUsage,
    /// `None` for the owner.
    pub grantee_usage: Option<(Grantee, DictionaryUsage)>,
}

impl TableUsage {
    fn compute_metadata_quota(&self, parameters: &Parameters) -> u64 {
        (self.deposit).saturating_mul(parameters.metadata_bytes_per_deposit_credit)
    }

    pub fn check_metadata_bytes(&self, parameters: &Parameters) -> Result<(), Rejection> {
        check_limit(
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
        self.table_usage.metadata_bytes += byte_count;
        self.table_usage.check_metadata_bytes(parameters)?;
        let Some((grantee, usage)) = &mut self.grantee_usage else {
            return Ok(());
        };
        let percent = parameters.dictionary_quota_percent;
        let compute_share = |quota: u64| u128::from(quota) * u128::from(percent) / 100;
        let value_count = usage.value_counts.entry(index).or_default();
        *value_count += new_count;
        check_limit(
            &format!("the values of column {name:?} registered by {grantee}"),
            *value_count,
            compute_share(MAX_DICTIONARY_VALUES.into()),
        )?;
        usage.byte_count += byte_count;
        check_limit(
            &format!("the bytes of dictionary values registered by {grantee}"),
            usage.byte_count,
            compute_share(self.table_usage.compute_metadata_quota(parameters)),
        )
    }
}
