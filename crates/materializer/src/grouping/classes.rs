//! The rows of a pass, read in the order of their *classes*.
//!
//! A row's class is a hash of some keys that all cuboids of the pass have. So no cell has rows of two
//! classes, and the few cells of one class stay in the processor's cache until they are complete. The largest
//! classes come first, so that a lack of memory shows early.

use std::{cmp::Reverse, collections::BTreeMap};

use rayon::prelude::*;
use tallyhouse_primitives::IntVector;
use tallyhouse_schema::VectorIndex;
use tallyhouse_storage::{StorageError, UnitReader};

use super::terms::{Selection, TermProgram};
use crate::vectors::iter_bucket_rows;

pub(super) const MAX_CLASS_COUNT: usize = 1 << u8::BITS;
/// Spreads consecutive codes evenly over the classes.
const HASH_FACTOR: u32 = 0x9e37_79b9;

/// Increasing rows of one class and one unit.
pub(super) struct RowGroup {
    class: u8,
    pub row_count: usize,
    pub vectors: BTreeMap<VectorIndex, IntVector>,
    pub ends_class: bool,
}

pub(super) struct ClassReader<'a> {
    units: &'a [UnitReader<'a>],
    /// The class of each row of all units.
    classes: Vec<u8>,
    unread_counts: [usize; MAX_CLASS_COUNT],
    /// The first row that may be unread, of the first class that has any.
    next_row: usize,
}

impl<'a> ClassReader<'a> {
    /// Divides the rows of `units` into at most `class_count` classes by the `keys` of `program`.
    pub fn new(
        units: &'a [UnitReader<'a>],
        program: &TermProgram,
        keys: &[usize],
        class_count: usize,
    ) -> Result<Self, StorageError> {
        let row_count = units.iter().map(|x| x.info().row_count as usize).sum();
        let (mut classes, mut unread_counts) = (vec![0; row_count], [0; MAX_CLASS_COUNT]);
        let selection = program.select_outputs(keys.iter().copied(), []);
        let (mut blocks, mut later_classes) = (Vec::new(), &mut classes[..]);
        for unit in units.iter().filter(|_| !keys.is_empty()) {
            for block in unit.list_blocks()? {
                let classes = later_classes.split_off_mut(..block.info().row_count as usize);
                blocks.push((
                    block,
                    classes.expect("the blocks have the rows of their units"),
                ));
            }
        }
        (blocks.into_par_iter()).try_for_each(|(block, classes)| {
            let vectors = selection.registers.read_vectors(&block)?;
            let mut hashes = vec![0u32; classes.len()];
            let decoded = program.decode_rows(&selection, &vectors, classes.len());
            for codes in decoded.keys.iter().flatten() {
                for (hash, code) in hashes.iter_mut().zip(codes) {
                    *hash = (*hash ^ code).wrapping_mul(HASH_FACTOR);
                }
            }
            for (class, hash) in classes.iter_mut().zip(hashes) {
                *class = (((hash >> 16) * class_count as u32) >> 16) as u8;
            }
            Ok::<_, StorageError>(())
        })?;
        if keys.is_empty() {
            unread_counts[0] = row_count;
        } else {
            classes
                .iter()
                .for_each(|x| unread_counts[usize::from(*x)] += 1);
            let mut order = Vec::from_iter(0..MAX_CLASS_COUNT);
            order.sort_by_key(|class| Reverse(unread_counts[*class]));
            let mut ranks = [0; MAX_CLASS_COUNT];
            (0..=u8::MAX)
                .zip(order)
                .for_each(|(rank, class)| ranks[class] = rank);
            classes.iter_mut().for_each(|x| *x = ranks[usize::from(*x)]);
            unread_counts.sort_by_key(|count| Reverse(*count));
        }
        Ok(Self {
            units,
            classes,
            unread_counts,
            next_row: 0,
        })
    }

    pub fn has_unread_rows(&self) -> bool {
        self.unread_counts.iter().any(|count| *count > 0)
    }

    /// Returns up to `max_row_count` unread rows of each class: whole classes, or a part of one.
    fn select_rows(&mut self, max_row_count: usize) -> Vec<Vec<u32>> {
        let mut class_rows = vec![Vec::new(); MAX_CLASS_COUNT];
        let Some(first) = self.unread_counts.iter().position(|count| *count > 0) else {
            return class_rows;
        };
        let totals = self.unread_counts[first..].iter().scan(0, |total, count| {
            *total += count;
            (*total <= max_row_count && self.next_row == 0).then_some(())
        });
        let last = first + totals.count().max(1) - 1;
        let rows = iter_bucket_rows(&self.classes[self.next_row..], first as u8..=last as u8);
        for row in rows
            .take(max_row_count)
            .map(|row| row + self.next_row as u32)
        {
            class_rows[usize::from(self.classes[row as usize])].push(row);
        }
        self.next_row = match &class_rows[first][..] {
            rows @ [.., last_row] if rows.len() < self.unread_counts[first] => {
                *last_row as usize + 1
            }
            _ => 0,
        };
        class_rows
    }

    /// Returns the `selection`'s vectors of the next rows. There are at most
    /// `max_row_count`, in groups of at most `max_group_rows`.
    pub fn read_rows(
        &mut self,
        selection: &Selection,
        max_row_count: usize,
        max_group_rows: usize,
    ) -> Result<Vec<RowGroup>, StorageError> {
        let class_rows = self.select_rows(max_row_count);
        let read_unit = |(unit, first_row): (&UnitReader, u32)| {
            let (mut groups, mut row_lists) = (Vec::new(), Vec::new());
            for (class, rows) in (0..=u8::MAX).zip(&class_rows) {
                let bounds = [first_row, first_row + unit.info().row_count];
                let [start, end] = bounds.map(|bound| rows.partition_point(|row| *row < bound));
                for rows in rows[start..end].chunks(max_group_rows) {
                    row_lists.push(unit.select_rows(rows.iter().map(|x| x - first_row).collect()));
                    groups.push(RowGroup {
                        class,
                        row_count: rows.len(),
                        vectors: BTreeMap::new(),
                        ends_class: false,
                    });
                }
            }
            let row_lists = Vec::from_iter(&row_lists);
            let vectors = selection.registers.vectors.par_iter();
            let vectors = vectors.filter(|_| !row_lists.is_empty());
            let vectors = vectors.map(|x| Ok((*x, unit.gather_vector(*x, &row_lists)?)));
            for (vector, outputs) in vectors.collect::<Result<Vec<_>, StorageError>>()? {
                for (group, values) in groups.iter_mut().zip(outputs) {
                    group.vectors.insert(vector, values);
                }
            }
            Ok(groups)
        };
        let units = Vec::from_iter(self.units.iter().scan(0, |end, unit| {
            Some((unit, std::mem::replace(end, *end + unit.info().row_count)))
        }));
        let groups: Result<Vec<_>, StorageError> = units.into_par_iter().map(read_unit).collect();
        let mut groups = Vec::from_iter(groups?.into_iter().flatten());
        groups.sort_by_key(|group| group.class);
        for group in &mut groups {
            self.unread_counts[usize::from(group.class)] -= group.row_count;
            group.ends_class = self.unread_counts[usize::from(group.class)] == 0;
        }
        Ok(groups)
    }
}
