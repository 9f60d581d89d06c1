//! The measured programs.
//!
//! - `q1`: `SELECT key, COUNT(*), SUM(value) GROUP BY key` over 512 keys.
//! - `q2`: the same with a filter on one dimension, which is one look-up.
//! - `q3`: the same with a threshold on a second column and a range on a third, of two limbs each.
//! - `final`: merges four partial results and range-checks eight limbs of each merged row.

use rand::RngExt;
use rayon::prelude::*;
use tallyhouse_commit::ProverKey;
use tallyhouse_field::{Field, Scalar};
use tallyhouse_primitives::{IntVector, Level};
use tallyhouse_proof::{Column, Expr, Program, Table, UnitShape};
use tallyhouse_prover::{InputUnit, ValueVector};

const KEY_BITS: u32 = 9;
const LIMB_BITS: u32 = 8;
const LIMB_BOUND: u16 = 1 << LIMB_BITS;

pub struct Workload {
    key: ProverKey,
    pub program: Program,
    pub input_rows: Vec<Vec<IntVector>>,
    pub input_units: Vec<Vec<InputUnit>>,
    pub witnesses: Vec<ValueVector>,
}

/// An expression and its value on each row.
type Evaluated = (Expr, Vec<u16>);

impl Workload {
    pub fn build(key: &ProverKey, name: &str, row_count: usize) -> Option<Self> {
        let mut workload = Self {
            key: key.clone(),
            program: Program::default(),
            input_rows: Vec::new(),
            input_units: Vec::new(),
            witnesses: Vec::new(),
        };
        let mut table = Table::new("rows", row_count.next_power_of_two().ilog2().max(3));
        match name {
            "q1" | "q2" | "q3" => workload.add_scan(&mut table, row_count, name),
            "final" => workload.add_final_step(&mut table, row_count),
            _ => return None,
        }
        workload.program.tables.push(table);
        Some(workload)
    }

    /// Adds a column of skewed values below `bound`, in the largest units that it fills.
    fn add_input(&mut self, table: &mut Table, row_count: usize, bound: u16) -> Evaluated {
        let mut rng = rand::rng();
        let mut generate = || (f32::from(bound).powf(rng.random()) as u16).min(bound) - 1;
        let values: Vec<u16> = (0..row_count).map(|_| generate()).collect();
        let (mut units, mut rest) = (Vec::new(), &values[..]);
        for level in [Level::Segment, Level::Block, Level::Page] {
            let capacity = self.key.geometry().row_capacity(level);
            while rest.len() >= capacity || (level == Level::Page && !rest.is_empty()) {
                let rows = rest.split_off(..capacity.min(rest.len())).unwrap();
                units.push((level, IntVector::U16(rows.to_vec())));
            }
        }
        let commit = |(level, rows): &(Level, IntVector)| {
            let blinder = Scalar::random(&mut rand::rng());
            let (commitment, hint) = self.key.commit_unit(*level, rows.as_slice(), blinder);
            InputUnit { commitment, hint }
        };
        self.input_units
            .push(units.par_iter().map(commit).collect());
        let shapes = units.iter().map(|(level, rows)| UnitShape {
            level: *level,
            row_count: rows.len(),
        });
        let vector = self.program.add_input(shapes.collect());
        (self.input_rows).push(units.into_iter().map(|(_, rows)| rows).collect());
        (table.add_column(Column::Committed(vector)), values)
    }

    fn add_witness(&mut self, table: &mut Table, values: Vec<i64>) -> Expr {
        let vector = self.program.add_witness(values.len(), false);
        self.witnesses.push(IntVector::I64(values).into());
        table.add_column(Column::Committed(vector))
    }

    /// Adds a table that takes `sums[i][key]` off weight `i` of each key of bus 0.
    fn add_dense_output<const N: usize>(&mut self, key_bits: u32, sums: [Vec<i64>; N]) {
        let mut table = Table::new("output", key_bits);
        let key = table.add_column(Column::IndexBits {
            shift: 0,
            width: key_bits,
        });
        let weights = sums.map(|values| self.add_witness(&mut table, values));
        let weights = weights.map(|weight| table.negate(weight));
        table.add_interaction(0, vec![key], weights.to_vec());
        self.program.tables.push(table);
    }

