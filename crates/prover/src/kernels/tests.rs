//! Every kernel against its scalar definition, on seeded random inputs and on every backend.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rayon::prelude::*;
use tallyhouse_field::{Field, compute_dot_product};
use tallyhouse_primitives::{I256, IntVector};
use tallyhouse_proof::{
    program::{Column, VectorId},
    variables::LOOKUP_ROW_ALIGNMENT,
};

use super::*;
use crate::columns::ValueVector;

const PAGE_ROWS: usize = 256;

/// Runs `check` for each seed below `count`, in parallel.
fn check_seeds(count: u64, check: impl Fn(&mut StdRng, u64) + Sync) {
    (0..count)
        .into_par_iter()
        .for_each(|seed| check(&mut StdRng::seed_from_u64(seed), seed));
}

fn draw_scalars(rng: &mut StdRng, count: usize) -> Vec<Scalar> {
    (0..count).map(|_| Scalar::random(&mut *rng)).collect()
}

/// Draws values of at most `bits` bits, many of them extreme. 255 bits gives field elements.
fn draw_values(rng: &mut StdRng, bits: u32, is_signed: bool, length: usize) -> ValueVector {
    if bits == 255 {
        return ValueVector::Field(draw_scalars(rng, length));
    }
    let max = (I256::ONE << bits) - 1;
    let draw_value = |_| {
        let random = I256::from_words(rng.random(), rng.random());
        let value: I256 = if rng.random_bool(0.3) {
            max
        } else {
            random & max
        };
        if is_signed && rng.random() {
            -value
        } else {
            value
        }
    };
    IntVector::from_values(&(0..length).map(draw_value).collect::<Vec<_>>()).into()
}

struct OwnedColumn(Vec<(usize, ValueVector)>);

impl OwnedColumn {
    /// Draws chunks below row `end`, with occasional gaps, and values of one of `widths`.
    fn draw(rng: &mut StdRng, end: usize, widths: &[u32]) -> Self {
        if rng.random_bool(0.1) {
            return Self(vec![(0, IntVector::U8(vec![1; end]).into())]);
        }
        let (bits, is_signed) = (*widths.choose(rng).unwrap(), rng.random_bool(0.3));
        let (mut chunks, mut start) = (Vec::new(), 0);
        while start < end {
            let capacity = PAGE_ROWS << rng.random_range(0..6);
            let length = if rng.random_bool(0.8) {
                capacity
            } else {
                rng.random_range(0..capacity)
            };
            let bits = if rng.random_bool(0.9) {
                bits
            } else {
                bits.min(3)
            };
            if rng.random_bool(0.95) {
                chunks.push((
                    start,
                    draw_values(rng, bits, is_signed, length.min(end - start)),
                ));
            }
            start += capacity;
        }
        Self(chunks)
    }

    fn borrow(&self) -> ColumnData<'_> {
        let chunks = self
            .0
            .iter()
            .map(|(start, values)| (*start, values.as_values()));
        ColumnData {
            chunks: chunks.collect(),
        }
    }
}

fn draw_end(rng: &mut StdRng, row_bits: u32) -> usize {
    let row_count = 1 << row_bits;
    let end = rng.random_range(0..=row_count);
    *[row_count, end, end.max(row_count - end)]
        .choose(rng)
        .unwrap()
}

const NARROW_WIDTHS: &[u32] = &[1, 1, 3, 8, 11];
const MEDIUM_WIDTHS: &[u32] = &[1, 11, 16, 25, 26, 31, 44, 50, 51];
const ALL_WIDTHS: &[u32] = &[0, 1, 11, 31, 51, 52, 63, 101, 102, 130, 250, 255];

struct RandomTable {
    table: Table,
    columns: Vec<OwnedColumn>,
    expressions: Vec<Expr>,
}

