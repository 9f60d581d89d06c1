//! The messages that reduce a program to linear assertions.

use std::ops::Range;

use tallyhouse_field::{Backend, Challenge, Field, Scalar};
use tallyhouse_primitives::IntVector;
use tallyhouse_proof::{
    fractions::{BusChallenges, Combination},
    layout::{Layout, Tree},
    program::Table,
    variables::LANE_BITS,
};
use tracing::trace_span;

use super::{
    columns::DerivedColumns,
    fusion::{StoredRoots, fuse_nodes},
    lookups::prove_pushforwards,
    sender::{MessageKind, Sender},
};
use crate::{
    Assignment, Values,
    columns::ColumnData,
    kernels::{FractionTree, Leaves, Polynomial, Segment, TreeChannel, prove_joint_tree},
};

/// The data of every column of the prover's share of a program.
pub(super) struct Tables<'a> {
    pub backend: Backend,
    pub layout: &'a Layout<'a>,
    /// The indexes of the share's tables in the program. The lists below start at the first.
    pub own_tables: Range<usize>,
    /// The tables with their fused nodes, whose values follow the tables' own columns.
    fused_tables: Vec<Table>,
    pub columns: Vec<Vec<ColumnData<'a>>>,
}

/// Sends the messages that `verifier::check_tables` reads after the witness commitments.
pub(super) fn prove_tables(sender: &mut Sender, layout: &Layout, assignment: &Assignment) {
    let _span = trace_span!("columns").entered();
    let derived = DerivedColumns::new(sender, layout, assignment);
    let own_tables = layout.program.get_share_tables(sender.get_share_index());
    let mut columns: Vec<_> = (own_tables.clone())
        .map(|table| derived.list_table_columns(layout, assignment, table))
        .collect();
    let (fused_tables, fused_vectors): (Vec<_>, Vec<_>) = (layout.program.tables
        [own_tables.clone()]
    .iter()
    .zip(&columns))
    .map(|(table, columns)| fuse_nodes(sender.backend, table, columns))
    .unzip();
    for (columns, vectors) in columns.iter_mut().zip(&fused_vectors) {
        append_columns(columns, vectors);
    }
    let tables = Tables {
        backend: sender.backend,
        layout,
        own_tables,
        fused_tables,
        columns,
    };
    sender.send_pad(layout.count_masked_messages());
    let challenges = BusChallenges::draw(&mut sender.transcript);
    let point = trace_span!("buses").in_scope(|| tables.prove_buses(sender, &challenges));
    let _span = trace_span!("rows").entered();
    let leaf_point = layout.extend_point(&mut sender.transcript, point);
    let mu = sender.transcript.draw_scalar();
    let polynomials = challenges
        .build_row_polynomials(layout, &leaf_point, mu)
        .expect("the layout is valid");
    let table_points = tables.prove_rows(sender, polynomials, leaf_point);
    prove_pushforwards(sender, layout, &derived.lookup_indexes, &table_points);
}

/// As [`prove_fraction_tree`], for the `segments` of the prover's share of `tree`.
pub(super) fn prove_tree_share<S>(
    sender: &mut Sender,
    tree: &Tree<S>,
    segments: &[Segment],
) -> Vec<Scalar> {
    if tree.depth == tree.share_depth {
        return prove_fraction_tree(sender, segments);
    }
    let (depths, share_index) = ([tree.share_depth, tree.depth], sender.get_share_index());
    prove_joint_tree(sender.backend, segments, depths, share_index, sender)
}

/// Proves that the fractions of `segments` sum to zero, and returns the leaf point.
pub(crate) fn prove_fraction_tree(sender: &mut Sender, segments: &[Segment]) -> Vec<Scalar> {
    let mut point = Vec::new();
    if segments.is_empty() {
        return point;
    }
    let mut tree = FractionTree::new(sender.backend, segments);
    let [_, denominator] = tree.get_root();
    let inverse = denominator.invert().unwrap_or(Scalar::ZERO);
    sender.send_masked(MessageKind::Root, &mut [denominator, inverse]);
    for round_count in 0..tree.variable_count() {
        tree.begin_layer(sender.transcript.draw_challenge());
        point.clear();
        for _ in 0..round_count {
            let challenge = send_round(sender, &mut tree.compute_round());
            tree.bind(challenge);
            point.push(challenge.value());
        }
        let mu = sender.send_children(tree.get_children());
        tree.end_layer(mu);
        point.insert(0, mu);
    }
    point.rotate_right(LANE_BITS);
    point
}

pub(super) fn send_round(sender: &mut Sender, coefficients: &mut [Scalar]) -> Challenge {
    sender.send_masked(MessageKind::Round, coefficients);
    sender.transcript.draw_challenge()
}

impl Tables<'_> {
    pub fn bind_columns(&self, table: usize, combination: Combination) -> Polynomial<'_> {
        let table = table - self.own_tables.start;
        Polynomial {
            table: &self.fused_tables[table],
            columns: &self.columns[table],
            constant: combination.constant,
            terms: combination.terms,
        }
    }

    /// Returns the leaf point.
    fn prove_buses(&self, sender: &mut Sender, challenges: &BusChallenges) -> Vec<Scalar> {
        let store_roots =
            |(table, columns): (_, &Vec<_>)| StoredRoots::new(self.backend, table, columns);
        let stored = Vec::from_iter(self.fused_tables.iter().zip(&self.columns).map(store_roots));
        let mut columns = self.columns.clone();
        for (columns, stored) in columns.iter_mut().zip(&stored) {
            append_columns(columns, &stored.vectors);
        }
        let tree = &self.layout.bus_tree;
        let segments = tree.iterate_share(sender.get_share_index()).map(|segment| {
            let (table, interaction) = (segment.source.0 - self.own_tables.start, segment.source.1);
            let [numerator, denominator] = challenges.build_fraction(interaction).map(|part| {
                let Combination { constant, terms } = stored[table].replace_roots(part);
                Leaves::Polynomial(Polynomial {
                    table: &stored[table].table,
                    columns: &columns[table],
                    constant,
                    terms,
                })
            });
            Segment::Fractions {
                row_bits: segment.row_bits,
                numerator,
                denominator,
            }
        });
        prove_tree_share(sender, tree, &Vec::from_iter(segments))
    }
}

fn append_columns<'a>(columns: &mut Vec<ColumnData<'a>>, vectors: &'a [IntVector]) {
    columns.extend((vectors.iter()).map(|x| ColumnData::from(Values::Int(x.as_slice()))));
}
