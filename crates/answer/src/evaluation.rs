//! The evaluation of one query at one header, from a node's answers or from saved ones.

mod dictionaries;
mod division;
mod join;
mod remedy;
mod time_bounds;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use crate::rewrites::{PlanRewrite, list_dictionary_lengths};
use bytes::Bytes;
use parking_lot::Mutex;
use tallyhouse_client_types::{
    ClientError, ErrorCause, ErrorKind, TableSnapshot, UNKNOWN_TABLE_SQLSTATE,
};
use tallyhouse_ledger_types::{CertifiedHeader, Genesis, StateProof, TableName};
use tallyhouse_opening::VerifierKey;
use tallyhouse_plan::{QueryPlan, ViewDefinition};
use tallyhouse_primitives::{Digest, Identity};
use tallyhouse_schema::{ColumnIndex, TableSchema};
use tallyhouse_sql::{
    Access, Catalog, NamedRelation, NamedView, PlanOutput, TableInfo, UnreadDictionary,
};
use tallyhouse_verifier::{CompiledQuery, PieceCache, verify_answer};

/// A verified answer to one plan.
#[derive(Clone)]
pub struct PlanAnswer<C> {
    pub output: Arc<PlanOutput>,
    pub encoded: Bytes,
    /// The header of the state proofs in `encoded`. A cached answer is reused at other headers.
    pub certified: Arc<CertifiedHeader>,
    /// The size of the reply, which omits the pieces that the client had.
    pub received_bytes: usize,
    /// The pieces that were verified before the reply arrived.
    pub streamed_piece_count: usize,
    pub verify_time: Duration,
    /// What the answer costs if the statement succeeds.
    pub charge: Option<C>,
}

/// Supplies verified tables and answers, all at one header.
pub trait AnswerSource: Sync {
    /// Whether the source is a saved answer, whose views cannot be created again.
    const IS_SAVED: bool = false;

    /// What a buyer owes for one answer.
    type Charge: Send;

    /// Returns whether an answer that the query has not used can stay unpaid.
    fn can_discard_for_free(charge: &Self::Charge) -> bool;

    /// Runs a step of local evaluation.
    fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Result<T, ClientError>> + Send;

    fn read_table(
        &self,
        name: &TableName,
    ) -> impl Future<Output = Result<TableSnapshot, ClientError>> + Send;

    /// Adds the dictionaries of `columns`, which [`Self::read_table`] has omitted.
    fn add_dictionaries(
        &self,
        table: &mut TableSnapshot,
        columns: &[ColumnIndex],
    ) -> impl Future<Output = Result<(), ClientError>> + Send;

    /// Returns the materialized view `name`, if it exists.
    fn read_view(
        &self,
        name: &TableName,
    ) -> impl Future<Output = Result<Option<(NamedView, StateProof)>, ClientError>> + Send;

    /// Returns whether [`Self::answer_plan`] can answer the plan with this [`compute_plan_id`].
    fn can_answer_plan(&self, _plan_id: &Digest) -> bool {
        true
    }

    /// Returns whether it cannot, but may answer plans over ranges of that plan's group keys.
    fn can_divide_plan(&self, plan_id: &Digest) -> bool {
        !self.can_answer_plan(plan_id)
    }

    /// See [`Catalog::takes_dimension`]. `plan` has no join.
    fn takes_dimension(&self, _table: &TableSnapshot, _plan: &QueryPlan) -> bool {
        false
    }

    /// Returns the rewrite of a valid `plan` whose stable form the source answers in its place.
    fn find_rewrite(&self, table: &TableSnapshot, plan: &QueryPlan) -> Option<PlanRewrite>;

    /// Called when that stable form is refused. The query then requests `plan` itself.
    fn record_refused_rewrite(&self, _table: &TableSnapshot, _plan: &QueryPlan) {}

    /// Called when the query does without a total, because the source cannot answer its plan.
    fn record_missing_total(&self) {}

    /// Returns the key's access to `table` after the claims that this source has submitted, if known.
    fn read_claimed_access(
        &self,
        _table: &TableSnapshot,
    ) -> impl Future<Output = Option<tallyhouse_ledger_types::Access>> + Send {
        async { None }
    }

    fn answer_plan(
        &self,
        table: &TableSnapshot,
        plan: &QueryPlan,
    ) -> impl Future<Output = Result<PlanAnswer<Self::Charge>, ClientError>> + Send;
}

