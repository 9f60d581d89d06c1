//! The lines of `EXPLAIN` about the views that a plan, or each of its parts, can read.

use std::cmp::Reverse;

use tallyhouse_circuit::split::{Branch, PartId, Split, Thresholds};
use tallyhouse_client_types::{ClientError, TableSnapshot};
use tallyhouse_ledger_types::ManifestUnit;
use tallyhouse_plan::{Expr, ViewKind};
use tallyhouse_rpc::messages::state::HeaderChoice;
use tallyhouse_verifier::CompiledQuery;
use tallyhouse_views::ViewLayout;

use super::{MergedView, count_merged_segments, format_keys, list_page_counts};
use crate::{Client, definition::get_kind_name};

/// Dozens can answer a simple query.
const MAX_LISTED_AUTOMATIC_VIEWS: usize = 3;

/// The views of a table, each with its layout, and the units that a query reads.
struct ViewCatalog<'a> {
    views: Vec<(&'a MergedView, ViewLayout)>,
    units: &'a [ManifestUnit],
}

impl Client {
    /// Describes the units that `query` reads, and the views that workers can read instead.
    pub(crate) async fn explain_views(
        &self,
        table: &TableSnapshot,
        query: &CompiledQuery,
    ) -> Result<Vec<String>, ClientError> {
        let (selection, header) = (
            query.manifest_query().clone(),
            HeaderChoice::AtHeight(table.header().height),
        );
        let (views, units) = self.read_views(selection, header).await?;
        let (geometry, schema) = (query.circuit().geometry(), &table.table.definition.schema);
        let views = views.iter().filter_map(|merged| {
            Some((
                merged,
                ViewLayout::new(geometry, schema, &merged.0.definition).ok()?,
            ))
        });
        let hides_true_values = query.hides_true_values(&table.access);
        let views =
            views.filter(|(_, layout)| !(hides_true_values && query.groups_by_measure(layout)));
        let catalog = ViewCatalog {
            views: views.collect(),
            units: &units,
        };
        let row_count: u64 = units.iter().map(|x| u64::from(x.info.row_count)).sum();
        let mut lines = vec![format!("  Covers {} units: {row_count} rows", units.len())];
        lines.extend(
            catalog
                .describe_views(query)
                .map(|line| format!("  {line}")),
        );
        let parts = catalog.list_parts(query).unwrap_or_default();
        for (number, (id, part)) in (1..).zip(&parts) {
            let label = describe_part(query, id);
            lines.push(format!("  Or part {number} of {}: {label}", parts.len()));
            lines.extend(
                catalog
                    .describe_views(part)
                    .map(|line| format!("    {line}")),
            );
        }
        Ok(lines)
    }
}

fn describe_part(query: &CompiledQuery, id: &PartId) -> String {
    let circuit = query.circuit();
    let format_columns = |expressions: &mut dyn Iterator<Item = &Expr>| {
        let columns = expressions.flat_map(Expr::list_columns);
        let names = columns.filter_map(|x| Some(circuit.schema.get_column(x)?.name.as_str()));
        Vec::from_iter(names).join(", ")
    };
    let aggregates = match id.branch {
        Branch::Unfiltered(ref filters) if filters.is_empty() => "all aggregates".into(),
        Branch::Unfiltered(_) => "the row counts and the other aggregates".into(),
        Branch::Filtered(filter) => {
            let columns = format_columns(&mut circuit.sums.get(filter).into_iter());
            format!("the aggregates with a FILTER on {columns}")
        }
    };
    let conjuncts = circuit.list_branch_conjuncts(&id.branch);
    let indexes = (id.thresholds.keys()).filter(|index| id.boundary.is_none_or(|x| x == **index));
    let columns = format_columns(&mut indexes.filter_map(|index| conjuncts.get(*index)));
    match id.boundary {
        _ if id.thresholds.is_empty() => aggregates,
        None => format!("{aggregates}, in the buckets of {columns} that pass as a whole"),
        Some(_) => format!("{aggregates}, in the other buckets of {columns}"),
    }
}

