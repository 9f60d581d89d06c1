//! Seeded random programs that hold by construction.

use std::collections::BTreeMap;

use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha20Rng;
use tallyhouse_field::{Scalar, ScalarExt};
use tallyhouse_primitives::{I256, IntVector, Level};
use tallyhouse_proof::*;

use super::instance::*;
use crate::{
    check::{evaluate_row, list_committed_columns},
    *,
};

/// Small columns hold values below this bound.
const SMALL_BOUND: i64 = 5;

struct Generator {
    rng: ChaCha20Rng,
    instance: Instance,
}

pub fn generate_instance(seed: u64) -> Instance {
    let mut generator = Generator {
        rng: create_rng(seed),
        instance: Instance::default(),
    };
    for bus in 0..generator.rng.random_range(1..=3) {
        generator.add_tables(bus);
    }
    generator.instance
}

impl Generator {
    fn generate_small_values(&mut self, count: usize) -> IntVector {
        create_integers((0..count).map(|_| self.rng.random_range(0..SMALL_BOUND)))
    }

    fn generate_signed_values(&mut self, count: usize) -> IntVector {
        let shift = *[250, 230, 200, 7].choose(&mut self.rng).unwrap();
        let mut generate = || I256::from_words(self.rng.random(), self.rng.random()) >> shift;
        IntVector::from_values(&(0..count).map(|_| generate()).collect::<Vec<_>>())
    }

    /// Returns 0, `max` or any count between them.
    fn generate_count(&mut self, max: usize) -> usize {
        match self.rng.random_range(0..8) {
            0 => 0,
            1 | 2 => max,
            _ => self.rng.random_range(0..=max),
        }
    }

    fn generate_input(&mut self, row_count: usize, top_level: Level) -> VectorId {
        let (mut units, mut free_rows) = (Vec::new(), row_count);
        for level in [Level::Segment, Level::Block, Level::Page] {
            let capacity = GEOMETRY.row_capacity(level);
            while level <= top_level && free_rows >= capacity && self.rng.random_bool(0.7) {
                let count = match level {
                    Level::Page => self.generate_count(capacity),
                    _ => capacity,
                };
                units.push((level, self.generate_small_values(count)));
                free_rows -= capacity;
            }
        }
        if row_count < PAGE {
            let count = self.generate_count(row_count);
            units.push((Level::Page, self.generate_small_values(count)));
        }
        self.instance.add_input(units)
    }

    fn generate_small_column(&mut self, table: &Table) -> Column {
        let row_count = table.row_count();
        let count = self.generate_count(row_count);
        match self.rng.random_range(0..8) {
            0 | 1 => Column::Committed(self.generate_input(row_count, Level::Segment)),
            2 => Column::Next(self.generate_input(row_count, Level::Page)),
            kind @ (3 | 4) => {
                let values = self.generate_small_values(count);
                [Column::Committed, Column::Next][kind - 3](self.instance.add_witness(values))
            }
            5 => Column::Indicator(vec![count / 4..count / 3, count / 2..count]),
            6 => Column::IndexBits {
                shift: self.rng.random_range(0..=table.row_bits - 2),
                width: 2,
            },
            _ => Column::Explicit(self.generate_small_values(count).into()),
        }
    }

    fn generate_lookup(&mut self, table: &mut Table, small_columns: &[Expr]) -> Vec<Expr> {
        let [x, y] = [(); 2].map(|_| *small_columns.choose(&mut self.rng).unwrap());
        let stride = self.rng.random_range(0..100);
        let (scaled, offset) = (table.scale(x, stride), table.add_constant(SMALL_BOUND));
        let difference = table.subtract(offset, y);
        let index = match self.rng.random() {
            true => table.add(scaled, difference),
            false => x,
        };
        let length = (SMALL_BOUND * (stride + 1) + 1) as usize;
        (0..self.rng.random_range(1..=2))
            .map(|_| {
                let values = self.generate_signed_values(length).into();
                table.add_column(Column::Lookup { index, values })
            })
            .collect()
    }