/// The tables and answers that a query has used.
pub struct QueryRecord<C> {
    pub tables: BTreeMap<TableName, (Arc<TableSnapshot>, Arc<TableInfo>)>,
    /// The views that the query names.
    pub views: BTreeMap<TableName, (NamedView, StateProof)>,
    /// By [`compute_plan_id`].
    pub answers: BTreeMap<Digest, PlanAnswer<C>>,
    /// By the id of a plan, in whose place `answers` has a stable form.
    pub rewrites: BTreeMap<Digest, PlanRewrite>,
    pub notice: Option<String>,
    /// The `answers` that only a failed run has read. A saved answer needs them, but they are discarded.
    unused_answers: BTreeSet<Digest>,
}

impl<C> Default for QueryRecord<C> {
    fn default() -> Self {
        Self {
            tables: BTreeMap::new(),
            views: BTreeMap::new(),
            answers: BTreeMap::new(),
            rewrites: BTreeMap::new(),
            notice: None,
            unused_answers: BTreeSet::new(),
        }
    }
}

/// The [`Catalog`] of one query. It records what it reads from `source`.
pub struct RecordingCatalog<S: AnswerSource> {
    pub source: S,
    default_namespace: Identity,
    record: Mutex<QueryRecord<S::Charge>>,
}

pub fn compute_plan_id(table: &TableSnapshot, plan: &QueryPlan) -> Digest {
    Digest::hash_value("tallyhouse/plan-id/v1", &(table.table.id, plan))
}

pub fn resolve_name(name: &tallyhouse_sql::TableName, default_namespace: Identity) -> TableName {
    TableName {
        namespace: name.namespace.unwrap_or(default_namespace),
        name: name.name.clone(),
    }
}

pub fn compile_query(
    genesis: &Genesis,
    table: &TableSnapshot,
    plan: &QueryPlan,
) -> Result<CompiledQuery, ClientError> {
    let query = match table.joined.as_ref().map(|x| (&x.table, &x.dictionaries)) {
        Some(right) => CompiledQuery::for_join(genesis, &table.table, right, plan),
        None => CompiledQuery::new(genesis, &table.table, plan),
    };
    let query = query.map_err(ClientError::invalid)?;
    Ok(query.with_dictionaries(&table.dictionaries))
}

impl<C> PlanAnswer<C> {
    /// Verifies `encoded`. Takes milliseconds to seconds of CPU time, which the caller measures.
    pub fn verify(
        key: &VerifierKey,
        certified: &CertifiedHeader,
        query: &CompiledQuery,
        encoded: Bytes,
        cache: &impl PieceCache,
    ) -> Result<Self, ClientError> {
        let verified = verify_answer(key, &certified.header, query, &encoded, cache)
            .map_err(ClientError::verification)?;
        let output = Arc::new(PlanOutput {
            result: verified.result,
            long_texts: verified.long_texts,
        });
        Ok(Self {
            output,
            received_bytes: encoded.len(),
            streamed_piece_count: 0,
            encoded,
            certified: certified.clone().into(),
            verify_time: Duration::ZERO,
            charge: None,
        })
    }
}

/// Returns a notice if answering `plan` over `tables` has made a dimension the grant's only unlimited one.
async fn describe_dimension_choice(
    table: &TableSnapshot,
    (tables, plan): (&TableSnapshot, &QueryPlan),
    source: &impl AnswerSource,
) -> Option<String> {
    table
        .access
        .allowances
        .iter()
        .find(|(_, allowance)| allowance.unlimited.is_empty())?;
    let schema = &table.table.definition.schema;
    let requested = tables
        .find_missing_use((table, &table.access), plan)
        .ok()??;
    let mut extended = table.access.extend_allowances(requested, schema).ok()?;
    // A breakdown of other rows may have been claimed since this header, making this one the second.
    if requested.breakdown_row_count.is_some()
        && let Some(claimed) = source.read_claimed_access(table).await
    {
        extended.extend(claimed.allowances);
    }
    let name = &schema.get_column(requested.column)?.name;
    extended.iter().any(|(_, allowance)| allowance.unlimited.contains(&requested.column)).then(|| {
format!("this query used up the grant's choice of a dimension: {name:?} is now unlimited, and each other dimension allows only one breakdown of the whole table")
})
}