impl RandomTable {
    fn draw(rng: &mut StdRng, row_bits: u32) -> Self {
        let mut table = Table::new("random", row_bits);
        let widths = *[NARROW_WIDTHS, NARROW_WIDTHS, MEDIUM_WIDTHS, ALL_WIDTHS]
            .choose(rng)
            .unwrap();
        let end = draw_end(rng, row_bits);
        let (mut columns, mut expressions) = (Vec::new(), Vec::new());
        for index in 0..rng.random_range(1..6) {
            columns.push(OwnedColumn::draw(rng, end, widths));
            expressions.push(table.add_column(Column::Committed(VectorId::Witness(index))));
        }
        for _ in 0..2 {
            let bits = (*widths.choose(rng).unwrap()).min(250);
            expressions.push(table.add_constant(I256::ONE << bits));
        }
        let max_degree = rng.random_range(1..7);
        for _ in 0..rng.random_range(0..20) {
            let [x, y] = [(); 2].map(|()| *expressions.choose(rng).unwrap());
            expressions.push(match rng.random_range(0..5) {
                0 => table.subtract(x, y),
                1.. if rng.random_bool(0.7)
                    && table.get_degree(x) + table.get_degree(y) <= max_degree =>
                {
                    table.multiply(x, y)
                }
                _ => table.add(x, y),
            });
        }
        Self {
            table,
            columns,
            expressions,
        }
    }

    fn borrow_columns(&self) -> Vec<ColumnData<'_>> {
        self.columns.iter().map(OwnedColumn::borrow).collect()
    }

    fn draw_polynomial<'a>(
        &'a self,
        rng: &mut StdRng,
        columns: &'a [ColumnData],
        max_terms: usize,
    ) -> Polynomial<'a> {
        let random = Scalar::random(&mut *rng);
        let terms = (0..rng.random_range(0..=max_terms)).map(|_| {
            let coefficients = [Scalar::ONE, -Scalar::ONE, random, Scalar::random(&mut *rng)];
            (
                *coefficients.choose(rng).unwrap(),
                *self.expressions.choose(rng).unwrap(),
            )
        });
        Polynomial {
            table: &self.table,
            columns,
            terms: terms.collect(),
            constant: *[Scalar::ZERO, Scalar::ONE, random].choose(rng).unwrap(),
        }
    }
}

fn check_tree(rng: &mut StdRng, segments: &[Segment], seed: u64) {
    let mut expected = reference::FractionTree::new(segments);
    let create = |backend| {
        FractionTree::with_first_stored_level(
            backend,
            segments,
            rng.random_bool(0.8).then(|| rng.random_range(0..7)),
        )
    };
    let mut trees: Vec<_> = Backend::list_supported().into_iter().map(create).collect();
    for tree in &trees {
        assert_eq!(
            tree.variable_count(),
            expected.variable_count(),
            "seed {seed}"
        );
        assert_eq!(tree.get_root(), expected.get_root(), "seed {seed}");
    }
    for layer in 0..expected.variable_count() {
        let (lambda, mu) = (Challenge::new(rng.random()), Scalar::random(&mut *rng));
        expected.begin_layer(lambda);
        trees.iter_mut().for_each(|tree| tree.begin_layer(lambda));
        for round in 0..layer {
            let (message, challenge) = (expected.compute_round(), Challenge::new(rng.random()));
            expected.bind(challenge);
            for tree in &mut trees {
                assert_eq!(
                    tree.compute_round(),
                    message,
                    "seed {seed}, layer {layer}, round {round}"
                );
                tree.bind(challenge);
            }
        }
        for tree in &mut trees {
            assert_eq!(
                tree.get_children(),
                expected.get_children(),
                "seed {seed}, layer {layer}"
            );
            tree.end_layer(mu);
        }
        expected.end_layer(mu);
    }
}

/// Returns the indexes, the length and the point of a look-up. Many indexes are extreme.
fn draw_lookups(rng: &mut StdRng, row_bits: u32) -> (Indexes, usize, Vec<Scalar>) {
    let length = 1 << [0, 11, 12, 13, 15, 16, 20].choose(rng).unwrap();
    let offset = rng.random_range(0..length);
    let row_count = draw_end(rng, row_bits).next_multiple_of(LOOKUP_ROW_ALIGNMENT);
    let draw_difference =
        |_| [0, length - 1, rng.random_range(0..length)][rng.random_range(0..3)] - offset;
    let differences = (0..row_count.min(1 << row_bits))
        .map(draw_difference)
        .collect();
    (
        Indexes {
            offset,
            differences,
        },
        length as usize,
        draw_scalars(rng, row_bits as usize),
    )
}