    /// Returns the columns of `table` and random polynomials in them.
    fn generate_expressions(&mut self, table: &mut Table, max_degree: u32) -> Vec<Expr> {
        let mut expressions = Vec::new();
        for _ in 0..self.rng.random_range(1..=4) {
            let column = self.generate_small_column(table);
            expressions.push(table.add_column(column));
        }
        let small_columns = expressions.clone();
        let max_lookup_count = if table.row_bits < MIN_LOOKUP_ROW_BITS {
            0
        } else {
            2
        };
        for _ in 0..self.rng.random_range(0..=max_lookup_count) {
            expressions.extend(self.generate_lookup(table, &small_columns));
        }
        let count = self.generate_count(table.row_count());
        let values = self.generate_signed_values(count);
        expressions.push(table.add_column(Column::Committed(self.instance.add_witness(values))));
        expressions.push(table.add_constant(self.rng.random::<i64>()));
        for _ in 0..8 {
            let [x, y] = [(); 2].map(|_| *expressions.choose(&mut self.rng).unwrap());
            let is_product_allowed = table.get_degree(x) + table.get_degree(y) <= max_degree;
            expressions.push(match self.rng.random_range(0..4) {
                0 | 1 if is_product_allowed => table.multiply(x, y),
                0 | 2 => table.add(x, y),
                _ => table.subtract(x, y),
            });
            let last = expressions[expressions.len() - 1];
            let derived_count = (table.columns().iter())
                .filter(|x| matches!(x, Column::Derived(_)))
                .count();
            if table.get_degree(last) > 1 && derived_count < 3 && self.rng.random_bool(0.4) {
                expressions.extend([table.add_column(Column::Derived(last)); 3]);
            }
        }
        expressions
    }

    /// Adds a table of random constraints and, mostly, a table that groups its rows over `bus`.
    fn add_tables(&mut self, bus: u32) {
        let mut table = Table::new("rows", self.rng.random_range(MIN_ROW_BITS..=11));
        let max_degree = self.rng.random_range(1..=4);
        let expressions = self.generate_expressions(&mut table, max_degree);
        let assignment = self.instance.get_assignment();
        let columns = list_committed_columns(GEOMETRY, &self.instance.program, &table, &assignment);
        let rows: Vec<Vec<Scalar>> = (0..table.row_count())
            .map(|row| evaluate_row(&table, &columns, row).unwrap())
            .collect();
        for _ in 0..self.rng.random_range(0..=2) {
            let expression = *expressions.choose(&mut self.rng).unwrap();
            let values = rows.iter().map(|row| row[expression.index()]).collect();
            let copy = self.instance.add_witness(ValueVector::Field(values));
            let copy = table.add_column(Column::Committed(copy));
            let difference = table.subtract(expression, copy);
            table.assert_zero("copy", difference);
        }
        if self.rng.random_bool(0.8) {
            let parts = [(); 4].map(|_| *expressions.choose(&mut self.rng).unwrap());
            table.add_interaction(bus, parts[..2].to_vec(), parts[2..].to_vec());
            let rows = rows.iter().map(|row| parts.map(|part| row[part.index()]));
            self.add_group_table(bus, rows);
        }
        self.instance.program.tables.push(table);
    }

    /// Adds the table that balances `rows` of two keys and two weights.
    fn add_group_table(&mut self, bus: u32, rows: impl Iterator<Item = [Scalar; 4]>) {
        let mut groups: BTreeMap<[I256; 2], [Scalar; 4]> = BTreeMap::new();
        for row in rows {
            let group = groups
                .entry([row[0].to_i256(), row[1].to_i256()])
                .or_default();
            *group = [row[0], row[1], group[2] - row[2], group[3] - row[3]];
        }
        let row_bits = groups.len().next_power_of_two().ilog2();
        let mut table = Table::new("groups", row_bits.max(MIN_ROW_BITS));
        let parts = [0, 1, 2, 3].map(|part| {
            let values = ValueVector::Field(groups.values().map(|group| group[part]).collect());
            table.add_column(Column::Committed(self.instance.add_witness(values)))
        });
        table.add_interaction(bus, parts[..2].to_vec(), parts[2..].to_vec());
        self.instance.program.tables.push(table);
    }
}