/// Returns what the SQL planner knows about the table.
fn build_table_info(table: &TableSnapshot) -> TableInfo {
    let describe_unread = |x| {
        (
            x,
            UnreadDictionary::new(table.table.head.get_dictionary(x).length),
        )
    };
    TableInfo {
        unread_dictionaries: table
            .iter_unread_dictionaries()
            .map(describe_unread)
            .collect(),
        schema: table.table.definition.schema.clone(),
        dictionaries: table.dictionaries.clone(),
        days: table.table.head.days,
        format_version: table.table.head.get_format_version(),
        other_days: table.table.head.column_days.iter().collect(),
        grantee: table.access.aggregate_grantee.to_sql(),
        row_count: table.table.head.row_count,
        has_retractions: table.table.head.retraction_count > 0,
        access: match &table.access.aggregate {
            _ if table.access.can_select => Access::Select,
            Some(terms) => Access::Aggregate(terms.policy.clone()),
            None => Access::None,
        },
    }
}

impl<S: AnswerSource> RecordingCatalog<S> {
    pub fn new(source: S, default_namespace: Identity) -> Self {
        Self {
            source,
            default_namespace,
            record: Mutex::default(),
        }
    }

    pub fn take_record(&self) -> QueryRecord<S::Charge> {
        let mut record = std::mem::take(&mut *self.record.lock());
        for id in &record.unused_answers {
            // A discard that is not free stays in the statement's price.
            if let Some(answer) = record.answers.get_mut(id) {
                answer
                    .charge
                    .take_if(|charge| S::can_discard_for_free(charge));
            }
        }
        record
    }

    /// Returns the number of row changes of each table that the query has read.
    pub fn list_change_counts(&self) -> BTreeMap<TableName, u64> {
        let tables = &self.record.lock().tables;
        BTreeMap::from_iter(
            tables
                .iter()
                .map(|(name, (x, _))| (name.clone(), x.table.head.count_changes())),
        )
    }

    pub fn get_notice(&self) -> Option<String> {
        self.record.lock().notice.clone()
    }

    pub async fn open_table(
        &self,
        name: &tallyhouse_sql::TableName,
    ) -> Result<(Arc<TableSnapshot>, Arc<TableInfo>), ClientError> {
        let name = resolve_name(name, self.default_namespace);
        if let Some(table) = self.record.lock().tables.get(&name) {
            return Ok(table.clone());
        }
        let snapshot = self.source.read_table(&name).await?;
        let info = Arc::new(build_table_info(&snapshot));
        Ok(self
            .record
            .lock()
            .tables
            .entry(name)
            .or_insert((Arc::new(snapshot), info))
            .clone())
    }

    /// Returns whether the table `name` is open, and `test` holds for the plan that is sent for `plan`.
    fn test_plan(
        &self,
        name: &tallyhouse_sql::TableName,
        plan: &QueryPlan,
        test: impl FnOnce(&TableSnapshot, &QueryPlan) -> bool,
    ) -> bool {
        let record = self.record.lock();
        let table = record
            .tables
            .get(&resolve_name(name, self.default_namespace));
        table.is_some_and(|(table, _)| {
            let rounded = self.round_time_bounds(table, plan);
            test(table, rounded.as_ref().unwrap_or(plan))
        })
    }

    /// Returns the output of `plan`, from that of its stable form if the source has one.
    async fn answer_stable_form(
        &self,
        table: &TableSnapshot,
        plan: &QueryPlan,
    ) -> Result<Arc<PlanOutput>, ClientError> {
        if let Some(rewrite) = self.source.find_rewrite(table, plan)
            && let Some((stable, conversion)) =
                rewrite.rewrite_plan(plan, &list_dictionary_lengths(&table.table, plan))
        {
            match self.answer_parts(table, &stable).await {
                Ok(output) => {
                    self.record
                        .lock()
                        .rewrites
                        .insert(compute_plan_id(table, plan), rewrite);
                    let convert = move || PlanOutput {
                        result: conversion.convert_result(&output.result),
                        long_texts: output.long_texts.clone(),
                    };
                    return self.run_blocking(convert).await.map(Arc::new);
                }
                Err(error) if matches!(error.kind, ErrorKind::Invalid | ErrorKind::Denied) => {
                    self.source.record_refused_rewrite(table, plan)
                }
                Err(error) => return Err(error),
            }
        }
        self.answer_parts(table, plan).await
    }

