//! The keys and terms that some cuboids read, each computed once for each row.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use tallyhouse_circuit::{Rollup, gadgets::Direction};
use tallyhouse_plan::Expr;
use tallyhouse_primitives::{I256, IntVector};
use tallyhouse_schema::{Layout, VectorIndex};
use tallyhouse_storage::{StorageError, UnitReader};

use super::assignment::KeyScale;
use crate::evaluation::{Program, Register, RegisterSelection, ValueArray, Values, vectorize};

/// A summand is split into *limbs* of this many bits, of which the highest has the sign.
pub(super) const LIMB_BITS: u32 = 31;

/// What each row adds to one aggregate.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Term {
    Sum(Register),
    Extreme {
        direction: Direction,
        value: Register,
        validity: Register,
    },
}

/// The distinct keys and terms of some rollups.
pub(super) struct TermProgram<'a> {
    program: Program<'a>,
    pub keys: Vec<(Register, KeyScale)>,
    pub terms: Vec<Term>,
}

/// Some keys and terms of a program.
pub(super) struct Selection {
    pub registers: RegisterSelection,
    keys: BTreeSet<usize>,
    terms: BTreeSet<usize>,
}

/// One term of consecutive rows.
#[derive(Default)]
pub(super) struct TermValues {
    /// Each has all rows, or none if it is 0. An extreme has one: [`encode_extreme`], or else 0.
    pub limbs: Vec<Vec<i32>>,
    /// The rows of an extreme whose values may need more than one limb, with those values.
    pub wide_values: Vec<(u32, i128)>,
}

/// The keys and terms of some rows. Those that were not selected are empty.
pub(super) struct DecodedRows {
    pub row_count: usize,
    /// The codes of each key.
    pub keys: Vec<Vec<Vec<u32>>>,
    pub terms: Vec<TermValues>,
}

/// Maps the values of one limb to 32 bits that are not all 0, and that increase in `direction`.
fn encode_extreme(direction: Direction, value: i32) -> i32 {
    i32::MIN
        ^ match direction {
            Direction::Min => value.wrapping_neg(),
            Direction::Max => value,
        }
}

pub(super) fn decode_extreme(direction: Direction, code: i32) -> i32 {
    encode_extreme(direction, code ^ i32::MIN) ^ i32::MIN
}

/// Returns the index of `item`, after adding it unless it `is_equal` to an earlier one.
fn find_or_add<T>(items: &mut Vec<T>, item: T, is_equal: impl Fn(&T, &T) -> bool) -> usize {
    (items.iter().position(|other| is_equal(other, &item))).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}

impl<'a> TermProgram<'a> {
    pub fn new(table: &'a Layout) -> Self {
        Self {
            program: Program::new(table),
            keys: Vec::new(),
            terms: Vec::new(),
        }
    }

    /// Returns the index of each key vector and bucket of `rollup`, whose rows are those of `units`.
    pub fn add_keys(
        &mut self,
        rollup: &'a Rollup,
        units: &[UnitReader],
    ) -> Result<Vec<usize>, StorageError> {
        let mut keys = Vec::new();
        for vector in &rollup.key_vectors {
            let (mut min, mut max) = (I256::MAX, I256::MIN);
            for unit in units {
                let (low, high) = unit.get_bounds(*vector)?;
                (min, max) = (min.min(low), max.max(high));
            }
            keys.push((self.program.add_vector(*vector), (min, max)));
        }
        for bucket in &rollup.computed.buckets {
            let values = match bucket {
                Expr::Step(_, function) => Vec::from_iter(function.iter_values()),
                _ => vec![i128::MIN, i128::MAX],
            };
            let bounds = [values.iter().min(), values.iter().max()];
            let bounds = bounds.map(|x| I256::new(*x.expect("a step function has a value")));
            keys.push((self.program.add_expression(bucket), bounds.into()));
        }
        let add_key = |(register, bounds)| {
            find_or_add(&mut self.keys, (register, KeyScale::new(bounds)), |x, y| {
                x.0 == y.0
            })
        };
        Ok(keys.into_iter().map(add_key).collect())
    }

    /// Returns the index of each extreme and then of each sum of `rollup`.
    pub fn add_terms(&mut self, rollup: &'a Rollup) -> Vec<usize> {
        let extremes = rollup.computed.extremes.iter();
        let mut terms = Vec::from_iter(extremes.map(|(direction, column)| Term::Extreme {
            direction: *direction,
            value: self.program.add_value(*column),
            validity: self.program.add_validity(*column),
        }));
        terms.extend((rollup.summands.iter()).map(|x| Term::Sum(self.program.add_expression(x))));
        let add_term = |term| find_or_add(&mut self.terms, term, Term::eq);
        terms.into_iter().map(add_term).collect()
    }

