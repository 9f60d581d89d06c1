//! Random definitions of views and indexes, drawn with a fixed seed.

use rand::{
    RngExt,
    distr::{Distribution, weighted::WeightedIndex},
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};

use tallyhouse_schema::{ColumnIndex, Role};
use tallyhouse_views::is_comparable_number;

use super::{Choice, Search};
use crate::{
    model::{Demand, NEWEST_TIER},
    space::{Cuboid, IndexSet, iter_indexes},
};

/// The probabilities with which a new view also gets each key of a second demand.
const WIDENING_PROBABILITIES: [f64; 4] = [0.0, 0.3, 0.6, 1.0];
const MAX_INDEX_KEY_COUNT: usize = 4;

impl Search<'_> {
    /// Returns up to `count` new views and variations of those of `choice`. Demands are drawn by their cost, of
    /// which no report has more than an honest one.
    pub(super) fn draw_cuboids(&mut self, choice: &Choice, count: usize) -> Vec<Cuboid> {
        let weights = Vec::from_iter(self.items.iter().zip(&choice.costs).map(|(item, costs)| {
            let cost =
                costs[..NEWEST_TIER].iter().sum::<f64>() * f64::from(item.demand.is_answerable);
            (item.report, item.weight * cost)
        }));
        let totals = self.model.traffic.sum_by_report(weights.iter().copied());
        let limit = self.model.traffic.find_trusted_limit(totals.clone());
        let weights = weights
            .iter()
            .map(|(report, weight)| weight * limit / totals[*report].max(limit).max(1.0));
        let Ok(items) = WeightedIndex::new(weights) else {
            return Vec::new();
        };
        let chosen = (choice.chosen.iter()).filter_map(|x| self.candidates[*x].source.get_view());
        let chosen = Vec::from_iter(chosen.map(|view| view.cuboid.clone()));
        Vec::from_iter((0..count).map(|_| {
            let [own, other] = [(); 2].map(|()| self.items[items.sample(&mut self.rng)].demand);
            let mut cuboid = match chosen
                .choose(&mut self.rng)
                .filter(|_| self.rng.random_bool(0.5))
            {
                Some(cuboid) => self.vary_cuboid(cuboid.clone(), other),
                None => self.draw_cuboid(own, other),
            };
            self.normalize_cuboid(&mut cuboid);
            cuboid
        }))
    }

    /// Returns the keys of `count` indexes, if the table may get any. Each has the dimensions that two expensive
    /// demands restrict, and perhaps then a number.
    pub(super) fn draw_indexes(&mut self, choice: &Choice, count: usize) -> Vec<Vec<ColumnIndex>> {
        let table = self.model.table;
        let weights = self.items.iter().zip(&choice.costs).map(|(item, costs)| {
            item.weight * costs.iter().sum::<f64>() * f64::from(item.demand.restrictions.len() > 1)
        });
        let may_change_indexes =
            table.max_new_index_count > 0 && self.model.traffic.justifies_removal(0);
        let Some(items) = WeightedIndex::new(weights)
            .ok()
            .filter(|_| may_change_indexes)
        else {
            return Vec::new();
        };
        let get_column =
            |index: &ColumnIndex| table.schema.get_column(*index).filter(|x| !x.is_hidden());
        let is_dimension =
            |x: &ColumnIndex| get_column(x).is_some_and(|x| x.role == Role::Dimension);
        let is_sortable =
            |x: &ColumnIndex| is_dimension(x) || get_column(x).is_some_and(is_comparable_number);
        let indexes = (0..count).map(|_| {
            let mut keys = Vec::new();
            for _ in 0..2 {
                let restrictions = self.items[items.sample(&mut self.rng)]
                    .demand
                    .restrictions
                    .iter();
                let mut own = Vec::from_iter(
                    restrictions
                        .map(|x| x.column)
                        .filter(|x| is_sortable(x) && !keys.contains(x)),
                );
                own.shuffle(&mut self.rng);
                own.sort_by_key(|column| !is_dimension(column));
                keys.extend(own);
            }
            let dimension_count = keys.iter().take_while(|x| is_dimension(x)).count();
            keys.truncate(MAX_INDEX_KEY_COUNT.min(dimension_count + 1));
            keys
        });
        indexes.filter(|keys| keys.len() > 1).collect()
    }

    /// Gives `cuboid` a variant of each key of `demand` that serves it, each with the `probability`.
    fn add_keys(&mut self, cuboid: &mut Cuboid, demand: &Demand, probability: f64) {
        // A day of several runs has few more cells than each of them, and serves any window.
        let table = self.model.table;
        let has_days = table.count_day_rows() > table.count_run_rows() || self.rng.random_bool(0.5);
        let window_terms = demand.window_terms.iter().flatten().filter(|_| has_days);
        for term in demand.terms.iter().chain(window_terms) {
            let position = cuboid.keys.iter().position(|(key, _)| *key == term.key);
            if position.is_some_and(|x| term.outcomes[cuboid.keys[x].1].is_some())
                || !self.rng.random_bool(probability)
            {
                continue;
            }
            let is_exact = |x: &usize| term.outcomes[*x].is_some_and(|own| own.count == 0.0);
            let variants = 0..term.outcomes.len();
            let needs_exact = self.rng.random_bool(0.7) && variants.clone().any(|x| is_exact(&x));
            let serving =
                variants.filter(|x| term.outcomes[*x].is_some() && (is_exact(x) || !needs_exact));
            let variant = serving
                .choose(&mut self.rng)
                .expect("some variant serves each term");
            match position {
                Some(position) => cuboid.keys[position].1 = variant,
                None => cuboid.keys.push((term.key, variant)),
            }
        }
    }

    /// Returns some of the aggregates that are most in demand.
    fn draw_frequent_aggregates(&mut self) -> IndexSet {
        let count = self.rng.random_range(0..=self.model.space.aggregates.len());
        !IndexSet::MAX.unbounded_shl(count as u32)
    }

    /// Returns a view that serves `own`, and has some of what `other` needs.
    fn draw_cuboid(&mut self, own: &Demand, other: &Demand) -> Cuboid {
        let further_aggregates = match self.rng.random_range(0..4) {
            0 => 0,
            1 => other.aggregates,
            _ => self.draw_frequent_aggregates(),
        };
        let mut cuboid = Cuboid {
            keys: Vec::new(),
            aggregates: own.aggregates | further_aggregates,
        };
        let probability = *WIDENING_PROBABILITIES.choose(&mut self.rng).unwrap_or(&0.0);
        self.add_keys(&mut cuboid, other, probability);
        self.add_keys(&mut cuboid, own, 1.0);
        cuboid.keys.shuffle(&mut self.rng);
        // The keys that `own` restricts come first, and then those with the fewest values.
        let keys = &self.model.space.keys;
        let is_time_first = self.rng.random_bool(0.3);
        cuboid.keys.sort_by_key(|(key, variant)| {
            let is_restricted = keys[*key]
                .get_column()
                .is_some_and(|x| own.find_restriction(x).is_some());
            match (keys[*key].is_time, is_restricted) {
                (true, false) => u64::from(!is_time_first) * u64::MAX,
                (_, true) => 1,
                (false, false) => 1 + keys[*key].variants[*variant].power_sums[0] as u64,
            }
        });
        cuboid
    }

    /// Changes the aggregates, the order, or one key of `cuboid`.
    fn vary_cuboid(&mut self, mut cuboid: Cuboid, other: &Demand) -> Cuboid {
        let position = (0..cuboid.keys.len()).choose(&mut self.rng);
        match (self.rng.random_range(0..8), position) {
            (0, _) => cuboid.aggregates |= other.aggregates,
            (1, _) => {
                let removed = iter_indexes(cuboid.aggregates).choose(&mut self.rng);
                cuboid.aggregates &= !removed.map_or(0, |index| 1 << index);
            }
            (2, Some(position)) => cuboid.keys[..=position].rotate_right(1),
            (3 | 4, Some(position)) => {
                let (key, variant) = &mut cuboid.keys[position];
                *variant = self
                    .rng
                    .random_range(0..self.model.space.keys[*key].variants.len());
            }
            (5, Some(position)) if !self.model.space.keys[cuboid.keys[position].0].is_time => {
                cuboid.keys.remove(position);
            }
            _ => self.add_keys(&mut cuboid, other, 0.5),
        }
        cuboid
    }

    /// Moves the keys that prune nothing to the end, so that equal views have equal definitions.
    fn normalize_cuboid(&self, cuboid: &mut Cuboid) {
        let is_sort_key =
            |(key, x): &(usize, usize)| self.model.space.keys[*key].variants[*x].is_sort_key;
        (cuboid.keys).sort_by_key(|own| (!is_sort_key(own)).then_some(own.0));
    }
}
