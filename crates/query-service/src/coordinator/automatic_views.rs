//! The record of a query, from which later automatic views are chosen.

use tallyhouse_materializer::UsableView;

use crate::{admission::AdmittedQuery, service::QueryService};

impl QueryService {
    pub(super) fn record_traffic(&self, query: &AdmittedQuery) {
        if query.compiled.can_read_generations()
            && query.join.is_none()
            && !query.views.iter_views().any(UsableView::is_complete_rollup)
        {
            (self.materializer).record_query(
                query.request.signer,
                query.stable_plan_id,
                &query.compiled,
            );
        }
    }

    pub(super) fn has_automatic_views(&self, query: &AdmittedQuery) -> bool {
        let cuboids = (self.materializer).list_cuboids(&query.block.state, query.compiled.table());
        !cuboids.is_empty()
    }
}
