//! The views that one requester's query may read, and the separators that it may see.

use std::{cmp::Reverse, sync::Arc};

use tallyhouse_ledger_types::{Access, Unit, ViewAttestation};
use tallyhouse_plan::{DimensionUse, RowFacts, Suppression};
use tallyhouse_schema::ColumnIndex;
use tallyhouse_verifier::{CompiledQuery, allows_separators};
use tallyhouse_views::{Cover, SortKey, build_count_plan};

use crate::PreparedView;

/// A query may read this many automatic views, and one more if none of those serves all windows.
const MAX_USABLE_CUBOIDS: usize = 3;
/// Bounds the time of the choice.
const MAX_CHECKED_CUBOIDS: usize = 32;

/// A view that can answer a query, and may save work.
#[derive(Clone)]
pub struct UsableView {
    pub view: Arc<PreparedView>,
    /// The number of leading sort keys whose separators the requester may see.
    pub key_count: usize,
    /// Set if the requester's grant could withhold the rows that share a separator. A holder then
    /// lowers `key_count` for each unit in which it does.
    pub separator_rule: Option<Suppression>,
    /// The columns whose conditions the days of a unit must decide.
    decided_columns: Vec<ColumnIndex>,
    /// The first key of an index, if the filter selects a range of that number, date or timestamp.
    range_column: Option<ColumnIndex>,
}

impl UsableView {
    pub fn serves_unit(&self, facts: &RowFacts) -> bool {
        (self.decided_columns.iter()).all(|column| facts.outcomes.contains_key(column))
            && (self.view.layout).can_select_live_rows(&self.view.table_layout, facts)
    }

    /// The holder of a shard lacks the rows by which [`Self::separator_rule`] is checked.
    pub fn can_read_shards(&self) -> bool {
        self.separator_rule.is_none() || self.key_count == 0
    }

    /// Returns the unit's own attestation of the view, or else an inherited one, if it has pages.
    pub fn find_attestation(&self, unit: &Unit) -> Option<ViewAttestation> {
        let ids = [self.view.id, self.view.id.to_inherited()];
        let attestation = ids.into_iter().find_map(|id| unit.find_attestation(id));
        let is_readable = !unit.id.is_shard() || self.can_read_shards();
        attestation.filter(|attestation| attestation.page_count > 0 && is_readable)
    }

    /// Returns whether `cover` reads this view of `unit`, and shows only separators that the
    /// requester may see.
    pub fn allows_cover(&self, unit: &Unit, cover: &Cover) -> bool {
        self.find_attestation(unit)
            .is_some_and(|x| x.view == cover.get_attested_view())
            && cover.count_keys() <= self.key_count
    }

    /// Returns how many pages of a unit with these `facts` cost as much to prove as `page_count` pages
    /// of the view. Only the two pages at the ends of a range compare its column, and a comparison is
    /// about a third of a row's cost.
    pub fn estimate_equivalent_pages(&self, facts: &RowFacts, page_count: f64) -> f64 {
        match self
            .range_column
            .filter(|column| !facts.outcomes.contains_key(column))
        {
            Some(_) => page_count - (page_count - 2.0).max(0.0) / 3.0,
            None => page_count,
        }
    }

    pub fn get_keys(&self) -> &[SortKey] {
        &self.view.layout.get_keys()[..self.key_count]
    }

    /// Returns whether it is a materialized view that the owner has declared, and that serves all units.
    pub fn is_complete_rollup(&self) -> bool {
        !self.is_index() && !self.view.is_automatic() && self.decided_columns.is_empty()
    }

    /// Returns whether its rows have the codes of `column`, which a proof of a code limit reads.
    pub fn has_codes(&self, column: ColumnIndex) -> bool {
        let layout = self.view.table_layout.get_column(column);
        layout.is_some_and(|layout| {
            layout
                .list_vectors()
                .iter()
                .all(|x| self.view.vectors.contains(x))
        })
    }

    pub fn is_index(&self) -> bool {
        self.view.layout.get_rollup().is_none()
    }
}

/// Returns the usable ones of `views`, those that are likely to read the fewest rows first. `access`
/// is the requester's, and the caller has checked that its current grant allows `query`. Of the automatic
/// views it returns only the first few that are usable.
pub fn list_usable_views(
    views: Vec<Arc<PreparedView>>,
    query: &CompiledQuery,
    access: Option<&Access>,
) -> Vec<UsableView> {
    list_usable_views_with(views, query, access, |view| {
        query.check_layout(&view.layout)
    })
}

