//! The choice among the candidates of a search.
//!
//! A choice by gain for each share of the budget takes many narrow views first, which later wide ones make
//! redundant. So each resource has a price, views are taken by their gain beyond that price, and the prices move
//! until the resources last.

use std::collections::BinaryHeap;

use rayon::prelude::*;

use super::{Candidate, Search, Source};
use crate::{
    model::{Resources, TierCosts, select_least},
    traffic::{Origin, PAYBACK_PERIOD_S},
};

/// A shorter observation does not count as a higher rate.
const MIN_DURATION_S: f64 = 60.0;
/// An existing view stays unless another is this much better, and until it saves this much less than a
/// new one must.
const INCUMBENT_FACTOR: f64 = 3.0;
/// A price changes by at most this factor in one step.
const MAX_PRICE_CHANGE: f64 = 4.0;

/// A set of candidates.
pub(crate) struct Choice {
    /// Indexes into [`Search::candidates`], the best first.
    pub chosen: Vec<usize>,
    pub used: Resources,
    /// Those of each item.
    pub(super) costs: Vec<TierCosts>,
}

impl Choice {
    /// Has no effect if the candidate is chosen, or exceeds `limits`.
    pub fn add_candidate(&mut self, search: &Search, index: usize, limits: &Resources) {
        let candidate = &search.candidates[index];
        if self.has_room(candidate, limits) && !self.chosen.contains(&index) {
            self.chosen.push(index);
            self.used = std::array::from_fn(|x| self.used[x] + candidate.resources[x]);
            for (item, costs) in &candidate.costs {
                let own = &mut self.costs[*item as usize];
                *own = select_least(*own, costs.map(f64::from));
            }
        }
    }

    fn has_room(&self, candidate: &Candidate, limits: &Resources) -> bool {
        (0..limits.len()).all(|x| self.used[x] + candidate.resources[x] <= limits[x])
    }
}

impl Search<'_> {
    fn create_empty_choice(&self) -> Choice {
        Choice {
            chosen: Vec::new(),
            used: [0.0; _],
            costs: self.items.iter().map(|item| item.base_costs).collect(),
        }
    }

    /// Returns what a candidate saves beyond `choice`, without its largest saving for one query. That predicts its
    /// gain for later queries, whereas the whole sum favours a view that fits one rare query.
    fn estimate_gain(&self, index: usize, choice: &Choice) -> f64 {
        let (candidate, mut total, mut largest) = (&self.candidates[index], 0.0, 0.0f64);
        let get_report = |item: u32| self.items[item as usize].report;
        for costs in (candidate.costs).chunk_by(|x, y| get_report(x.0) == get_report(y.0)) {
            let (mut gain, mut own_largest) = (0.0, 0.0f64);
            for (item, own) in costs {
                let savings = std::iter::zip(choice.costs[*item as usize], own);
                let saving: f64 = savings.map(|(x, y)| (x - f64::from(*y)).max(0.0)).sum();
                gain += saving * self.items[*item as usize].weight;
                own_largest = own_largest.max(saving);
            }
            total += gain.min(candidate.max_reported_gain);
            largest = largest.max(own_largest.min(candidate.max_reported_gain));
        }
        let gain = match self.model.traffic.origin {
            Origin::Grants => total,
            Origin::OwnerLog | Origin::Coordinators => total - largest,
        };
        match matches!(candidate.source, Source::View(_, Some(_))) {
            true => INCUMBENT_FACTOR * gain,
            false => gain,
        }
    }

    /// Returns the part of a candidate's derivation that the observed queries must repay, and the price of its
    /// resources, which includes that.
    fn compute_prices(&self, index: usize) -> [f64; 2] {
        let resources = &self.candidates[index].resources;
        let payback =
            resources[1] * self.model.traffic.duration_s.max(MIN_DURATION_S) / PAYBACK_PERIOD_S;
        let prices = (0..resources.len()).map(|x| self.prices[x] * resources[x] / self.limits[x]);
        [payback, payback + prices.sum::<f64>()]
    }

    /// Returns the gain of a candidate over its price, or 0 if it would not repay its derivation.
    pub(super) fn compute_ratio(&self, index: usize, choice: &Choice) -> f64 {
        let (gain, [payback, price]) = (
            self.estimate_gain(index, choice),
            self.compute_prices(index),
        );
        if gain > payback { gain / price } else { 0.0 }
    }

    /// Adds the candidate with the highest positive score until none fits. A score only falls when another
    /// candidate is added, so only the highest earlier one is computed again.
    fn add_greedily(
        &self,
        mut choice: Choice,
        limits: &Resources,
        compute_score: impl Fn(usize, &Choice) -> f64 + Sync,
    ) -> Choice {
        // Non-negative floats have the order of their bits.
        let rank_candidate =
            |index, choice: &Choice| (compute_score(index, choice).max(0.0).to_bits(), index);
        let indexes = (0..self.candidates.len()).into_par_iter();
        let ranks: Vec<_> = indexes.map(|x| rank_candidate(x, &choice)).collect();
        let mut queue = BinaryHeap::from(ranks);
        while let Some((1.., index)) = queue.pop() {
            if choice.has_room(&self.candidates[index], limits) {
                match rank_candidate(index, &choice) {
                    (0, _) => {}
                    rank if queue.peek() > Some(&rank) => queue.push(rank),
                    _ => choice.add_candidate(self, index, limits),
                }
            }
        }
        choice
    }

    /// Returns `choice` with the further candidates that fit, by their ratios.
    fn fill_choice(&self, choice: Choice, limits: &Resources) -> Choice {
        self.add_greedily(choice, limits, |x, choice| self.compute_ratio(x, choice))
    }

    pub fn choose_by_ratio(&self, limits: &Resources) -> Choice {
        self.fill_choice(self.create_empty_choice(), limits)
    }

    /// Chooses within the limits, and adjusts the prices.
    pub(super) fn choose_at_prices(&mut self) -> Choice {
        let compute_surplus =
            |x, choice: &Choice| self.estimate_gain(x, choice) - self.compute_prices(x)[1];
        let Choice { chosen, used, .. } = self.add_greedily(
            self.create_empty_choice(),
            &[f64::INFINITY; _],
            compute_surplus,
        );
        for ((price, used), limit) in self.prices.iter_mut().zip(used).zip(self.limits) {
            let usage = used / limit;
            *price *= (usage * usage).clamp(1.0 / MAX_PRICE_CHANGE, MAX_PRICE_CHANGE);
        }
        let mut choice = self.create_empty_choice();
        (chosen.into_iter()).for_each(|index| choice.add_candidate(self, index, &self.limits));
        self.fill_choice(choice, &self.limits)
    }
}