impl ViewCatalog<'_> {
    fn has_rollup(&self, query: &CompiledQuery) -> bool {
        (self.views.iter()).any(|(_, layout)| {
            layout.get_rollup().is_some() && query.check_layout(layout).is_some()
        })
    }

    /// Returns the parts of `query`, if a materialized view answers the first of them and none answers all.
    fn list_parts(&self, query: &CompiledQuery) -> Option<Vec<(PartId, CompiledQuery)>> {
        let (circuit, filters) = (query.circuit(), query.circuit().list_separable_filters());
        (query.allows_split() && !self.has_rollup(query)).then_some(())?;
        let find_thresholds = |branch: Branch| {
            let rollups = self.views.iter().filter_map(|(_, x)| x.get_rollup());
            let choices = rollups.map(|rollup| circuit.find_thresholds(&branch, rollup));
            let mut choices = std::iter::once(Thresholds::new()).chain(choices);
            choices.find(|thresholds| {
                let part = query.derive_part(branch.list_parts(thresholds).remove(0).into());
                part.is_ok_and(|part| self.has_rollup(&part))
            })
        };
        let split = Split {
            filters: (filters.iter())
                .map(|x| {
                    (
                        *x,
                        find_thresholds(Branch::Filtered(*x)).unwrap_or_default(),
                    )
                })
                .collect(),
            thresholds: find_thresholds(Branch::Unfiltered(filters))?,
        };
        let ids = split.list_parts().ok()?.into_iter();
        (ids.map(|id| Some((id.clone(), query.derive_part(id.into()).ok()?)))).collect()
    }

    fn describe_views(&self, query: &CompiledQuery) -> impl Iterator<Item = String> {
        let (mut automatic, declared): (Vec<_>, Vec<_>) = (self.views.iter())
            .partition(|((view, _), _)| view.definition.kind == ViewKind::Automatic);
        automatic.sort_by_key(|((_, generations), _)| {
            let page_count: u64 = generations.iter().map(|x| u64::from(x.page_count)).sum();
            (Reverse(count_merged_segments(generations)), page_count)
        });
        let describe =
            |(merged, layout): &(&MergedView, _)| self.describe_view(query, merged, layout);
        let automatic = automatic
            .into_iter()
            .filter_map(describe)
            .take(MAX_LISTED_AUTOMATIC_VIEWS);
        declared.into_iter().filter_map(describe).chain(automatic)
    }

    /// Returns `None` if `query` cannot use the view.
    fn describe_view(
        &self,
        query: &CompiledQuery,
        merged @ (view, generations): &MergedView,
        layout: &ViewLayout,
    ) -> Option<String> {
        let (geometry, schema) = (query.circuit().geometry(), &query.circuit().schema);
        let mut keys = layout.get_keys().to_vec();
        keys.retain(|key| query.filter().restricts_column(key.column));
        let decided_columns = (query.check_layout(layout))
            .filter(|_| layout.get_rollup().is_some() || !keys.is_empty())?;
        let serves_days = |days| {
            let facts = query.filter().describe_unit(&days);
            decided_columns
                .iter()
                .all(|x| facts.outcomes.contains_key(x))
                && layout.can_select_live_rows(&query.circuit().layout, &facts)
        };
        let is_served =
            |x: &&ManifestUnit| serves_days(query.list_column_days(x.info.days, &x.column_days));
        let mut page_counts =
            list_page_counts(geometry, merged, self.units.iter().filter(is_served));
        page_counts.retain(|count| *count > 0);
        let mut line = format!(
            "Can use {} {} for {} units: {} rows",
            get_kind_name(view.definition.kind),
            view.name,
            page_counts.len(),
            page_counts.into_iter().map(u64::from).sum::<u64>() << geometry.page_bits,
        );
        if !keys.is_empty() {
            line += &format!(
                ", of which only the pages that can pass by {}",
                format_keys(schema, &keys)
            );
        }
        let usable = Vec::from_iter(generations.iter().filter(|generation| {
            let days = query.list_column_days(generation.days, &generation.column_days);
            query.filter().selects_unit(&days) && serves_days(days)
        }));
        if !usable.is_empty() {
            line += &format!(
                "; or {} generations of {} segments: {} rows",
                usable.len(),
                count_merged_segments(usable.iter().copied()),
                usable.iter().map(|x| u64::from(x.page_count)).sum::<u64>() << geometry.page_bits,
            );
        }
        Some(line)
    }
}
