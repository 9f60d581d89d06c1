//! The concatenated segments, from which the levels that are not stored are recomputed.

use std::collections::HashMap;
use std::sync::Arc;

use tallyhouse_field::packed::Packed;
use tallyhouse_field::{Field, Scalar};

use super::arithmetic::{NODE_WIDTH, add_fractions};
use super::eq_leaves::EqLeaves;
use super::segment::{SegmentSource, Side};
use super::{CHUNK_LENGTH, fill_constant};
use crate::kernels::graph::{Combination, Graph};
use crate::kernels::parallel::map_ranges;
use crate::kernels::{LANE_BITS, Leaves, Polynomial, Segment, memory};
use crate::program::Node;

/// The leaves after the last segment.
const NEUTRAL_NODE: [Scalar; NODE_WIDTH] = [Scalar::ZERO, Scalar::ONE];
/// The approximate time to compile one segment.
const SEGMENT_COST_NS: usize = 20_000;

pub struct LeafSource<'a, P> {
    pub segments: Vec<SegmentSource<'a, P>>,
    /// The number of vectors in all segments.
    pub vector_count: usize,
}

impl<'a, P: Packed> LeafSource<'a, P> {
    pub fn new(segments: &[Segment<'a>]) -> Self {
        assert!(
            segments.is_sorted_by(|a, b| a.row_bits >= b.row_bits)
                && segments
                    .iter()
                    .all(|segment| segment.row_bits as usize >= LANE_BITS),
            "the row_bits of segments must descend and be at least {LANE_BITS}"
        );
        let graphs = analyze_tables::<P>(segments);
        let mut starts = vec![0];
        for segment in segments {
            starts.push(starts[starts.len() - 1] + (1 << (segment.row_bits as usize - LANE_BITS)));
        }
        let compile = |index: usize| {
            let Segment {
                row_bits,
                numerator,
                denominator,
            } = &segments[index];
            let sides =
                [numerator, denominator].map(|leaves| compile_side(leaves, *row_bits, &graphs));
            SegmentSource::new(starts[index], *row_bits as usize - LANE_BITS, sides)
        };
        let batches = map_ranges(segments.len(), SEGMENT_COST_NS, |range| {
            range.map(compile).collect::<Vec<_>>()
        });
        Self {
            segments: batches.into_iter().flatten().collect(),
            vector_count: starts[segments.len()],
        }
    }

    pub fn choose_first_stored_level(&self) -> usize {
        let vector_count: usize = self.segments.iter().map(|segment| segment.end).sum();
        let chunk_count: usize = self
            .segments
            .iter()
            .map(|segment| segment.count_grid_chunks(1))
            .sum();
        let cheap_count = chunk_count * 2 * CHUNK_LENGTH;
        memory::choose_first_stored_level(vector_count << LANE_BITS, 2 * cheap_count > vector_count)
    }

    /// Returns the index of the segment that holds `vector`, or the number of segments.
    pub fn find_segment(&self, vector: usize) -> usize {
        (self.segments)
            .partition_point(|segment| segment.start + (1 << segment.vector_bits) <= vector)
    }

    /// Returns the value of the `length` leaves from `first`, if it is known to be the same for all.
    pub fn get_constant(&self, first: usize, length: usize) -> Option<[Scalar; NODE_WIDTH]> {
        let Some(segment) = self.segments.get(self.find_segment(first)) else {
            return Some(NEUTRAL_NODE);
        };
        let is_padding = length <= 1 << segment.vector_bits && first >= segment.start + segment.end;
        is_padding.then(|| segment.get_padding())
    }

    /// Computes an aligned range of at most one chunk of `level`. `scratch` holds one chunk per
    /// level below.
    pub fn fill_nodes(
        &self,
        level: usize,
        first_node: usize,
        mut output: &mut [P],
        scratch: &mut [P],
    ) {
        let mut first_vector = first_node << level;
        let segments = &self.segments[self.find_segment(first_vector)..];
        if level == 0 {
            for segment in segments {
                if output.is_empty() {
                    break;
                }
                let (nodes, rest) =
                    output.split_at_mut(output.len().min(NODE_WIDTH << segment.vector_bits));
                segment.fill_nodes(0, first_vector - segment.start, nodes);
                first_vector += nodes.len() / NODE_WIDTH;
                output = rest;
            }
            return fill_constant(output, &NEUTRAL_NODE);
        }
        if let Some(segment) = segments.first() {
            let first_node = (first_vector - segment.start) >> level;
            if segment.can_fill(level, first_node + output.len() / NODE_WIDTH) {
                return segment.fill_nodes(level, first_node, output);
            }
        }
        let (children, scratch) = scratch.split_at_mut(CHUNK_LENGTH * NODE_WIDTH);
        for (index, parents) in output.chunks_mut(children.len() / 2).enumerate() {
            let children = &mut children[..2 * parents.len()];
            self.fill_nodes(
                level - 1,
                2 * first_node + index * CHUNK_LENGTH,
                children,
                scratch,
            );
            add_fractions(children, parents);
        }
    }
}

/// Identifies a table and its column values by address.
type TableKey = [usize; 2];

fn get_table_key(polynomial: &Polynomial) -> TableKey {
    [
        std::ptr::from_ref(polynomial.table).addr(),
        polynomial.columns.as_ptr().addr(),
    ]
}

/// Analyzes each table once, however many segments read it.
fn analyze_tables<'a, P: Packed>(segments: &[Segment<'a>]) -> HashMap<TableKey, Arc<Graph<'a>>> {
    let mut uses = HashMap::new();
    for segment in segments {
        for leaves in [&segment.numerator, &segment.denominator] {
            if let Leaves::Polynomial(polynomial) = leaves {
                let entry = uses.entry(get_table_key(polynomial));
                let (_, row_bits, roots) =
                    entry.or_insert((polynomial, segment.row_bits, Vec::new()));
                *row_bits = segment.row_bits.max(*row_bits);
                roots.extend(
                    polynomial
                        .terms
                        .iter()
                        .map(|(_, expression)| expression.index()),
                );
            }
        }
    }
    let analyze =
        |(key, (polynomial, row_bits, roots)): (_, (&Polynomial<'a>, u32, Vec<usize>))| {
            let graph = Graph::new::<P>(
                polynomial.table.nodes(),
                polynomial.columns,
                1 << row_bits,
                roots.into_iter(),
            );
            (key, Arc::new(graph))
        };
    uses.into_iter().map(analyze).collect()
}

fn compile_side<'a, P: Packed>(
    leaves: &Leaves<'a>,
    row_bits: u32,
    graphs: &HashMap<TableKey, Arc<Graph<'a>>>,
) -> Side<'a, P> {
    match *leaves {
        Leaves::Polynomial(ref polynomial) => Side::from_combination(
            graphs[&get_table_key(polynomial)].clone(),
            &polynomial.into(),
        ),
        Leaves::Eq { point, row_count } => {
            assert_eq!(
                point.len(),
                row_bits as usize,
                "point needs one coordinate per row bit"
            );
            Side::from_eq(EqLeaves::new(point, row_count))
        }
        Leaves::Column {
            constant,
            factor,
            column,
        } => {
            let columns = std::slice::from_ref(column);
            let graph = Graph::new::<P>(
                &[Node::Column(0)],
                columns,
                1 << row_bits,
                std::iter::once(0),
            );
            let terms = vec![(factor, 0)];
            Side::from_combination(Arc::new(graph), &Combination { constant, terms })
        }
    }
}