/// As [`list_usable_views`], with an equivalent of [`CompiledQuery::check_layout`].
pub fn list_usable_views_with(
    views: Vec<Arc<PreparedView>>,
    query: &CompiledQuery,
    access: Option<&Access>,
    check_layout: impl Fn(&PreparedView) -> Option<Vec<ColumnIndex>>,
) -> Vec<UsableView> {
    let is_restricted = |key: &&SortKey| query.filter().restricts_column(key.column);
    let separator_rule = query.circuit().plan().suppression.filter(|rule| {
        !access.is_some_and(|x| x.can_select) && !allows_separators(*rule, query.table())
    });
    let hides_true_values = access.is_some_and(|x| query.hides_true_values(x));
    let check_view = |view: Arc<PreparedView>| {
        if hides_true_values && query.groups_by_measure(&view.layout) {
            return None;
        }
        let (keys, is_index) = (view.layout.get_keys(), view.layout.get_rollup().is_none());
        let min_key_count = match is_index {
            true => keys.iter().position(|key| is_restricted(&key))? + 1,
            false => 0,
        };
        // Keys after the last restricted one would cost a check, and prune nothing.
        let max_key_count = match separator_rule {
            Some(_) => (keys.iter().rposition(|key| is_restricted(&key))).map_or(0, |x| x + 1),
            None => keys.len(),
        };
        let is_visible = |count: &usize| {
            *count == 0 || access.is_some_and(|access| covers_keys(access, query, &keys[..*count]))
        };
        let range_key =
            (keys.first()).filter(|key| is_index && view.has_range_key && is_restricted(key));
        Some(UsableView {
            key_count: (min_key_count..=max_key_count).rfind(is_visible)?,
            separator_rule,
            decided_columns: check_layout(&view)?,
            range_column: range_key.map(|key| key.column),
            view,
        })
    };
    let (automatic, declared): (Vec<_>, Vec<_>) = views.into_iter().partition(|x| x.is_automatic());
    let mut usable = Vec::from_iter(declared.into_iter().filter_map(check_view));
    if !usable.iter().any(UsableView::is_complete_rollup) {
        let mut cuboids = Vec::<UsableView>::new();
        let is_complete = |x: &UsableView| x.decided_columns.is_empty();
        for view in automatic.into_iter().take(MAX_CHECKED_CUBOIDS) {
            if cuboids.len() < MAX_USABLE_CUBOIDS {
                cuboids.extend(check_view(view));
            } else if view.serves_all_windows && !cuboids.iter().any(is_complete) {
                cuboids.extend(check_view(view).filter(is_complete));
            }
        }
        // Caches are keyed by this list, so its order must not follow the sizes.
        cuboids.sort_by_key(|usable| usable.view.id);
        usable.extend(cuboids);
    }
    let indexes = usable.iter().filter(|view| view.is_index());
    let first_keys = Vec::from_iter(indexes.map(|view| view.get_keys()[0]));
    // An index that the filter restricts only by one later key reads more than one that begins with it.
    usable.retain(
        |view| match *Vec::from_iter(view.get_keys().iter().filter(is_restricted)) {
            [key] if view.is_index() => *key == view.get_keys()[0] || !first_keys.contains(key),
            _ => true,
        },
    );
    usable.sort_by_key(|view| {
        let prefix_length = view.get_keys().iter().take_while(is_restricted).count();
        (view.is_index(), Reverse(prefix_length))
    });
    usable
}

/// Separators tell roughly how many rows each range of keys has, so a requester may see them only if
/// its grant lets it count rows by those keys.
fn covers_keys(access: &Access, query: &CompiledQuery, keys: &[SortKey]) -> bool {
    let (plan, schema) = (query.get_requested_plan(), &query.table().definition.schema);
    let counts = build_count_plan(keys, schema, plan.suppression);
    let find_missing_use = |plan| access.find_missing_use(query.table(), plan).ok();
    // The claim that `query` itself needs may be later than `access`.
    let is_claimed = |missing: Option<DimensionUse>| {
        missing.is_none_or(|missing| {
            find_missing_use(plan).flatten().is_some_and(|own| {
                own == missing || own.column == missing.column && own.breakdown_row_count.is_none()
            })
        })
    };
    access.can_select
        || access.aggregate.is_some() && find_missing_use(&counts).is_some_and(is_claimed)
}
