//! The state of tables.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyhouse_plan::{ViewDefinition, ViewKind, noise::NoiseKey};
use tallyhouse_primitives::{AnswerRules, Digest, Identity, codec::Extension};
use tallyhouse_schema::{
    ColumnDays, ColumnIndex, DayBounder, DayRange, Dictionaries, Dictionary, SchemaDelta,
    SchemaError, TableSchema, Value,
};

use crate::{
    Ownership, ProofError, Retention, RewriteHistory, TableId, TableName, ViewId, get_utc_day,
};

/// The capacity of one column's dictionary.
pub const MAX_DICTIONARY_VALUES: u32 = (1 << 18) - 1;

/// The part of a table that only `ALTER TABLE` changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDefinition {
    pub name: TableName,
    /// Whether rows can be deleted and updated. It never changes.
    #[serde(with = "Extension::<4>")]
    pub is_mutable: bool,
    pub schema: TableSchema,
    #[serde(with = "Extension::<4>")]
    pub alterations: Alterations,
    pub created_at_ms: u64,
}

/// What statements have changed since a table's creation.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alterations {
    /// The name that the table was created with, if it has been renamed.
    #[serde(with = "Extension::<6>")]
    pub first_name: Option<String>,
    /// One for each statement that changed the columns, the oldest first.
    pub earlier_schemas: Vec<SchemaDelta>,
    /// The schema version of the last `DROP COLUMN` in format 6 or later.
    #[serde(with = "Extension::<6>")]
    pub last_drop_version: u16,
    pub ownership: Ownership,
}

impl TableDefinition {
    pub fn get_owner(&self) -> Identity {
        self.alterations
            .ownership
            .owner
            .unwrap_or(self.name.namespace)
    }

    /// Returns the name that the table was created with, from which writers derive their noise.
    pub fn get_first_name(&self) -> TableName {
        let name = self.alterations.first_name.as_ref();
        TableName {
            namespace: self.name.namespace,
            name: name.unwrap_or(&self.name.name).clone(),
        }
    }

    pub fn get_schema_version(&self) -> u16 {
        self.alterations.earlier_schemas.len() as u16
    }

    /// Returns every schema that the table has had. The index of each is its schema version.
    pub fn list_schemas(&self) -> Result<Vec<TableSchema>, SchemaError> {
        let (mut schemas, mut schema) = (Vec::new(), self.schema.clone());
        for delta in self.alterations.earlier_schemas.iter().rev() {
            let earlier = delta.restore_schema(&schema)?;
            schemas.push(std::mem::replace(&mut schema, earlier));
        }
        schemas.push(schema);
        schemas.reverse();
        Ok(schemas)
    }

    /// Returns the definition as writers' inputs see it: with the [`TableSchema::to_input_schema`] of each
    /// schema version.
    pub fn to_input_definition(&self) -> Self {
        let mut input = self.clone();
        input.schema = self.schema.to_input_schema();
        for delta in &mut input.alterations.earlier_schemas {
            *delta = delta.to_input_delta(&self.schema);
        }
        input
    }

    /// `dictionaries` are the table's.
    pub fn create_day_bounder<'a>(&'a self, dictionaries: &'a Dictionaries) -> DayBounder<'a> {
        DayBounder {
            schema: &self.schema,
            dictionaries,
            anchor_day: get_utc_day(self.created_at_ms),
        }
    }

    pub fn count_history_entries(&self) -> usize {
        self.alterations
            .earlier_schemas
            .iter()
            .map(SchemaDelta::count_entries)
            .sum()
    }
}

/// One version of a table's content. Its digest is the table's commitment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableHead {
    #[serde(with = "Extension::<6>")]
    pub rewrites: RewriteHistory,
    /// The stored rows of the retraction lanes.
    #[serde(with = "Extension::<4>")]
    pub retraction_count: u64,
    pub table: TableId,
    /// Absent in format 1. Read it with [`Self::get_format_version`].
    #[serde(with = "Extension::<2>")]
    pub format_version: Option<u16>,
    /// 0 at creation, and one more after each block that changes units or dictionaries.
    pub version: u64,
    /// The digest of the previous version; at version 0, the digest of the definition.
    pub previous: Digest,
    /// The digest of the schema, if it has changed since version 0.
    #[serde(with = "Extension::<4>")]
    pub schema_digest: Option<Digest>,
    /// The rows of versions that added fewer than the `min_group_size` of both the default and a
    /// current grant. It is 0 from [`tallyhouse_plan::SMALL_TABLE_ROW_LIMIT`] rows on.
    #[serde(with = "Extension::<3>")]
    pub isolated_row_count: u64,
    /// The live rows.
    pub row_count: u64,
    /// Set by the table's first grant with answer noise, and removed once the table has row noise.
    #[serde(with = "Extension::<4>")]
    pub noise_key: Option<NoiseKey>,
    /// The union of all units' [`Unit::column_days`].
    #[serde(with = "Extension::<2>")]
    pub column_days: ColumnDays,
    /// The union of all units' [`Unit::days`].
    pub days: DayRange,
    #[serde(with = "Extension::<4>")]
    pub retention: Option<Retention>,
    /// The non-empty dictionaries.
    pub dictionaries: BTreeMap<ColumnIndex, DictionaryHead>,
    /// The [`Unit::number`](crate::Unit::number) of the next segment. No number is assigned twice.
    #[serde(with = "Extension::<4>")]
    pub next_segment_number: u32,
    pub vector_count: u16,
    /// The root of the tree of units, or zero if there are none.
    pub manifest_root: Digest,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DictionaryHead {
    pub length: u32,
    pub digest: Digest,
}

