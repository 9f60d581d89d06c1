//! The entry points for queries.

use tallyhouse_plan::ViewDefinition;

use crate::{Bindings, Catalog, Description, Explanation, Query, QueryOutput, SqlType, TableName};

impl Query {
    /// Returns the types of the parameters and result columns without executing any plan.
    pub async fn describe<C: Catalog>(
        &self,
        _catalog: &C,
        _declared_types: &[Option<SqlType>],
    ) -> Result<Description, C::Error> {
        todo!()
    }

    /// Executes the provable parts through `catalog`, and the remainder on the calling task.
    pub async fn execute<C: Catalog>(
        &self,
        _catalog: &C,
        _bindings: &Bindings,
    ) -> Result<QueryOutput, C::Error> {
        todo!()
    }

    /// Plans the query. It executes only those plans that other plans are built from, and none
    /// under an aggregate grant.
    pub async fn explain<C: Catalog>(
        &self,
        _catalog: &C,
        _bindings: &Bindings,
    ) -> Result<Explanation, C::Error> {
        todo!()
    }

    /// Returns the table and the definition of the materialized view that this query defines.
    pub async fn define_view<C: Catalog>(
        &self,
        _catalog: &C,
    ) -> Result<(TableName, ViewDefinition), C::Error> {
        todo!()
    }
}
