//! The keys and aggregates that views may have. Their definitions are public, so this decides what they reveal.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_plan::{Expr, QueryPlan};
use tallyhouse_primitives::codec;
use tallyhouse_schema::Layout;

use crate::{
    Feature, TableProfile, Traffic, build_view_plan,
    key::Key,
    list_view_features,
    observation::convert_to_share,
    traffic::{Origin, Reporters},
};

/// Bit `i` stands for key `i`, or for aggregate `i`, of a [`ViewSpace`].
pub(crate) type IndexSet = u64;
pub(crate) const MAX_KEY_COUNT: usize = IndexSet::BITS as usize;

/// The definition of an automatic view.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cuboid {
    /// The index of each key and of its variant. The view is sorted by its sort keys in this order.
    pub keys: Vec<(usize, usize)>,
    pub aggregates: IndexSet,
}

/// Both lists are in descending order of demand, and omit what exceeds an [`IndexSet`].
pub(crate) struct ViewSpace {
    pub keys: Vec<Key>,
    /// Each with the mean bits of its value in one row.
    pub aggregates: Vec<(Feature, f64)>,
    /// One for each existing view.
    pub existing: Vec<Cuboid>,
}

/// The queries that have one [shape](Feature::to_shape).
struct ShapeUse {
    shape: Feature,
    /// Whether an existing definition has it.
    is_public: bool,
    reporters: Reporters,
    /// The share of the table that each query scans, after the index of its report.
    scans: Vec<(usize, f64)>,
    /// The total of those shares for each of its constants.
    constants: BTreeMap<i128, f64>,
}

pub(crate) fn iter_indexes(set: IndexSet) -> impl Iterator<Item = usize> {
    let remove_lowest = |set: &IndexSet| Some(set & set.wrapping_sub(1));
    let sets = std::iter::successors(Some(set), remove_lowest).take_while(|set| *set != 0);
    sets.map(|set| set.trailing_zeros() as usize)
}

fn find_use<'a>(uses: &'a mut BTreeMap<Vec<u8>, ShapeUse>, feature: &Feature) -> &'a mut ShapeUse {
    let shape = feature.to_shape();
    uses.entry(codec::encode(&shape)).or_insert(ShapeUse {
        shape,
        is_public: false,
        reporters: Reporters::new(),
        scans: Vec::new(),
        constants: BTreeMap::new(),
    })
}

/// Returns the shapes that definitions may have, in descending order of demand.
fn list_shapes(
    table: &TableProfile,
    traffic: &Traffic,
    existing: &[Vec<Feature>],
) -> Vec<ShapeUse> {
    let mut uses = BTreeMap::new();
    (existing.iter().flatten()).for_each(|feature| find_use(&mut uses, feature).is_public = true);
    for (report, query) in &traffic.queries {
        let branches = query.list_branches().into_iter();
        let features = branches.flat_map(|x| x.features).flatten().flatten();
        let features = BTreeMap::from_iter(features.map(|x| (codec::encode(&x), x)));
        for feature in features.values() {
            let (own, share) = (
                find_use(&mut uses, feature),
                convert_to_share(query.scan_ppm),
            );
            (own.reporters
                .entry(query.buyer)
                .or_insert_with(BTreeSet::new))
            .insert(*report);
            own.scans.push((*report, share));
            let constant = match feature {
                Feature::Threshold(_, threshold) => *threshold,
                Feature::Bound(bound) => bound.threshold,
                Feature::Code(_, code) => i128::from(*code),
                _ => continue,
            };
            *own.constants.entry(constant).or_default() += share;
        }
    }
    let layout = Layout::new(table.schema);
    let may_publish = |own: &ShapeUse| match traffic.origin {
        Origin::OwnerLog | Origin::Grants => true,
        Origin::Coordinators => {
            own.is_public
                || traffic.has_enough_buyers(&own.reporters) && !own.shape.has_arbitrary_constant()
        }
    };
    let uses = uses.into_values();
    let uses = uses.filter(|own| may_publish(own) && own.shape.is_valid(table.schema, &layout));
    let mut uses = Vec::from_iter(uses.map(|x| (traffic.sum_trusted(x.scans.iter().copied()), x)));
    uses.sort_by(|left, right| right.0.total_cmp(&left.0));
    uses.into_iter().map(|(_, own)| own).collect()
}

impl ViewSpace {
    pub fn new(table: &TableProfile, traffic: &Traffic) -> Self {
        let (schema, sample) = (table.schema, table.sample);
        let existing = Vec::from_iter(
            table
                .views
                .iter()
                .map(|x| list_view_features(x.plan, schema)),
        );
        let mut space = Self {
            keys: Vec::new(),
            aggregates: Vec::new(),
            existing: Vec::new(),
        };
        for own in list_shapes(table, traffic, &existing) {
            let Some(input) = own.shape.to_key_input() else {
                let bits = match &own.shape {
                    Feature::Extreme(_, column) => sample.estimate_bits(&Expr::Value(*column)),
                    Feature::Sum(summand) => sample.estimate_bits(summand),
                    _ => unreachable!("every other feature has a key"),
                };
                space.aggregates.push((own.shape, bits));
                continue;
            };
            if space.find_key(&input).is_none() && space.keys.len() < MAX_KEY_COUNT {
                space.keys.push(Key::new(input.clone(), schema, sample));
            }
            if let Some(key) = space.find_key(&input).filter(|_| !own.scans.is_empty()) {
                let demands = (traffic.origin == Origin::OwnerLog).then_some(&own.constants);
                space.keys[key].add_variants(schema, &own.shape, demands);
            }
        }
        space.aggregates.truncate(IndexSet::BITS as usize);
        for features in existing {
            let (keys, aggregates, _) = space.divide_features(&features);
            let add_variant = |(key, own): (usize, _)| (key, space.keys[key].add_variant(own));
            let keys = keys.into_iter().map(add_variant).collect();
            space.existing.push(Cuboid { keys, aggregates });
        }
        space
    }

    pub fn find_key(&self, input: &Expr) -> Option<usize> {
        self.keys.iter().position(|key| key.input == *input)
    }

    /// Returns the `features` of each key in order of first occurrence, the aggregates, and whether those are all.
    pub fn divide_features(
        &self,
        features: &[Feature],
    ) -> (Vec<(usize, Vec<Feature>)>, IndexSet, bool) {
        let (mut keys, mut aggregates) = (Vec::<(usize, Vec<Feature>)>::new(), 0);
        let mut add_feature = |feature: &Feature| {
            let Some(input) = feature.to_key_input() else {
                aggregates |= 1 << self.aggregates.iter().position(|x| x.0 == *feature)?;
                return Some(());
            };
            let key = self.find_key(&input)?;
            match keys.iter_mut().find(|(other, _)| *other == key) {
                Some((_, own)) => own.push(feature.clone()),
                None => keys.push((key, vec![feature.clone()])),
            }
            Some(())
        };
        let is_complete = features.iter().filter_map(&mut add_feature).count() == features.len();
        (keys, aggregates, is_complete)
    }

    pub fn build_plan(&self, cuboid: &Cuboid) -> QueryPlan {
        let keys = (cuboid.keys.iter()).flat_map(|(key, x)| &self.keys[*key].variants[*x].features);
        build_view_plan(keys.chain(iter_indexes(cuboid.aggregates).map(|x| &self.aggregates[x].0)))
    }
}
