//! The levels of the tree, from the leaves (level 0) up to a single vector.

use tallyhouse_field::{Scalar, packed::Packed};

use super::{
    CHUNK_LENGTH, add_scalar_fractions,
    arithmetic::{NODE_WIDTH, add_fractions},
    fill_constant,
    leaves::LeafSource,
    segment::GRID_ROUND_COUNT,
};
use crate::{
    arena::Buffer,
    kernels::{LANE_BITS, Segment, memory::count_unstored_rounds, parallel::is_worth_splitting},
};

/// The approximate time to compute one chunk from its children.
const CHUNK_COST_NS: usize = 50 * CHUNK_LENGTH;

/// Where the first rounds of a layer find the nodes of a chunk.
#[derive(Clone, Copy)]
pub enum Origin {
    Stored,
    /// Computed from the columns in each round up to [`Level::stored_round`].
    Recomputed,
    /// Covered by the grid of this segment, and computed from the columns after its rounds.
    Grid(usize),
}

/// The nodes of one level, in chunks of equal length.
#[derive(Default)]
pub struct Level {
    /// For each chunk, the value of all its nodes if they are padding. Such a chunk has no storage.
    pub constants: Vec<Option<[Scalar; NODE_WIDTH]>>,
    /// The index and origin of each other chunk.
    origins: Vec<(usize, Origin)>,
    /// The number of packed values in a chunk. Only a level with one chunk has a short one.
    chunk_width: usize,
    /// Where the chunks start in the storage.
    offset: usize,
    /// The round in which a recomputed chunk is first stored.
    pub stored_round: usize,
}

impl Level {
    /// Lists the chunks that are not padding. `leaves` is given if the level is not stored.
    fn assign_origins<P: Packed>(&mut self, level: usize, leaves: Option<&LeafSource<P>>) {
        let origin = leaves.map_or(Origin::Stored, |_| Origin::Recomputed);
        let mut origins: Vec<_> = self
            .constants
            .iter()
            .map(|node| node.is_none().then_some(origin))
            .collect();
        for (index, segment) in leaves
            .iter()
            .filter(|_| self.allows_grids())
            .flat_map(|leaves| &leaves.segments)
            .enumerate()
        {
            let first = segment.start / (CHUNK_LENGTH << level);
            origins[first..][..segment.count_grid_chunks(level)].fill(Some(Origin::Grid(index)));
        }
        let origins = origins.into_iter().enumerate();
        self.origins = origins
            .filter_map(|(index, origin)| Some((index, origin?)))
            .collect();
    }

    /// A chunk of a grid is stored after the grid's rounds.
    pub fn allows_grids(&self) -> bool {
        self.stored_round <= GRID_ROUND_COUNT
    }

    /// Returns the number of packed values that a chunk has when it is first stored.
    fn get_stored_width(&self, origin: Origin) -> usize {
        match origin {
            Origin::Stored => self.chunk_width,
            Origin::Recomputed => self.chunk_width >> self.stored_round,
            Origin::Grid(_) => self.chunk_width >> GRID_ROUND_COUNT,
        }
    }

    fn count_stored_values(&self) -> usize {
        self.origins
            .iter()
            .map(|(_, origin)| self.get_stored_width(*origin))
            .sum()
    }

    /// Returns the index, origin and memory of each chunk that is not padding.
    pub fn split_storage<'b, P>(&self, storage: &'b mut [P]) -> Vec<(usize, Origin, &'b mut [P])> {
        let mut remaining = &mut storage[self.offset..];
        let assign = |(index, origin): &(usize, Origin)| {
            let memory = remaining.split_off_mut(..self.get_stored_width(*origin));
            (*index, *origin, memory.expect("storage has room"))
        };
        self.origins.iter().map(assign).collect()
    }

    fn derive_parent(&self) -> Self {
        let constants = self.constants.chunks(2).map(|children| {
            let child = children[0].filter(|_| children.last() == children.first())?;
            Some(add_scalar_fractions(&child, &child))
        });
        Self {
            constants: constants.collect(),
            chunk_width: self.chunk_width >> usize::from(self.constants.len() == 1),
            ..Level::default()
        }
    }
}

pub struct Levels<'a, P: Packed> {
    pub leaves: LeafSource<'a, P>,
    pub levels: Vec<Level>,
    /// The levels below this one are recomputed from the columns whenever they are needed.
    pub first_stored_level: usize,
    /// The stored levels, and later the working memory of the others.
    pub storage: Buffer<P>,
}

enum Chunk<'b, P> {
    Constant([Scalar; NODE_WIDTH]),
    Stored(&'b mut [P]),
}