    /// Adds a column of two limbs, and returns whether it lies strictly between the bounds.
    fn add_range_filter(
        &mut self,
        table: &mut Table,
        row_count: usize,
        bounds: &[u16],
    ) -> Evaluated {
        let [high, low] = [(); 2].map(|()| self.add_input(table, row_count, LIMB_BOUND));
        let (mut sum, mut sign) = (table.add_constant(0), 1);
        let mut values = vec![0u16; row_count];
        for bound in bounds {
            let (bound_high, bound_low) = (bound >> LIMB_BITS, bound % LIMB_BOUND);
            let above = add_lookup(table, high.0, LIMB_BOUND, |x| x > bound_high);
            let equal = add_lookup(table, high.0, LIMB_BOUND, |x| x == bound_high);
            let low_above = add_lookup(table, low.0, LIMB_BOUND, |x| x > bound_low);
            let tie = table.multiply(equal, low_above);
            let exceeds = table.add(above, tie);
            let term = table.scale(exceeds, sign);
            (sum, sign) = (table.add(sum, term), -sign);
            for (row, value) in values.iter_mut().enumerate() {
                *value ^= u16::from(high.1[row] << LIMB_BITS | low.1[row] > *bound);
            }
        }
        (sum, values)
    }

    fn add_scan(&mut self, table: &mut Table, row_count: usize, name: &str) {
        let key = self.add_input(table, row_count, 1 << KEY_BITS);
        let value = self.add_input(table, row_count, 60_000);
        let mut filters = Vec::new();
        if name != "q1" {
            let (code, codes) = self.add_input(table, row_count, 8);
            let values = codes.iter().map(|code| u16::from(*code == 3)).collect();
            filters.push((add_lookup(table, code, 8, |code| code == 3), values));
        }
        if name == "q3" {
            filters.push(self.add_range_filter(table, row_count, &[2_000]));
            filters.push(self.add_range_filter(table, row_count, &[200, 50_000]));
        }
        // Every filter is false on padding rows.
        let filter =
            (filters.iter().map(|(filter, _)| *filter)).reduce(|x, y| table.multiply(x, y));
        let presence = Column::Indicator(std::iter::once(0..row_count).collect());
        let weights = match filter {
            None => vec![table.add_column(presence), value.0],
            Some(filter) => vec![filter, table.multiply(filter, value.0)],
        };
        table.add_interaction(0, vec![key.0], weights);
        let [mut counts, mut sums] = [(); 2].map(|()| vec![0; 1 << KEY_BITS]);
        for row in (0..row_count).filter(|row| filters.iter().all(|(_, x)| x[*row] == 1)) {
            counts[usize::from(key.1[row])] += 1;
            sums[usize::from(key.1[row])] += i64::from(value.1[row]);
        }
        self.add_dense_output(KEY_BITS, [counts, sums]);
    }

    fn add_final_step(&mut self, table: &mut Table, row_count: usize) {
        let mut multiplicities = vec![0; LIMB_BOUND.into()];
        let one = table.add_constant(1);
        for _ in 0..4 {
            let (mut total, mut totals) = (table.add_constant(0), vec![0; row_count]);
            for _ in 0..4 {
                let (part, values) = self.add_input(table, row_count, 16_000);
                total = table.add(total, part);
                (totals.iter_mut().zip(values)).for_each(|(sum, x)| *sum += i64::from(x));
            }
            let flags: Vec<i64> = totals.iter().map(|total| total % 2).collect();
            let shown = totals
                .iter()
                .zip(&flags)
                .map(|(x, flag)| x * flag)
                .collect();
            let shown = table.add_column(Column::Explicit(IntVector::I64(shown).into()));
            let flag = self.add_witness(table, flags);
            for (x, y, product) in [(flag, flag, flag), (flag, total, shown)] {
                let actual = table.multiply(x, y);
                let difference = table.subtract(actual, product);
                table.assert_zero("product", difference);
            }
            for shift in [0, LIMB_BITS] {
                let limbs: Vec<i64> = totals.iter().map(|x| (x >> shift) & 255).collect();
                (limbs.iter()).for_each(|limb| multiplicities[*limb as usize] += 1);
                multiplicities[0] += (table.row_count() - row_count) as i64;
                let limb = self.add_witness(table, limbs);
                table.add_interaction(0, vec![limb], vec![one]);
                let scaled = table.scale(limb, 1 << shift);
                total = table.subtract(total, scaled);
            }
            table.assert_zero("limbs", total);
        }
        self.add_dense_output(LIMB_BITS, [multiplicities]);
    }
}

fn add_lookup(table: &mut Table, index: Expr, length: u16, test: impl Fn(u16) -> bool) -> Expr {
    let values = IntVector::U8((0..length).map(|x| test(x).into()).collect()).into();
    table.add_column(Column::Lookup { index, values })
}
