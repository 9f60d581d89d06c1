//! What one key may do with one table.

use tallyhouse_plan::{DimensionAllowance, DimensionUse, QueryPlan};
use tallyhouse_schema::TableSchema;

use crate::{AggregateTerms, Grantee, Rejection, Table};

/// What one key may do with one table, after ownership and PUBLIC grants.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Access {
    /// The owner can insert and select without grants.
    pub is_owner: bool,
    pub can_insert: bool,
    pub can_select: bool,
    /// The key's own AGGREGATE grant, or else that of PUBLIC.
    pub aggregate: Option<AggregateTerms>,
    /// The allowances that must all contain a use of a dimension. Any buyer can reach the PUBLIC
    /// grant with a new key, so its allowance also binds a key whose own grant names no dimension.
    pub allowances: Vec<(Grantee, DimensionAllowance)>,
}

impl Access {
    /// Checks a validated plan over `table` against the aggregate grant, if that is what the key
    /// reads by. Returns the use of a dimension that the key has to claim before it gets an answer.
    pub fn find_missing_use(
        &self,
        table: &Table,
        plan: &QueryPlan,
    ) -> Result<Option<DimensionUse>, Rejection> {
        let Some(terms) = self.aggregate.as_ref().filter(|_| !self.can_select) else {
            return Ok(None);
        };
        let (schema, head) = (&table.definition.schema, &table.head);
        let get_max_code = |column| head.get_dictionary(column).length;
        let requested = (terms.policy)
            .find_dimension_use(plan, schema, head.row_count, get_max_code)
            .map_err(|violation| Rejection::PolicyViolation(violation.to_string()))?;
        match requested {
            Some(requested) if !self.extend_allowances(requested, schema)?.is_empty() => {
                Ok(Some(requested))
            }
            _ => Ok(None),
        }
    }

    /// Returns the allowances that lack `requested`, each extended to contain it.
    pub fn extend_allowances(
        &self,
        requested: DimensionUse,
        schema: &TableSchema,
    ) -> Result<Vec<(Grantee, DimensionAllowance)>, Rejection> {
        let mut extended = self.allowances.clone();
        extended.retain(|(_, allowance)| !allowance.contains_use(requested));
        for (grantee, allowance) in &mut extended {
            allowance.add_use(requested, schema).map_err(|violation| {
                Rejection::PolicyViolation(match grantee {
                    Grantee::Key(_) => violation.to_string(),
                    Grantee::Public => format!("{violation}. All buyers share this limit, because the table has a PUBLIC aggregate grant"),
                })
            })?;
        }
        Ok(extended)
    }
}
