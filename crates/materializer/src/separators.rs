//! The check that a grant would show the rows that share each separator of a view.
//!
//! A separator is derived for 256 rows of any number of contributors. Under a stricter suppression
//! rule, a holder counts them before it shows a search tree. It shows all of a tree's separators or
//! none, so that the outcome does not depend on the filter and locates no withheld key.

use std::{cmp::Reverse, collections::BTreeSet};

use tallyhouse_plan::Suppression;
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_schema::Dictionaries;
use tallyhouse_views::{KeyRange, NULL_KEY, Separator, SortKey};

use crate::{PreparedView, UsableView, ViewFile, ViewReader, sort_keys::KeyDecoder};

/// The rows of a unit that share one separator.
struct SharedRows {
    range: KeyRange,
    row_count: u64,
    /// At most `min_contributors` of them.
    contributors: BTreeSet<i128>,
}

/// Returns, in order, the ranges of `separators` that contain no other. Ranges of prefixes are nested
/// or disjoint, so these are disjoint, and each other range has the rows of one of them.
fn list_innermost_ranges(separators: &[Separator], key_count: usize) -> Vec<KeyRange> {
    let mut ranges = Vec::from_iter(separators.iter().map(|x| x.to_prefix_range(key_count)));
    ranges.sort_by_key(|range| (range.high, Reverse(range.low)));
    ranges.dedup_by(|outer, inner| outer.low <= inner.low);
    ranges
}

impl ViewReader<'_> {
    /// Returns the number of keys of the finest search tree of `file` that the requester may see.
    /// `content` names the unit that `file` was derived from.
    pub(crate) fn count_visible_keys(
        &self,
        content: Digest,
        file: &ViewFile,
        usable: &UsableView,
        dictionaries: &Dictionaries,
    ) -> Option<usize> {
        let Some(rule) = usable.separator_rule else {
            return Some(usable.key_count);
        };
        let mut outcomes = file.separator_checks.lock();
        for key_count in (1..=usable.key_count).rev() {
            let is_visible = outcomes.get(&(rule, key_count)).copied().or_else(|| {
                let ranges = list_innermost_ranges(file.tree.separators(), key_count);
                let keys = &usable.get_keys()[..key_count];
                self.check_ranges(content, &usable.view, keys, ranges, rule, dictionaries)
            })?;
            outcomes.insert((rule, key_count), is_visible);
            if is_visible {
                return Some(key_count);
            }
        }
        Some(0)
    }

    /// Returns whether `rule` shows the unit's rows in each of the sorted, disjoint `ranges` of `keys`.
    /// It holds the keys of one block at a time.
    fn check_ranges(
        &self,
        content: Digest,
        view: &PreparedView,
        keys: &[SortKey],
        ranges: Vec<KeyRange>,
        rule: Suppression,
        dictionaries: &Dictionaries,
    ) -> Option<bool> {
        let mut pending = Vec::from_iter(ranges.into_iter().map(|range| SharedRows {
            range,
            row_count: 0,
            contributors: BTreeSet::new(),
        }));
        let blocks = match self.units.open_unit(content).ok()?.info().level {
            Level::Segment => self.units.get_summary(content)?.children,
            _ => [content].into(),
        };
        let min_contributors = rule.contributors.map_or(0, |x| x.min_count as usize);
        let contributor_key = rule.contributors.map(|minimum| SortKey {
            column: minimum.column,
            divisor: 1,
        });
        for block in blocks.iter() {
            if pending.is_empty() {
                break;
            }
            let block = self.units.open_unit(*block).ok()?;
            let read_column = |key: &SortKey| {
                let read_vector = |vector| block.read_dense_vector(vector);
                let decoder = KeyDecoder::new(*key, &view.table_layout, dictionaries);
                decoder.compute_values(read_vector).ok()
            };
            let columns = keys.iter().chain(&contributor_key).map(read_column);
            let columns: Vec<_> = columns.collect::<Option<_>>()?;
            for row in 0..block.info().row_count as usize {
                let read_keys = || columns[..keys.len()].iter().map(|values| &values[row]);
                let index =
                    pending.partition_point(|x| read_keys().gt(&x.range.high[..keys.len()]));
                if let Some(shared) = pending.get_mut(index)
                    && read_keys().ge(&shared.range.low[..keys.len()])
                {
                    shared.row_count += 1;
                    if shared.contributors.len() < min_contributors {
                        let contributor = Some(columns[keys.len()][row]);
                        (shared.contributors).extend(contributor.filter(|x| *x != NULL_KEY));
                    }
                }
            }
            pending.retain(|x| !rule.shows_group(x.row_count, x.contributors.len() as u64));
        }
        Some(pending.is_empty())
    }
}