impl<'a, P: Packed> Levels<'a, P> {
    pub fn new(
        segments: &[Segment<'a>],
        min_depth: usize,
        first_stored_level: Option<usize>,
    ) -> Self {
        let leaves = LeafSource::new(segments);
        let vector_count =
            (leaves.vector_count.next_power_of_two()).max(1 << min_depth >> LANE_BITS);
        let chunk_length = vector_count.min(CHUNK_LENGTH);
        let firsts = (0..vector_count).step_by(chunk_length);
        let leaf_level = Level {
            constants: firsts
                .map(|first| leaves.get_constant(first, chunk_length))
                .collect(),
            chunk_width: chunk_length * NODE_WIDTH,
            ..Level::default()
        };
        let mut levels: Vec<_> = std::iter::successors(Some(leaf_level), |level| {
            (level.chunk_width > NODE_WIDTH).then(|| level.derive_parent())
        })
        .collect();

        let first_stored_level =
            first_stored_level.unwrap_or_else(|| leaves.choose_first_stored_level());
        let first_stored_level = first_stored_level.min(levels.len() - 1);
        let (mut stored_length, mut working_length) = (0, 0);
        for (index, level) in levels.iter_mut().enumerate() {
            level.stored_round = count_unstored_rounds(index, first_stored_level);
            level.assign_origins(index, (index < first_stored_level).then_some(&leaves));
            if index < first_stored_level {
                working_length = level.count_stored_values().max(working_length);
            } else {
                level.offset = stored_length;
                stored_length += level.count_stored_values();
            }
        }
        let mut storage = Buffer::new(stored_length.max(working_length));

        let mut remaining = &mut storage[..];
        let mut chunks = Vec::new();
        for level in &levels[first_stored_level..] {
            let constants = level.constants.iter();
            let assign = constants.map(|constant| match constant {
                Some(node) => Chunk::Constant(*node),
                None => Chunk::Stored(
                    remaining
                        .split_off_mut(..level.chunk_width)
                        .expect("storage has room"),
                ),
            });
            chunks.push(assign.collect::<Vec<_>>());
        }
        let mut chunks: Vec<_> = chunks.iter_mut().map(Vec::as_mut_slice).collect();
        let builder = SubtreeBuilder {
            leaves: &leaves,
            first_stored_level,
        };
        builder.build(&mut chunks, 0, &mut create_scratch(first_stored_level));
        Self {
            leaves,
            levels,
            first_stored_level,
            storage,
        }
    }

    /// Copies or computes `level`, which must have one chunk.
    pub fn read_level(&self, level: usize, output: &mut [P]) {
        let Level {
            constants,
            chunk_width,
            offset,
            ..
        } = &self.levels[level];
        match constants[0] {
            Some(node) => fill_constant(output, &node),
            None if level < self.first_stored_level => {
                self.leaves
                    .fill_nodes(level, 0, output, &mut create_scratch(level));
            }
            None => output.copy_from_slice(&self.storage[*offset..][..*chunk_width]),
        }
    }
}

pub fn create_scratch<P: Packed>(chunk_count: usize) -> Buffer<P> {
    Buffer::new(chunk_count * CHUNK_LENGTH * NODE_WIDTH)
}

struct SubtreeBuilder<'b, 'a, P> {
    leaves: &'b LeafSource<'a, P>,
    first_stored_level: usize,
}

impl<P: Packed> SubtreeBuilder<'_, '_, P> {
    /// Computes `levels`, of which the last has one chunk and the first starts at `first_chunk`.
    /// The order is depth first, so that a chunk's children are still in the cache.
    fn build(&self, levels: &mut [&mut [Chunk<P>]], first_chunk: usize, scratch: &mut [P]) {
        let Some(([Chunk::Stored(output)], lower)) = levels.split_last_mut() else {
            return;
        };
        let Some(top) = lower.len().checked_sub(1) else {
            let first_node = first_chunk * CHUNK_LENGTH;
            return self
                .leaves
                .fill_nodes(self.first_stored_level, first_node, output, scratch);
        };
        if lower[top].len() == 1 {
            self.build(lower, first_chunk, scratch);
        } else {
            let half = lower[0].len() / 2;
            let halves = lower
                .iter_mut()
                .map(|level| level.split_at_mut(level.len() / 2));
            let (mut left, mut right): (Vec<_>, Vec<_>) = halves.unzip();
            if is_worth_splitting(4 * half * CHUNK_COST_NS) {
                let create_scratch = || create_scratch(self.first_stored_level);
                rayon::join(
                    || self.build(&mut left, first_chunk, scratch),
                    || self.build(&mut right, first_chunk + half, &mut create_scratch()),
                );
            } else {
                self.build(&mut left, first_chunk, scratch);
                self.build(&mut right, first_chunk + half, scratch);
            }
        }
        let outputs = output.chunks_mut(output.len() / lower[top].len());
        for (child, parents) in lower[top].iter().zip(outputs) {
            match child {
                Chunk::Constant(node) => fill_constant(parents, &add_scalar_fractions(node, node)),
                Chunk::Stored(children) => add_fractions(children, parents),
            }
        }
    }
}
