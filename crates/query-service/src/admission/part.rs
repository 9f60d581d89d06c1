//! The admission of one [part](tallyhouse_circuit::split) of a query. The grant is that of the whole query.

use std::sync::{Arc, OnceLock};

use tallyhouse_circuit::split::PartId;
use tallyhouse_materializer::{PreparedView, RequiredColumns};
use tallyhouse_primitives::{Digest, Signed};
use tallyhouse_rpc::RpcError;

use super::AdmittedQuery;
use crate::{service::QueryService, sources::UsableViews};

impl QueryService {
    /// Returns the query of the pieces and merges of the part `id` of `whole`. It compiles a circuit, so it
    /// must not run on an I/O thread.
    pub(crate) fn admit_part(
        &self,
        whole: &Arc<AdmittedQuery>,
        id: Arc<PartId>,
    ) -> Result<Arc<AdmittedQuery>, RpcError> {
        let (state, table) = (&whole.block.state, whole.compiled.table());
        let compiled = (whole.compiled.derive_part(id.clone())).map_err(RpcError::invalid)?;
        // With buckets of its own choice, a coordinator could search for the value of one row.
        let columns = RequiredColumns::new(&whole.compiled);
        let has_buckets = |view: &Arc<PreparedView>| {
            (view.layout.get_rollup().filter(|_| columns.has_keys(view))).is_some_and(|rollup| {
                whole.compiled.circuit().find_thresholds(&id.branch, rollup) == id.thresholds
            })
        };
        if !id.thresholds.is_empty()
            && !(self.materializer.list_cuboids(state, table).iter()).any(has_buckets)
        {
            return Err(RpcError::denied(
                "the thresholds of a part are not the buckets of one view of the table",
            ));
        }
        // The grant may allow a comparison of two measures, but not the bounds of a bucket of their difference.
        if let Some(terms) = whole.terms.as_ref().filter(|_| !id.thresholds.is_empty()) {
            (terms.policy)
                .check_plan(compiled.circuit().plan(), &table.definition.schema)
                .map_err(RpcError::denied)?;
        }
        let mut request = Signed::clone(&whole.request);
        request.message.plan = compiled.circuit().plan().clone();
        let columns = (request.message.plan).list_lookup_columns(&table.definition.schema);
        (request.message.first_dictionary_lengths).retain(|x, _| columns.contains(x));
        let derive_id = |plan_id| Digest::hash_value("tallyhouse/part-plan-id/v6", &(plan_id, &id));
        Ok(Arc::new(AdmittedQuery {
            views: UsableViews::for_requester(self, state, &compiled, request.signer),
            request: request.into(),
            block: whole.block.clone(),
            compiled,
            terms: whole.terms.clone(),
            awaited_claim: whole.awaited_claim,
            plan_id: derive_id(whole.plan_id),
            stable_plan_id: derive_id(whole.stable_plan_id),
            context: whole.context,
            ticket: whole.ticket.clone(),
            encoded_request: OnceLock::new(),
            stream: OnceLock::new(),
            join: None,
            joined: None,
            whole: Some(whole.clone()),
        }))
    }
}