/// What a table's quotas are checked against.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableUsage {
    /// The estimated memory of the [`LoadPage`](crate::LoadPage)s' records and links.
    #[serde(with = "Extension::<6>")]
    pub load_record_bytes: u64,
    pub deposit: u64,
    /// The fingerprints of finished loads.
    #[serde(with = "Extension::<4>")]
    pub finished_load_count: u64,
    pub grant_count: u32,
    pub created_view_count: u32,
    /// The encoded size of the grants, views and dictionary values, and `load_record_bytes`.
    pub metadata_bytes: u64,
}

/// An owner's limits on the copies that serve queries. Each copy shows rows to one more operator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replication {
    /// The size of the views that the coordinators may choose, in percent of the table's.
    #[serde(with = "Extension::<4>")]
    pub automatic_views_percent: u16,
    pub max_read_replicas: u16,
    /// The number of newest segments that coordinators copy, besides the open stream segments.
    pub replicated_segments: u8,
}

impl Default for Replication {
    fn default() -> Self {
        Self {
            automatic_views_percent: 0,
            max_read_replicas: u16::MAX,
            replicated_segments: 32,
        }
    }
}

/// The dictionary values that were registered under one INSERT grant.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DictionaryUsage {
    pub value_counts: BTreeMap<ColumnIndex, u32>,
    pub byte_count: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub id: ViewId,
    pub name: String,
    pub definition: ViewDefinition,
}

/// A table's definition and current version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub definition: Arc<TableDefinition>,
    pub head: TableHead,
}

impl Table {
    /// See [`TableDefinition::to_input_definition`].
    pub fn to_input_table(&self) -> Self {
        Self {
            definition: self.definition.to_input_definition().into(),
            ..self.clone()
        }
    }
}

impl View {
    /// Returns whether the owner has created it, so that it counts toward the table's quotas.
    pub fn is_declared(&self) -> bool {
        !self.id.is_default_index() && self.definition.kind != ViewKind::Automatic
    }
}

impl DictionaryHead {
    pub fn new(dictionary: &Dictionary) -> Self {
        Self {
            length: dictionary.len(),
            digest: dictionary.digest(),
        }
    }
}

impl TableHead {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("tallyhouse/table-head/v1", self)
    }

    /// Returns the format by whose rules queries on this version are planned and proved.
    pub fn get_format_version(&self) -> u16 {
        self.format_version.unwrap_or(1)
    }

    pub fn get_rules(&self) -> AnswerRules {
        AnswerRules::new(self.get_format_version())
    }

    /// Returns a number that rises with each saved row, retraction and expiry, so that versions with the same
    /// number have the same live rows.
    pub fn count_changes(&self) -> u64 {
        let saved_count =
            (self.count_stored_rows()).saturating_add(self.rewrites.dropped_row_count);
        (self.retention.as_ref()).map_or(saved_count, |x| x.change_count)
    }

    /// Includes deleted rows, their retractions, and the expired rows of units that have not been removed.
    pub fn count_stored_rows(&self) -> u64 {
        let row_count = (self.row_count).saturating_add(self.retraction_count.saturating_mul(2));
        (self.retention.as_ref()).map_or(row_count, Retention::count_stored_rows)
    }

    /// Returns the retention of new rows.
    pub fn get_retention_days(&self) -> Option<u16> {
        self.retention
            .as_ref()?
            .get_current_cohort()?
            .1
            .retention_days
    }

    /// See [`Retention::find_first_live_day`].
    pub fn find_first_live_day(&self, days: DayRange, bounds: &ColumnDays) -> Option<i32> {
        self.retention.as_ref()?.find_first_live_day(days, bounds)
    }

    pub fn get_dictionary(&self, column: ColumnIndex) -> DictionaryHead {
        self.dictionaries.get(&column).copied().unwrap_or_default()
    }

    /// Returns this version's dictionary of `column`, given a cached prefix of it (possibly empty)
    /// and the untrusted values that follow. Values past this version's length are ignored, so
    /// any later state can supply them with [`State::list_dictionary_values`](crate::State).
    pub fn verify_dictionary(
        &self,
        column: ColumnIndex,
        cached_prefix: &Dictionary,
        new_values: impl IntoIterator<Item = Value>,
    ) -> Result<Dictionary, ProofError> {
        let expected = self.get_dictionary(column);
        let mut dictionary = match cached_prefix.len() <= expected.length {
            true => cached_prefix.clone(),
            false => Vec::from_iter(
                cached_prefix
                    .iter_values()
                    .take(expected.length as usize)
                    .cloned(),
            )
            .into(),
        };
        let missing_count = expected.length.saturating_sub(dictionary.len());
        for value in new_values.into_iter().take(missing_count as usize) {
            dictionary.insert(value);
        }
        let actual = DictionaryHead::new(&dictionary);
        if actual != expected {
            return Err(ProofError::WrongDictionary {
                column,
                expected,
                actual,
            });
        }
        Ok(dictionary)
    }
}