    /// Returns the output of `plan`, which is requested from the source only once.
    async fn record_answer(
        &self,
        table: &TableSnapshot,
        plan: &QueryPlan,
    ) -> Result<Arc<PlanOutput>, ClientError> {
        let plan_id = compute_plan_id(table, plan);
        self.record.lock().unused_answers.remove(&plan_id);
        if let Some(answer) = self.record.lock().answers.get(&plan_id) {
            return Ok(answer.output.clone());
        }
        let answer = self.source.answer_plan(table, plan).await?;
        let mut notices = Vec::new();
        for side in table.iter_tables() {
            if !S::IS_SAVED {
                notices.extend(describe_dimension_choice(side, (table, plan), &self.source).await);
            }
        }
        if !notices.is_empty() {
            self.record.lock().notice = Some(notices.join("; "));
        }
        Ok(self
            .record
            .lock()
            .answers
            .entry(plan_id)
            .or_insert(answer)
            .output
            .clone())
    }
}

impl<S: AnswerSource> Catalog for RecordingCatalog<S> {
    type Error = ClientError;

    async fn get_table(
        &self,
        name: &tallyhouse_sql::TableName,
    ) -> Result<Arc<TableInfo>, ClientError> {
        Ok(self.open_table(name).await?.1)
    }

    async fn get_relation(
        &self,
        name: &tallyhouse_sql::TableName,
    ) -> Result<NamedRelation, ClientError> {
        let error = match self.get_table(name).await {
            Err(error) if error.sqlstate == UNKNOWN_TABLE_SQLSTATE => error,
            result => return result.map(NamedRelation::Table),
        };
        let name = resolve_name(name, self.default_namespace);
        let (definition, proof) = self.source.read_view(&name).await?.ok_or(error)?;
        self.record
            .lock()
            .views
            .insert(name, (definition.clone(), proof));
        Ok(NamedRelation::View(definition))
    }

    async fn list_earlier_schemas(
        &self,
        name: &tallyhouse_sql::TableName,
    ) -> Result<Vec<TableSchema>, ClientError> {
        let (snapshot, _) = self.open_table(name).await?;
        let mut schemas =
            (snapshot.table.definition.list_schemas()).map_err(ClientError::invalid)?;
        schemas.pop();
        Ok(schemas)
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ClientError> {
        self.source.run_blocking(work).await
    }

    fn normalize_name(&self, name: &tallyhouse_sql::TableName) -> tallyhouse_sql::TableName {
        tallyhouse_sql::TableName {
            namespace: name.namespace.or(Some(self.default_namespace)),
            ..name.clone()
        }
    }

    fn accept_ambiguous_view(
        &self,
        name: &tallyhouse_sql::TableName,
        definition: &ViewDefinition,
    ) -> bool {
        if S::IS_SAVED {
            let notice = format!(
                "a release before 0.3.0 stored the view {name}, and may have dropped one of two adjacent quotes; the rows are those of the stored text: {}",
                definition.sql
            );
            let mut record = self.record.lock();
            let notices = Vec::from_iter(record.notice.take().into_iter().chain([notice]));
            record.notice = Some(notices.join("; "));
        }
        S::IS_SAVED
    }

    fn record_failed_run(&self) {
        let mut record = self.record.lock();
        record.unused_answers = record.answers.keys().copied().collect();
    }

    fn can_execute_plan(&self, name: &tallyhouse_sql::TableName, plan: &QueryPlan) -> bool {
        self.test_plan(name, plan, |table, plan| self.can_answer_parts(table, plan))
    }

    fn takes_dimension(&self, name: &tallyhouse_sql::TableName, plan: &QueryPlan) -> bool {
        // A join is never a breakdown, so each of its plans needs what the query does.
        plan.get_join().is_none()
            && self.test_plan(name, plan, |table, plan| {
                self.source.takes_dimension(table, plan)
            })
    }

    fn record_missing_plan(&self) {
        self.source.record_missing_total();
    }

    fn is_memory_refusal(&self, error: &ClientError) -> bool {
        error.is_memory_refusal()
    }

    fn is_size_denial(&self, error: &ClientError) -> bool {
        error.is_denial_for(ErrorCause::CellLimit)
    }

    async fn execute_plan(
        &self,
        name: &tallyhouse_sql::TableName,
        plan: &QueryPlan,
    ) -> Result<Arc<PlanOutput>, ClientError> {
        self.check_dictionaries()?;
        let table = self.open_plan_tables(name, plan).await?;
        match self.round_time_bounds(&table, plan) {
            Some(rounded) => {
                let output = self.answer_stable_form(&table, &rounded).await?;
                time_bounds::convert_rounded_output(&table, plan, &output)
            }
            None => self.answer_stable_form(&table, plan).await,
        }
    }
}
