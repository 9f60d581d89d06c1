//! The operations that give a table the views and indexes that suit a planned log.

use std::collections::BTreeSet;

use rayon::prelude::*;
use tallyhouse_advisor::{
    ObservedQuery, Observer, RowSample, SAMPLED_SEGMENT_COUNT, SegmentDays, StoredView,
    TableProfile, TableState, Traffic, estimate_scanned_rows, select_views,
};
use tallyhouse_answer::compile_query;
use tallyhouse_client_types::{ClientError, TableSnapshot};
use tallyhouse_ledger_types::{
    Genesis, ManifestUnit, Operation, Replication, SegmentInterval, View,
};
use tallyhouse_plan::{MAX_AGGREGATES, ViewKind};
use tallyhouse_schema::{ColumnIndex, ColumnLayout, Layout, TableSchema, VectorIndex};
use tallyhouse_sql::{Access, Statement, parse_statement, quote_identifier};
use tallyhouse_views::ViewLayout;

use super::{WarmUpReport, planning::LoggedQuery};
use crate::views::MergedView;

/// A repeated query is mostly answered from caches, so it counts at most this often.
const MAX_COUNTED_REPETITIONS: usize = 2;
/// The owner can still declare this many views afterwards.
const SPARE_VIEW_COUNT: usize = 2;
/// Starts the statement of each index that a warm-up has created, and that a later one may drop.
const INDEX_MARKER: &str = "/* warm-up */";

/// What the signed state says of the table, besides its snapshot.
pub(super) struct TableViews {
    /// In order of id.
    pub views: Vec<MergedView>,
    /// The numbered ones, the newest first.
    pub segments: Vec<ManifestUnit>,
    pub runs: Vec<SegmentInterval>,
    pub replication: Replication,
    pub grants: Vec<Access>,
}

pub(super) struct ChoiceInputs<'a> {
    pub genesis: &'a Genesis,
    pub max_faulty_count: usize,
    pub table: &'a TableSnapshot,
    /// It has a segment.
    pub state: &'a TableViews,
    pub sample: &'a RowSample,
    pub keeps_indexes: bool,
}

pub fn is_warm_up_index(view: &View) -> bool {
    view.definition.sql.starts_with(INDEX_MARKER)
}

/// Returns the columns that new indexes hold, if they can omit the identifiers and the texts, since no query has those
/// among its `read_vectors`. Otherwise the list is empty, which stands for all columns.
fn list_included_columns(
    schema: &TableSchema,
    read_vectors: &BTreeSet<VectorIndex>,
) -> Vec<ColumnIndex> {
    let (layout, columns) = (Layout::new(schema), RowSample::list_columns(schema));
    let perturbed = schema.iter_perturbations().map(|(index, _)| index);
    let held = (columns.iter().copied().chain(perturbed)).filter_map(|x| layout.get_column(x));
    let held_vectors = BTreeSet::from_iter(held.flat_map(ColumnLayout::list_vectors));
    match read_vectors.is_subset(&held_vectors) && columns.len() <= MAX_AGGREGATES {
        true => columns,
        false => Vec::new(),
    }
}

