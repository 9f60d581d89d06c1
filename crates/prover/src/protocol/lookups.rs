//! The pushforwards, and the messages that `verifier::lookups` reads.

use std::ops::Range;

use tallyhouse_field::{Field, Scalar};
use tallyhouse_proof::{
    fractions::{LookupChallenges, PairChallenges},
    layout::{Layout, LookupSource},
    multilinear::iterate_powers,
    variables::{LANE_BITS, SLOT_BITS, iterate_binding_order},
};
use tracing::trace_span;

use super::{
    reduction::{prove_tree_share, send_round},
    sender::{MessageKind, Sender},
};
use crate::{
    Values,
    columns::ColumnData,
    kernels::{
        Indexes, Leaves, LookupRows, LookupSumcheck, Segment, TreeChannel, compute_pushforward,
    },
};

/// `indexes` has one entry for each look-up group of the prover's share, and `table_points` one for
/// each table.
pub(super) fn prove_pushforwards(
    sender: &mut Sender,
    layout: &Layout,
    indexes: &[Indexes],
    table_points: &[Vec<Scalar>],
) {
    let (groups, backend) = (&layout.lookup_groups, sender.backend);
    if groups.is_empty() {
        return;
    }
    #[cfg(test)]
    let indexes = &intercept_indexes(sender, indexes);
    let _span = trace_span!("pushforwards").entered();
    let own_groups = find_own_groups(sender, layout);
    let groups = &groups[own_groups.clone()];
    let mut pushforwards = vec![Scalar::ZERO; layout.count_pushforward_entries()];
    for (group, indexes) in groups.iter().zip(indexes) {
        let (point, entries) = (&table_points[group.table], group.entries.clone());
        let values = compute_pushforward(backend, indexes, point, entries.len());
        pushforwards[entries].copy_from_slice(&values);
    }
    let own_entries = (groups.iter().map(|x| x.entries.clone())).reduce(|x, y| x.start..y.end);
    sender.send_pushforwards(&mut pushforwards, own_entries.unwrap_or_default());

    let _span = trace_span!("lookups").entered();
    let challenges = LookupChallenges::draw(&mut sender.transcript);
    let rows: Vec<LookupRows> = (own_groups.zip(groups.iter().zip(indexes)))
        .map(|(index, (group, indexes))| LookupRows {
            indexes,
            length: group.entries.len(),
            shift: challenges.compute_offset(index),
            point: &table_points[group.table],
        })
        .collect();
    let denominators = challenges.list_entry_denominators(layout);
    let leaf_point = prove_tree(sender, layout, &rows, [pushforwards, denominators]);

    let mut weights = vec![Scalar::ZERO; layout.lookup_groups.len()];
    for segment in &layout.lookup_tree.segments {
        if let LookupSource::Group(group) = segment.source {
            weights[group] = (segment.split_point(&leaf_point))
                .expect("the layout is valid")
                .1;
        }
    }
    let lambda = sender.transcript.draw_scalar();
    let point = leaf_point[..layout.count_node_bits()].to_vec();
    let create_sumcheck =
        |rows: &_, point: &_| LookupSumcheck::over_nodes(backend, *rows, point, lambda);
    let mut point = prove_layer(
        sender,
        layout,
        &rows,
        SLOT_BITS,
        point,
        &weights,
        create_sumcheck,
    );

    let PairChallenges {
        selector,
        lambda,
        base,
    } = PairChallenges::draw(&mut sender.transcript);
    point.insert(LANE_BITS, selector);
    #[cfg(test)]
    let indexes = intercept_indexes(sender, indexes);
    #[cfg(test)]
    let rows = Vec::from_iter(
        (rows.iter().zip(&indexes)).map(|(rows, indexes)| LookupRows { indexes, ..*rows }),
    );
    let weights = Vec::from_iter(iterate_powers(base).take(weights.len()));
    let create_sumcheck =
        |rows: &_, point: &_| LookupSumcheck::over_pairs(backend, *rows, point, lambda);
    prove_layer(sender, layout, &rows, 1, point, &weights, create_sumcheck);
    // The verifier's last selector.
    sender.transcript.draw_scalar();
}

/// Returns the indexes of the look-up groups of the prover's share.
fn find_own_groups(sender: &Sender, layout: &Layout) -> Range<usize> {
    let tables = layout.program.get_share_tables(sender.get_share_index());
    let count_earlier = |table| layout.lookup_groups.partition_point(|x| x.table < table);
    count_earlier(tables.start)..count_earlier(tables.end)
}

