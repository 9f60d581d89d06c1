//! The queries from which views are chosen: an owner's log, or the reports of coordinators, of which `f` may lie.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Identity;

use crate::ObservedQuery;

/// A definition is public, so it has only the columns and expressions that this many funded buyers use.
const MIN_BUYER_COUNT: usize = 3;
/// A new view must save its derivation within this time, at the observed rate of queries.
pub(crate) const PAYBACK_PERIOD_S: f64 = 86_400.0;
/// Before this many queries, and as many for each view, or [`PAYBACK_PERIOD_S`], a view is dropped only for room.
const MIN_QUERIES_FOR_REMOVAL: usize = 2_048;
const QUERIES_PER_REMOVABLE_VIEW: usize = 64;
/// An owner's log counts as the traffic of this time.
const LOG_DURATION_S: f64 = 3_600.0;

/// The latest distinct queries that one coordinator has answered.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficReport {
    /// The time in which they arrived.
    pub duration_s: u32,
    pub queries: Vec<ObservedQuery>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// Definitions may have its constants.
    OwnerLog,
    /// Queries that the grants allow, and that no buyer has sent.
    Grants,
    Coordinators,
}

#[derive(Clone)]
pub struct Traffic<'a> {
    pub(crate) origin: Origin,
    /// Each after the index of its report, in ascending order of those.
    pub(crate) queries: Vec<(usize, &'a ObservedQuery)>,
    pub(crate) report_count: usize,
    max_faulty_count: usize,
    /// The median of the reports.
    pub(crate) duration_s: f64,
}

/// The reports that have each buyer.
pub(crate) type Reporters = BTreeMap<Identity, BTreeSet<usize>>;

impl TrafficReport {
    pub const MAX_QUERY_COUNT: usize = 1_024;
}

impl<'a> Traffic<'a> {
    /// The owner consents to definitions that have the constants of `queries`.
    pub fn from_log(queries: &'a [ObservedQuery]) -> Self {
        Self {
            origin: Origin::OwnerLog,
            queries: queries.iter().map(|query| (0, query)).collect(),
            report_count: 1,
            max_faulty_count: 0,
            duration_s: LOG_DURATION_S,
        }
    }

    /// `queries` are built from the table's grants and schema alone.
    pub fn from_grants(queries: &'a [ObservedQuery]) -> Self {
        Self {
            origin: Origin::Grants,
            ..Self::from_log(queries)
        }
    }

    /// Pools untrusted `reports` of distinct clusters. Only the queries of funded buyers count.
    pub fn from_reports(
        reports: &[&'a TrafficReport],
        max_faulty_count: usize,
        is_funded: impl Fn(Identity) -> bool,
    ) -> Self {
        let mut durations = Vec::from_iter(reports.iter().map(|report| report.duration_s));
        durations.sort_unstable();
        let queries = (reports.iter().enumerate())
            .flat_map(|(index, report)| report.queries.iter().map(move |query| (index, query)));
        Self {
            origin: Origin::Coordinators,
            queries: queries.filter(|(_, x)| is_funded(x.buyer)).collect(),
            report_count: reports.len(),
            max_faulty_count,
            duration_s: (durations.get(reports.len() / 2)).map_or(0.0, |x| f64::from(*x)),
        }
    }

    pub fn get_duration_s(&self) -> f64 {
        self.duration_s
    }

    /// Returns whether a view that none of these queries needs has stopped repaying, in a table with `view_count`.
    pub fn justifies_removal(&self, view_count: usize) -> bool {
        let query_count = self.sum_trusted(self.queries.iter().map(|(report, _)| (*report, 1.0)));
        self.duration_s >= PAYBACK_PERIOD_S
            || query_count as usize
                >= MIN_QUERIES_FOR_REMOVAL.max(QUERIES_PER_REMOVABLE_VIEW * view_count)
    }

    /// Adds up `values` by the report that each follows.
    pub(crate) fn sum_by_report(&self, values: impl Iterator<Item = (usize, f64)>) -> Vec<f64> {
        let mut totals = vec![0.0; self.report_count];
        values.for_each(|(report, value)| totals[report] += value);
        totals
    }

    /// Returns the total that more than `f` reports reach, and so an honest one.
    pub(crate) fn find_trusted_limit(&self, mut totals: Vec<f64>) -> f64 {
        totals.sort_unstable_by(|left, right| right.total_cmp(left));
        totals.get(self.max_faulty_count).copied().unwrap_or(0.0)
    }

    /// Adds up all reports, each up to [`Self::find_trusted_limit`]. So `f` reports can at most stand in for as
    /// many of the busiest honest ones.
    pub(crate) fn sum_trusted(&self, values: impl Iterator<Item = (usize, f64)>) -> f64 {
        let totals = self.sum_by_report(values);
        let limit = self.find_trusted_limit(totals.clone());
        totals.iter().map(|total| total.min(limit)).sum()
    }

    /// Returns whether enough buyers remain without the reports of any `f` coordinators.
    ///
    /// A buyer disappears only with all its reporters, so each of those accounts for an equal part of it.
    pub(crate) fn has_enough_buyers(&self, reporters: &Reporters) -> bool {
        let few_reports = (reporters.values()).filter(|own| own.len() <= self.max_faulty_count);
        let parts = few_reports.flat_map(|own| own.iter().map(|x| (*x, 1.0 / own.len() as f64)));
        let mut parts = self.sum_by_report(parts);
        parts.sort_unstable_by(|left, right| right.total_cmp(left));
        let lost_count = parts.iter().take(self.max_faulty_count).sum::<f64>() + 1e-6;
        reporters.len().saturating_sub(lost_count as usize) >= MIN_BUYER_COUNT
    }
}
