//! A table as the state of one finalized header proves it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::{
    Access, AggregateTerms, CertifiedHeader, Header, ProvenState, Rejection, StateProof,
    StateReader, Table, TableName,
};
use tallyhouse_plan::{DimensionUse, QueryPlan};
use tallyhouse_primitives::{Digest, Identity};
use tallyhouse_schema::{ColumnIndex, Dictionaries};

use crate::{ClientError, UNKNOWN_TABLE_SQLSTATE};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StateEvidence {
    pub certified: CertifiedHeader,
    pub proof: StateProof,
}

/// A table at one finalized header, as one identity sees it.
#[derive(Debug, Clone)]
pub struct TableSnapshot {
    pub table: Table,
    pub access: Access,
    /// That of a query lacks those of [`Self::iter_unread_dictionaries`].
    pub dictionaries: Dictionaries,
    pub evidence: StateEvidence,
    /// While a plan with a join is answered: its right table, at the same header.
    pub joined: Option<Arc<Self>>,
}

impl TableSnapshot {
    pub fn header(&self) -> &Header {
        &self.evidence.certified.header
    }

    /// Returns whether only the SQL planner reads the dictionary of `column`. The verifier also reads those
    /// of numbers and dates.
    pub fn can_omit_dictionary(&self, column: ColumnIndex) -> bool {
        let column = self.table.definition.schema.get_column(column);
        column.is_some_and(|column| column.integer_range().is_none())
    }

    /// Returns the columns whose dictionaries are in the table's head, and not in this snapshot.
    pub fn iter_unread_dictionaries(&self) -> impl Iterator<Item = ColumnIndex> {
        let columns = self.table.head.dictionaries.keys().copied();
        columns.filter(|column| !self.dictionaries.contains_key(column))
    }

    /// Returns the terms that queries are subject to, if the identity holds only an aggregate grant.
    pub fn get_aggregate_terms(&self) -> Option<&AggregateTerms> {
        self.access
            .aggregate
            .as_ref()
            .filter(|_| !self.access.can_select)
    }

    /// Returns whether queries need a release point and this header is none.
    pub fn lacks_release_point(&self) -> bool {
        self.get_aggregate_terms().is_some() && !self.header().is_release_point()
    }

    /// Returns this table, and then the joined one if that is another.
    pub fn iter_tables(&self) -> impl Iterator<Item = &Self> {
        let joined = self
            .joined
            .as_deref()
            .filter(|x| x.table.id != self.table.id);
        std::iter::once(self).chain(joined)
    }

    /// Returns those of [`Self::iter_tables`] that are read under an aggregate grant.
    pub fn list_granted_tables(&self) -> Vec<(&Self, &AggregateTerms)> {
        Vec::from_iter(
            self.iter_tables()
                .filter_map(|x| Some((x, x.get_aggregate_terms()?))),
        )
    }

    /// Identifies the versions of [`Self::iter_tables`].
    pub fn compute_version_digest(&self) -> Digest {
        let digest = self.table.head.compute_digest();
        self.joined.as_ref().map_or(digest, |joined| {
            let content = (digest, joined.compute_version_digest());
            Digest::hash_value("tallyhouse/joined-versions/v4", &content)
        })
    }

    /// Checks `plan` against `access` to `side`, which is one of [`Self::iter_tables`]. Returns the use of
    /// a dimension that has to be claimed.
    pub fn find_missing_use(
        &self,
        (side, access): (&Self, &Access),
        plan: &QueryPlan,
    ) -> Result<Option<DimensionUse>, Rejection> {
        match &self.joined {
            Some(right) => {
                access.find_missing_join_use(&side.table, [&self.table, &right.table], plan)
            }
            None => access.find_missing_use(&side.table, plan),
        }
    }

    /// As [`Self::find_missing_use`], and adds that use to `access`, as its claim would.
    pub fn add_plan_use(
        &self,
        (side, access): (&Self, &mut Access),
        plan: &QueryPlan,
    ) -> Result<(), Rejection> {
        let requested = self.find_missing_use((side, access), plan)?;
        requested.map_or(Ok(()), |requested| access.add_use(&side.table, requested))
    }
}

/// The read that `StateQuery::TableAccess` proves.
pub fn read_table_access(
    state: &ProvenState<'_>,
    name: &TableName,
    requester: Identity,
) -> Option<(Table, Access)> {
    let table = state.find_table(name)?;
    let access = state.get_access(table.id, requester)?;
    Some((table, access))
}

pub fn report_unknown_table(name: &TableName) -> ClientError {
    let message = format!(
        "table {:?} does not exist in the namespace {}",
        name.name, name.namespace
    );
    ClientError::invalid(message).with_sqlstate(UNKNOWN_TABLE_SQLSTATE)
}
