//! The concatenated segments, from which the levels that are not stored are recomputed.

use std::{collections::HashMap, sync::Arc};

use tallyhouse_field::{Field, Scalar, packed::Packed};
use tallyhouse_proof::{program::Node, variables::LANE_BITS};

use super::{
    CHUNK_LENGTH,
    arithmetic::{NODE_WIDTH, add_fractions},
    fill_constant,
    segment::{FormSource, Side},
};
use crate::kernels::{
    Leaves, Polynomial, Segment,
    graph::{Combination, Graph},
    lookup::NodeSource,
    memory,
    parallel::map_ranges,
};

/// The leaves after the last segment.
const NEUTRAL_NODE: [Scalar; NODE_WIDTH] = [Scalar::ZERO, Scalar::ONE];
/// The approximate time to compile one segment.
const SEGMENT_COST_NS: usize = 20_000;

pub struct SegmentSource<'a, P> {
    /// The index of the first vector among all leaves.
    pub start: usize,
    vector_bits: usize,
    /// The vectors from this one on, counted from `start`, all equal `padding`.
    end: usize,
    padding: [Scalar; NODE_WIDTH],
    nodes: Nodes<'a, P>,
}

enum Nodes<'a, P> {
    Forms(FormSource<'a, P>),
    Lookups(NodeSource<'a, P>),
}

impl<'a, P: Packed> SegmentSource<'a, P> {
    fn new(
        start: usize,
        segment: &Segment<'a>,
        graphs: &HashMap<TableKey, Arc<Graph<'a>>>,
    ) -> Self {
        let vector_bits = segment.count_leaf_bits() - LANE_BITS;
        let (end, padding, nodes) = match segment {
            Segment::Fractions {
                row_bits,
                numerator,
                denominator,
            } => {
                let sides =
                    [numerator, denominator].map(|x| compile_side::<P>(x, *row_bits, graphs));
                let source = FormSource::new(start, vector_bits, sides);
                (source.end, source.get_padding(), Nodes::Forms(source))
            }
            Segment::Lookups(rows) => {
                let source = NodeSource::new(*rows);
                (
                    source.count_vectors(),
                    source.get_padding(),
                    Nodes::Lookups(source),
                )
            }
        };
        Self {
            start,
            vector_bits,
            end,
            padding,
            nodes,
        }
    }

    /// Returns the source of the levels that integer arithmetic computes, if the segment has one.
    pub fn get_forms(&self) -> Option<&FormSource<'a, P>> {
        match &self.nodes {
            Nodes::Forms(source) => Some(source),
            Nodes::Lookups(_) => None,
        }
    }

    /// Returns the number of leading chunks of `level` whose first rounds a grid should answer.
    pub fn count_grid_chunks(&self, level: usize) -> usize {
        self.get_forms().map_or(0, |x| x.count_grid_chunks(level))
    }

    fn fill_leaves(&self, first_vector: usize, output: &mut [P]) {
        let live_length = self.end.saturating_sub(first_vector) * NODE_WIDTH;
        let (live, padding) = output.split_at_mut(live_length.min(output.len()));
        fill_constant(padding, &self.padding);
        match &self.nodes {
            Nodes::Forms(source) => source.fill_nodes(0, first_vector, live),
            Nodes::Lookups(source) => source.fill_nodes(first_vector, live),
        }
    }
}

pub struct LeafSource<'a, P> {
    pub segments: Vec<SegmentSource<'a, P>>,
    /// The number of vectors in all segments.
    pub vector_count: usize,
}

impl<'a, P: Packed> LeafSource<'a, P> {
    pub fn new(segments: &[Segment<'a>]) -> Self {
        let leaf_bits = Vec::from_iter(segments.iter().map(Segment::count_leaf_bits));
        assert!(
            leaf_bits
                .iter()
                .chain([&LANE_BITS])
                .is_sorted_by(|a, b| a >= b),
            "the sizes of segments must descend and be at least 2^{LANE_BITS}"
        );
        let graphs = analyze_tables::<P>(segments);
        let mut starts = vec![0];
        for bits in leaf_bits {
            starts.push(starts[starts.len() - 1] + (1 << (bits - LANE_BITS)));
        }
        let compile = |index: usize| SegmentSource::new(starts[index], &segments[index], &graphs);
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
        let lookups = self.segments.iter().filter(|x| x.get_forms().is_none());
        if 2 * lookups.map(|segment| segment.end).sum::<usize>() > vector_count {
            return memory::choose_first_lookup_level(vector_count << LANE_BITS);
        }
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
        is_padding.then_some(segment.padding)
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
                segment.fill_leaves(first_vector - segment.start, nodes);
                first_vector += nodes.len() / NODE_WIDTH;
                output = rest;
            }
            return fill_constant(output, &NEUTRAL_NODE);
        }
        if let Some(segment) = segments.first().and_then(SegmentSource::get_forms) {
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
        let Segment::Fractions {
            row_bits: segment_bits,
            numerator,
            denominator,
        } = segment
        else {
            continue;
        };
        for leaves in [numerator, denominator] {
            if let Leaves::Polynomial(polynomial) = leaves {
                let entry = uses.entry(get_table_key(polynomial));
                let (_, row_bits, roots) = entry.or_insert((polynomial, *segment_bits, Vec::new()));
                *row_bits = (*segment_bits).max(*row_bits);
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
) -> Side<'a> {
    match *leaves {
        Leaves::Polynomial(ref polynomial) => Side::new(
            graphs[&get_table_key(polynomial)].clone(),
            &polynomial.into(),
        ),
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
            Side::new(Arc::new(graph), &Combination { constant, terms })
        }
    }
}