    pub fn select_outputs(
        &self,
        keys: impl IntoIterator<Item = usize>,
        terms: impl IntoIterator<Item = usize>,
    ) -> Selection {
        let (keys, terms) = (BTreeSet::from_iter(keys), BTreeSet::from_iter(terms));
        let registers = terms.iter().flat_map(|term| match self.terms[*term] {
            Term::Sum(register) => [register; 2],
            Term::Extreme {
                value, validity, ..
            } => [value, validity],
        });
        let registers = registers.chain(keys.iter().map(|key| self.keys[*key].0));
        Selection {
            registers: self.program.select_registers(registers),
            keys,
            terms,
        }
    }

    /// `vectors` are those that `selection` reads.
    pub fn decode_rows(
        &self,
        selection: &Selection,
        vectors: &BTreeMap<VectorIndex, IntVector>,
        row_count: usize,
    ) -> DecodedRows {
        let mut keys = vec![Vec::new(); self.keys.len()];
        for key in &selection.keys {
            let bit_counts = self.keys[*key].1.iter_bit_counts();
            keys[*key].extend(bit_counts.map(|_| Vec::with_capacity(row_count)));
        }
        let mut terms = Vec::from_iter(self.terms.iter().map(|_| TermValues::default()));
        (self.program).evaluate_rows(
            &selection.registers,
            vectors,
            row_count,
            |batch, registers| {
                for key in &selection.keys {
                    let (register, scale) = self.keys[*key];
                    scale.append_codes(&registers[register], &mut keys[*key]);
                }
                for term in &selection.terms {
                    terms[*term].store_batch(
                        self.terms[*term],
                        registers,
                        batch.clone(),
                        row_count,
                    );
                }
            },
        );
        DecodedRows {
            row_count,
            keys,
            terms,
        }
    }
}

impl Selection {
    /// Returns the usual size of a row's index and of its values in the vectors that are read.
    pub fn estimate_stored_bytes(&self) -> usize {
        2 * size_of::<u32>() + size_of::<u16>() * self.registers.vectors.len()
    }

    /// Returns the usual size of a row of [`DecodedRows`].
    pub fn estimate_decoded_bytes(&self) -> usize {
        size_of::<u32>() * (1 + self.keys.len() + self.terms.len())
    }
}

impl TermValues {
    fn get_limb(&mut self, index: usize, row_count: usize) -> &mut [i32] {
        (self.limbs).resize(self.limbs.len().max(index + 1), Vec::new());
        self.limbs[index].resize(row_count, 0);
        &mut self.limbs[index]
    }

    /// Stores `term` of `batch`, which is a range of all `row_count` rows.
    fn store_batch(
        &mut self,
        term: Term,
        registers: &[Values],
        batch: Range<usize>,
        row_count: usize,
    ) {
        match term {
            Term::Sum(register) => {
                let values = &registers[register];
                let limb_count = values.bit_count.div_ceil(LIMB_BITS);
                for index in 0..limb_count {
                    let limb = &mut self.get_limb(index as usize, row_count)[batch.clone()];
                    let mask = if index + 1 == limb_count {
                        -1
                    } else {
                        i32::MAX
                    };
                    let shift = LIMB_BITS * index;
                    match &values.array {
                        ValueArray::Narrow(values) => {
                            vectorize!(for (limb, x) in limb.iter_mut().zip(values) {
                                *limb = x.wrapping_shr(shift) as i32 & mask;
                            })
                        }
                        ValueArray::Wide(values) => (limb.iter_mut().zip(values))
                            .for_each(|(limb, x)| *limb = x.wrapping_shr(shift).as_i32() & mask),
                    }
                }
            }
            Term::Extreme {
                direction,
                value,
                validity,
            } => {
                let (values, validity) = (&registers[value], &registers[validity]);
                if values.bit_count <= LIMB_BITS {
                    let limb = &mut self.get_limb(0, row_count)[batch];
                    values.update_each(&mut *limb, |code, x| {
                        *code = encode_extreme(direction, x.as_i32())
                    });
                    validity.update_each(limb, |code, x| *code &= x.as_i32().wrapping_neg());
                    return;
                }
                let rows = batch.zip(validity.as_slice().iter());
                values.update_each(rows, |(row, validity), x| {
                    (self.wide_values).extend((validity != 0).then_some((row as u32, x.as_i128())));
                });
            }
        }
    }
}