/// Proves that the nodes of `rows` and the pushforwards' `entries` sum to zero, and returns the
/// leaf point.
fn prove_tree(
    sender: &mut Sender,
    layout: &Layout,
    rows: &[LookupRows],
    mut entries: [Vec<Scalar>; 2],
) -> Vec<Scalar> {
    (sender.interceptor)(MessageKind::EntryNumerators, &mut entries[0]);
    (sender.interceptor)(MessageKind::EntryDenominators, &mut entries[1]);
    // Subtracting 1 makes the zeros past the end stand for the padding denominator.
    entries[1].iter_mut().for_each(|x| *x -= Scalar::ONE);
    let (tree, share_index) = (&layout.lookup_tree, sender.get_share_index());
    let own_entries = tree
        .iterate_share(share_index)
        .find_map(|x| match &x.source {
            LookupSource::Group(_) => None,
            LookupSource::Pushforwards(range) => Some(range.clone()),
        });
    let own_entries = own_entries.unwrap_or_default();
    let entries =
        (entries.each_ref()).map(|x| ColumnData::from(Values::Field(&x[own_entries.clone()])));
    let first_group = find_own_groups(sender, layout).start;
    let read_entries = |constant, column| Leaves::Column {
        constant,
        factor: Scalar::ONE,
        column,
    };
    let segments = tree
        .iterate_share(share_index)
        .map(|segment| match segment.source {
            LookupSource::Group(group) => Segment::Lookups(rows[group - first_group]),
            LookupSource::Pushforwards(_) => Segment::Fractions {
                row_bits: segment.row_bits,
                numerator: read_entries(Scalar::ZERO, &entries[0]),
                denominator: read_entries(Scalar::ONE, &entries[1]),
            },
        });
    prove_tree_share(sender, tree, &Vec::from_iter(segments))
}

/// Proves the sum of the groups' sumchecks times `weights`, sends their children, and returns the
/// point that they end at. A sumcheck has `merged_bits` fewer variables than its table.
fn prove_layer<'a>(
    sender: &mut Sender,
    layout: &Layout,
    rows: &[LookupRows<'a>],
    merged_bits: usize,
    mut point: Vec<Scalar>,
    weights: &[Scalar],
    create_sumcheck: impl Fn(&LookupRows<'a>, &[Scalar]) -> LookupSumcheck<'a>,
) -> Vec<Scalar> {
    let own_groups = find_own_groups(sender, layout);
    let (degree, child_count) = (merged_bits + 1, 1 << merged_bits);
    let mut sumchecks = Vec::from_iter(rows.iter().map(|rows| {
        let variable_count = rows.point.len() - merged_bits;
        (
            variable_count,
            create_sumcheck(rows, &point[..variable_count]),
        )
    }));
    for coordinate in iterate_binding_order(point.len()) {
        // A group without this coordinate adds a constant to the round's polynomial.
        let mut active = Vec::from_iter(
            sumchecks
                .iter_mut()
                .zip(&weights[own_groups.clone()])
                .filter(|(x, _)| coordinate < x.0),
        );
        let mut sums = vec![Scalar::ZERO; degree];
        for ((_, sumcheck), weight) in &mut active {
            let coefficients = sumcheck.compute_round();
            (sums.iter_mut().zip(coefficients)).for_each(|(sum, x)| *sum += x * *weight);
        }
        sender.sum_values(&mut sums);
        let challenge = send_round(sender, &mut sums);
        (active.into_iter()).for_each(|((_, sumcheck), _)| sumcheck.bind(challenge));
        point[coordinate] = challenge.value();
    }
    let mut children = vec![Scalar::ZERO; own_groups.start * child_count];
    children.extend(sumchecks.iter_mut().flat_map(|x| x.1.compute_children()));
    children.resize(weights.len() * child_count, Scalar::ZERO);
    sender.sum_values(&mut children);
    for values in children.chunks_mut(child_count) {
        sender.send_masked(MessageKind::LookupChildren, values);
    }
    point
}

#[cfg(test)]
fn intercept_indexes(sender: &mut Sender, indexes: &[Indexes]) -> Vec<Indexes> {
    use tallyhouse_field::ScalarExt;
    let intercept = |&Indexes {
                         offset,
                         ref differences,
                     }| {
        let mut values = Vec::from_iter(differences.iter().map(|x| Scalar::from_i64((*x).into())));
        (sender.interceptor)(MessageKind::Indexes, &mut values);
        let differences = values.iter().map(|x| x.to_i256().as_i32()).collect();
        Indexes {
            offset,
            differences,
        }
    };
    indexes.iter().map(intercept).collect()
}