fn check_random_tree(rng: &mut StdRng, seed: u64, row_bits: &[u32]) {
    let tables: Vec<_> = row_bits
        .iter()
        .map(|bits| RandomTable::draw(rng, *bits))
        .collect();
    let columns: Vec<_> = tables.iter().map(RandomTable::borrow_columns).collect();
    let lookups: Vec<_> = row_bits
        .iter()
        .map(|bits| draw_lookups(rng, bits + 2))
        .collect();
    let mut segments = Vec::new();
    for ((table, columns), (indexes, length, point)) in tables.iter().zip(&columns).zip(&lookups) {
        if rng.random_bool(0.4) {
            let (length, shift) = (*length, Scalar::random(&mut *rng));
            segments.push(Segment::Lookups(LookupRows {
                indexes,
                length,
                shift,
                point,
            }));
        }
        let row_bits = table.table.row_bits;
        for _ in 0..rng.random_range(1..3) {
            let [numerator, denominator] = [(); 2].map(|()| {
                if rng.random_bool(0.2) {
                    let (constant, column) = (Scalar::random(&mut *rng), &columns[0]);
                    Leaves::Column {
                        constant,
                        factor: -Scalar::ONE,
                        column,
                    }
                } else {
                    // A zero denominator would make every message zero.
                    let constant = Scalar::random(&mut *rng);
                    Leaves::Polynomial(Polynomial {
                        constant,
                        ..table.draw_polynomial(rng, columns, 3)
                    })
                }
            });
            segments.push(Segment::Fractions {
                row_bits,
                numerator,
                denominator,
            });
        }
    }
    check_tree(rng, &segments, seed);
}

#[test]
fn small_trees_match_the_definition() {
    check_seeds(60, |rng, seed| {
        let mut row_bits: Vec<_> = (0..rng.random_range(0..5))
            .map(|_| rng.random_range(3..12))
            .collect();
        row_bits.sort_by(|a, b| b.cmp(a));
        check_random_tree(rng, seed, &row_bits);
    });
}

#[test]
fn large_trees_match_the_definition() {
    check_seeds(24, |rng, seed| {
        let row_bits = [
            rng.random_range(15..17),
            rng.random_range(12..15),
            rng.random_range(3..12),
        ];
        check_random_tree(rng, seed, &row_bits);
    });
}

fn check_row_sumcheck(rng: &mut StdRng, polynomial: &Polynomial, seed: u64) {
    let point = draw_scalars(rng, polynomial.table.row_bits as usize);
    let mut expected = reference::RowSumcheck::new(polynomial, &point);
    let create = |backend| RowSumcheck::new(backend, polynomial, &point);
    let mut provers: Vec<_> = Backend::list_supported().into_iter().map(create).collect();
    for round in 0..point.len() {
        let (message, challenge) = (expected.compute_round(), Challenge::new(rng.random()));
        expected.bind(challenge);
        for prover in &mut provers {
            assert_eq!(
                prover.compute_round(),
                message,
                "seed {seed}, round {round}"
            );
            prover.bind(challenge);
        }
    }
}

#[test]
fn row_sumchecks_match_the_definition() {
    check_seeds(120, |rng, seed| {
        let row_bits = rng.random_range(3..if seed % 4 == 0 { 17 } else { 12 });
        let table = RandomTable::draw(rng, row_bits);
        let columns = table.borrow_columns();
        let polynomial = table.draw_polynomial(rng, &columns, 8);
        check_row_sumcheck(rng, &polynomial, seed);
    });
}

/// Checks a combination of the expressions that `build` makes of columns with these `widths`.
fn check_built_polynomial(
    rng: &mut StdRng,
    seed: u64,
    row_bits: u32,
    widths: &[u32],
    build: impl FnOnce(&mut Table, Vec<Expr>) -> Vec<Expr>,
) {
    let mut table = Table::new("built", row_bits);
    let end = draw_end(rng, row_bits).max(table.row_count() / 2);
    let owned: Vec<_> = widths
        .iter()
        .map(|bits| OwnedColumn::draw(rng, end, &[*bits]))
        .collect();
    let columns: Vec<_> = owned.iter().map(OwnedColumn::borrow).collect();
    let add_column = |index| table.add_column(Column::Committed(VectorId::Witness(index)));
    let inputs = (0..widths.len()).map(add_column).collect();
    let expressions = build(&mut table, inputs);
    let terms = draw_scalars(rng, expressions.len())
        .into_iter()
        .zip(expressions)
        .collect();
    let (table, columns, constant) = (&table, &columns[..], Scalar::ONE);
    check_row_sumcheck(
        rng,
        &Polynomial {
            table,
            columns,
            constant,
            terms,
        },
        seed,
    );
}