impl ChoiceInputs<'_> {
    /// Also returns the vectors that the queries read.
    fn observe_queries(
        &self,
        views: &[StoredView],
        segments: &[SegmentDays],
        queries: &[LoggedQuery],
    ) -> (Vec<ObservedQuery>, BTreeSet<VectorIndex>) {
        let declared = (views.iter()).filter(|x| x.view.definition.kind != ViewKind::Automatic);
        let observer = Observer {
            sample: self.sample,
            layouts: declared.map(|view| view.layout).collect(),
        };
        let owner = self.table.table.definition.get_owner();
        let observe_query = |query: &LoggedQuery| {
            let plans = query.plans.iter().flatten().flatten();
            let compiled =
                plans.filter_map(|plan| compile_query(self.genesis, self.table, plan).ok());
            let readable = Vec::from_iter(compiled.filter(|x| x.can_read_generations()));
            let observed = Vec::from_iter(
                (readable.iter()).filter_map(|x| observer.observe_query(owner, x, segments)),
            );
            let vectors = readable.iter().flat_map(|x| &x.manifest_query().vectors);
            let count = query.occurrence_count.min(MAX_COUNTED_REPETITIONS);
            (
                vec![observed; count].concat(),
                Vec::from_iter(vectors.copied()),
            )
        };
        let (observed, vectors): (Vec<_>, Vec<_>) = queries.par_iter().map(observe_query).unzip();
        (observed.concat(), vectors.into_iter().flatten().collect())
    }

    /// Returns the name of the index with `key_columns`, and the operation that creates it.
    fn define_index(
        &self,
        key_columns: &[ColumnIndex],
        included_columns: &[ColumnIndex],
    ) -> Result<(String, Operation), ClientError> {
        let table = &self.table.table;
        let (schema, table_name) = (
            &table.definition.schema,
            quote_identifier(&table.definition.name.name),
        );
        let [keys, included] = [key_columns, included_columns].map(|columns| {
            let names =
                (columns.iter()).map(|x| quote_identifier(&schema.columns()[usize::from(*x)].name));
            Vec::from_iter(names).join(", ")
        });
        let mut sql = format!("{INDEX_MARKER} CREATE INDEX ON {table_name} ({keys})");
        if !included.is_empty() {
            sql += &format!(" INCLUDE ({included})");
        }
        let Statement::CreateIndex {
            index, definition, ..
        } = parse_statement(&sql)?
        else {
            unreachable!("the text is a CREATE INDEX");
        };
        let operation = Operation::CreateView {
            table: table.id,
            name: index.name.clone(),
            definition: definition.define_view(schema, sql)?,
        };
        Ok((index.name, operation))
    }

    /// Fills in `report`, and returns no operation if the views should stay as they are.
    pub fn choose_views(
        &self,
        queries: &[LoggedQuery],
        report: &mut WarmUpReport,
    ) -> Result<Vec<Operation>, ClientError> {
        let (state, table, geometry) = (self.state, &self.table.table, self.genesis.geometry());
        let (schema, step) = (
            &table.definition.schema,
            state.segments.len().div_ceil(SAMPLED_SEGMENT_COUNT),
        );
        let segments = state.segments.iter().step_by(step);
        let segments =
            Vec::from_iter(segments.map(|unit| (unit.info.days, unit.column_days.clone())));
        let layouts = Vec::from_iter(
            (state.views.iter()).map(|(x, _)| ViewLayout::new(geometry, schema, &x.definition)),
        );
        let views =
            (state.views.iter().zip(&layouts)).filter_map(|((view, generations), layout)| {
                let mut attestations = state.segments.iter().flat_map(|unit| &unit.views);
                Some(StoredView {
                    view,
                    layout: layout.as_ref().ok()?,
                    generations,
                    segment_page_count: attestations
                        .find(|x| x.view == view.id)
                        .map_or(0, |x| x.page_count),
                })
            });
        let current = TableState {
            geometry,
            schema,
            max_faulty_count: self.max_faulty_count,
            replication: state.replication,
            segment_count: state.segments[0].number.map_or(0, |number| number + 1),
            runs: &state.runs,
            outer_segments: [&segments[segments.len() - 1], &segments[0]],
            views: views.collect(),
        };
        let [views, indexes] =
            [ViewKind::Automatic, ViewKind::Index].map(|x| current.list_views(x));
        let mut profile = current.build_profile(self.sample);
        if !self.keeps_indexes {
            for (index, StoredView { view, .. }) in profile.indexes.iter_mut().zip(&indexes) {
                index.is_optional = view.id.is_default_index() || is_warm_up_index(view);
            }
            let declared_count = state
                .views
                .iter()
                .filter(|(view, _)| view.is_declared())
                .count();
            let max_count = self.genesis.parameters().max_views_per_table as usize;
            profile.max_new_index_count =
                max_count.saturating_sub(declared_count + SPARE_VIEW_COUNT);
        }
        let (observed, read_vectors) = self.observe_queries(&current.views, &segments, queries);
        let included_columns = list_included_columns(schema, &read_vectors);
        let (traffic, query_count) = (Traffic::from_log(&observed), report.planned_count as f64);
        let estimate_mean =
            |x: &TableProfile| estimate_scanned_rows(x, &traffic).iter().sum::<f64>() / query_count;
        let (change, initial_rows) = rayon::join(
            || select_views(&profile, &traffic),
            || estimate_mean(&profile),
        );
        profile.apply_change(&change);
        report.mean_rows = [initial_rows, estimate_mean(&profile)];

        let kept = (views.iter().enumerate()).filter(|(index, _)| !change.removed.contains(index));
        let kept_views = Vec::from_iter(kept.map(|(_, own)| own.view.id));
        (report.added_count, report.kept_count) = (change.added.len(), kept_views.len());
        (report.removed_count, report.stored_percent) =
            (change.removed.len(), change.stored_percent);
        let mut operations = vec![Operation::RequireSchemaVersion {
            table: table.id,
            version: table.definition.alterations.earlier_schemas.len() as u16,
        }];
        for name in change
            .removed_indexes
            .iter()
            .map(|x| &indexes[*x].view.name)
        {
            report.dropped_indexes.push(name.clone());
            operations.push(Operation::DropView {
                table: table.id,
                name: name.clone(),
            });
        }
        for key_columns in &change.added_indexes {
            let (name, operation) = self.define_index(key_columns, &included_columns)?;
            report.added_indexes.push(name);
            operations.push(operation);
        }
        operations.push(Operation::SetAutomaticViews {
            table: table.id,
            kept_views,
            added_plans: change.added.clone(),
        });
        operations.retain(|_| !change.is_empty());
        Ok(operations)
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_schema::{Column, DataType, Role};

    use super::*;

    #[test]
    fn indexes_omit_only_what_no_query_reads() {
        let columns = vec![
            Column::new("id", DataType::BigInt, Role::Identifier),
            Column::new("port", DataType::Integer, Role::Dimension),
            Column::new("dwell", DataType::Integer, Role::Measure),
            Column::new("arrived_at", DataType::Timestamp, Role::Time),
        ];
        let schema = TableSchema::new(columns).unwrap();
        let layout = Layout::new(&schema);
        let [id, port, dwell, time] = [0, 1, 2, 3].map(|x| layout.columns()[x].list_vectors());
        for (further, expected) in [(time, vec![1, 2, 3]), (id, vec![])] {
            let vectors = BTreeSet::from_iter([&port[..], &dwell, &further].concat());
            assert_eq!(list_included_columns(&schema, &vectors), expected);
        }
    }
}
