//! What a coordinator remembers of a query.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyhouse_circuit::QueryCircuit;
use tallyhouse_plan::Expr;
use tallyhouse_primitives::Identity;
use tallyhouse_schema::ColumnIndex;

use crate::{Feature, RowSample, list_query_features};

/// The unit of a share of the table's rows.
pub(crate) const MILLION: f64 = 1e6;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObservedQuery {
    pub buyer: Identity,
    pub features: Vec<Feature>,
    /// A view without these keys serves only the generations that lie wholly in the query's window.
    pub window_keys: Vec<Feature>,
    /// The millionths of the table's rows that lie in the window.
    pub window_ppm: u32,
    /// Those of them whose segments lie wholly in it.
    pub decided_ppm: u32,
    /// The millionths of the table's rows that the query reads through its best index.
    pub scan_ppm: u32,
}

/// The segments that the days of a query select.
pub struct Window {
    /// The dates and timestamps whose conditions hold for all rows of most of those segments.
    pub columns: Vec<ColumnIndex>,
    /// Their share of all segments.
    pub share: f64,
    /// The share of all segments in which all rows pass the conditions on `columns`.
    pub decided_share: f64,
}

impl ObservedQuery {
    /// Returns `None` if no automatic view can answer the query. `indexes` has the columns by which
    /// each index of the table is sorted.
    pub fn new(
        buyer: Identity,
        circuit: &QueryCircuit,
        window: &Window,
        indexes: &[Vec<ColumnIndex>],
        sample: &RowSample,
    ) -> Option<Self> {
        let [features, window_keys] = list_query_features(circuit, &window.columns)?;
        Some(Self {
            buyer,
            features,
            window_keys,
            window_ppm: (window.share * MILLION) as u32,
            decided_ppm: (window.decided_share * MILLION) as u32,
            scan_ppm: (window.estimate_scan_share(circuit, indexes, sample) * MILLION) as u32,
        })
    }
}

impl Window {
    /// `segments` are evenly spaced. Each is `None` if the query skips it, and else has the columns
    /// whose conditions all its rows pass.
    pub fn from_segments(segments: &[Option<Vec<ColumnIndex>>]) -> Self {
        let (selected, mut counts) = (segments.iter().flatten(), BTreeMap::<_, usize>::new());
        selected
            .clone()
            .flatten()
            .for_each(|column| *counts.entry(*column).or_default() += 1);
        let selected_count = selected.count();
        counts.retain(|_, count| 2 * *count >= selected_count);
        let decided = segments
            .iter()
            .flatten()
            .filter(|x| counts.keys().all(|column| x.contains(column)));
        Self {
            decided_share: decided.count() as f64 / segments.len().max(1) as f64,
            columns: counts.into_keys().collect(),
            share: selected_count as f64 / segments.len().max(1) as f64,
        }
    }

    /// Returns the share of the table's rows that a query reads through the best of `indexes`.
    pub fn estimate_scan_share(
        &self,
        circuit: &QueryCircuit,
        indexes: &[Vec<ColumnIndex>],
        sample: &RowSample,
    ) -> f64 {
        let mut selectivities = BTreeMap::<ColumnIndex, f64>::new();
        for conjunct in circuit.plan.filter.clone().into_conjuncts() {
            if let [column] = *Vec::from_iter(conjunct.list_columns())
                && !self.columns.contains(&column)
                && !matches!(conjunct, Expr::IsValid(_))
                && indexes.iter().any(|keys| keys.contains(&column))
            {
                (selectivities.entry(column))
                    .or_insert_with(|| sample.estimate_selectivity(&conjunct));
            }
        }
        let estimate_index = |keys: &Vec<ColumnIndex>| {
            keys.iter()
                .map_while(|x| selectivities.get(x))
                .product::<f64>()
        };
        self.share * indexes.iter().map(estimate_index).fold(1.0, f64::min)
    }
}