/// A count and a sum under up to eight filters, with values that overflow a register on the grid.
#[test]
fn filtered_sums_match_the_definition() {
    check_seeds(24, |rng, seed| {
        let mut widths = vec![[11, 33, 44][seed as usize % 3]];
        widths.resize(2 + seed as usize / 3, 1);
        check_built_polynomial(rng, seed, 13, &widths, |table, columns| {
            let filter = columns[2..]
                .iter()
                .fold(columns[1], |x, y| table.multiply(x, *y));
            vec![filter, table.multiply(filter, columns[0])]
        });
    });
}

/// Nested sums of products with shared operands, up to the highest degree of a program.
#[test]
fn deeply_nested_polynomials_match_the_definition() {
    check_seeds(3, |rng, seed| {
        let (row_bits, degree) = [(5, 24), (9, 11), (12, 6)][seed as usize];
        check_built_polynomial(rng, seed, row_bits, &[1; 4], |table, columns| {
            let mut sums = [columns[0], columns[1], columns[2]];
            for _ in 1..degree {
                let [x, y] = [2, 3].map(|index| sums.map(|z| table.multiply(columns[index], z)));
                sums = [0, 1, 2].map(|index| table.subtract(x[index], y[(index + 1) % 3]));
            }
            sums.to_vec()
        });
    });
}

/// Exceeds the term limits of sums, and the size up to which inputs are stored at once.
#[test]
fn polynomials_with_many_terms_match_the_definition() {
    check_seeds(2, |rng, seed| {
        let (row_bits, widths) = [(5, vec![44; 600]), (13, vec![11; 90])][seed as usize].clone();
        check_built_polynomial(rng, seed, row_bits, &widths, |table, columns| {
            let squares = columns
                .iter()
                .map(|column| table.multiply(*column, *column));
            squares.chain(columns.iter().copied()).collect()
        });
    });
}

#[test]
fn linear_functions_match_the_definition() {
    check_seeds(60, |rng, seed| {
        let row_bits = if seed == 1 {
            17
        } else {
            rng.random_range(0..14)
        };
        let widths = [ALL_WIDTHS, &[1, 8, 16, 31]][seed as usize % 2];
        let point = draw_scalars(rng, row_bits as usize);
        let weights = tallyhouse_field::build_eq_table(&point);
        let draw_column = |_| {
            let end = draw_end(rng, row_bits);
            OwnedColumn::draw(rng, end, widths)
        };
        let owned: Vec<_> = (0..seed % 20).map(draw_column).collect();
        let columns: Vec<_> = owned.iter().map(OwnedColumn::borrow).collect();
        let evaluate = |column: &ColumnData| {
            let values: Vec<_> = (0..weights.len())
                .map(|row| column.get_value(row))
                .collect();
            compute_dot_product(&values, &weights)
        };
        let evaluations: Vec<_> = columns.iter().map(evaluate).collect();

        let chunks = columns.iter().flat_map(|column| &column.chunks);
        let terms: Vec<_> = chunks
            .map(|(_, values)| (Scalar::random(&mut *rng), *values))
            .collect();
        let length = rng.random_range(0..1200);
        let combine = |index| {
            terms
                .iter()
                .map(|(weight, values)| values.get_padded(index) * weight)
                .sum()
        };
        let combination: Vec<Scalar> = (0..length).map(combine).collect();

        let rows = 0..draw_end(rng, row_bits);
        let indexes = Indexes {
            offset: rng.random_range(0..100),
            differences: rows.map(|_| rng.random_range(-100..1200)).collect(),
        };
        let pushforward = reference::compute_pushforward(&indexes, &point, length);

        for backend in Backend::list_supported() {
            assert_eq!(build_eq_table(backend, &point), weights, "seed {seed}");
            let actual = evaluate_columns(backend, &columns.iter().collect::<Vec<_>>(), &point);
            assert_eq!(actual, evaluations, "seed {seed}");
            assert_eq!(
                combine_vectors(backend, &terms, length),
                combination,
                "seed {seed}"
            );
            let actual = compute_pushforward(backend, &indexes, &point, length);
            assert_eq!(actual, pushforward, "seed {seed}");
        }
    });
}
