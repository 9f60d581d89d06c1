//! Malformed programs and arguments are refused with their cause.

use tallyhouse_field::{Field, Scalar};
use tallyhouse_primitives::{I256, IntVector, Level};
use tallyhouse_proof::{program::limits, *};

use super::instance::*;

type Change = fn(&mut Program);

fn add_column(program: &mut Program, column: Column) {
    program.tables[0].add_column(column);
}

fn create_foreign_expression() -> Expr {
    let mut table = Table::new("other", MIN_ROW_BITS);
    (0..100).map(|x| table.add_constant(x)).max().unwrap()
}

fn add_lookup(program: &mut Program, index: Expr, length: i64) {
    let values = create_integers(0..length).into();
    add_column(program, Column::Lookup { index, values });
}

#[test]
fn the_verifier_refuses_invalid_programs() {
    let cases: [(Change, &str); _] = [
        (
            |p| {
                let key = p.tables[0].interactions[0].key[0];
                p.tables[0].add(key, create_foreign_expression());
            },
            "another table",
        ),
        (
            |p| {
                let table = &mut p.tables[0];
                let key = table.interactions[0].key[0];
                let power = (0..=limits::DEGREE).fold(key, |power, _| table.multiply(power, key));
                table.add_column(Column::Derived(power));
            },
            "a degree is 26",
        ),
        (
            |p| p.tables[0].interactions[0].bus = program::Interaction::NONZERO_BUS,
            "NONZERO_BUS with weights",
        ),
        (|p| p.tables[0].row_bits = 2, "expected at least 3"),
        (|p| p.tables[0].row_bits = u32::MAX, "row_bits is"),
        (
            |p| p.witnesses[0].row_count = usize::MAX,
            "a witness's row count",
        ),
        (|p| p.witnesses[0].row_count = 9, "longer than the table"),
        (
            |p| p.inputs[0][0].row_count = PAGE + 1,
            "a unit's row count",
        ),
        (|p| p.witnesses.clear(), "not declared"),
        (
            |p| {
                p.inputs[0].push(UnitShape {
                    level: Level::Block,
                    row_count: 0,
                })
            },
            "levels of input 0 increase",
        ),
        (
            |p| {
                p.inputs[0][0].level = Level::Block;
                add_column(p, Column::Next(VectorId::Input(0)));
            },
            "only for vectors of pages",
        ),
        (
            |p| add_column(p, Column::Indicator(vec![0..3, 2..4])),
            "not sorted",
        ),
        (
            |p| add_column(p, Column::Indicator(vec![0..1, 2..33])),
            "inside the table",
        ),
        (
            |p| {
                add_column(
                    p,
                    Column::IndexBits {
                        shift: u32::MAX,
                        width: 1,
                    },
                )
            },
            "exceeds row_bits",
        ),
        (
            |p| add_column(p, Column::Explicit(create_integers(0..33).into())),
            "longer than",
        ),
        (
            |p| add_lookup(p, p.tables[0].interactions[0].key[0], 0),
            "table is empty",
        ),
        (
            |p| {
                let (index, values) = (
                    p.tables[1].interactions[0].key[0],
                    create_integers(0..8).into(),
                );
                p.tables[1].add_column(Column::Lookup { index, values });
            },
            "at least 32 rows",
        ),
        (
            |p| add_lookup(p, p.tables[0].interactions[0].weights[0], 1),
            "degree above 1",
        ),
        (
            |p| add_lookup(p, create_foreign_expression(), 1),
            "another table",
        ),
        (
            |p| add_column(p, Column::Derived(create_foreign_expression())),
            "another table",
        ),
        (
            |p| add_column(p, Column::Derived(p.tables[0].interactions[0].key[0])),
            "degree is below 2",
        ),
        (
            |p| {
                let weight = p.tables[0].interactions[0].weights[0];
                let index = p.tables[0].add_column(Column::Derived(weight));
                add_lookup(p, index, 1);
            },
            "a derived column",
        ),
        (
            |p| {
                let table = &mut p.tables[0];
                (0..4).fold(table.interactions[0].key[0], |value, _| {
                    let square = table.multiply(value, value);
                    table.add_column(Column::Derived(square))
                });
            },
            "derivation depth is 4",
        ),
        (
            |p| p.tables[0].assert_zero("foreign", create_foreign_expression()),
            "another table",
        ),
        (
            |p| {
                let table = &mut p.tables[0];
                let key = table.interactions[0].key[0];
                let power = (0..limits::DEGREE).fold(key, |power, _| table.multiply(power, key));
                table.assert_zero("power", power);
            },
            "a degree is 25",
        ),
    ];
    let proof = create_example().prove().proof;
    for (change, expected) in cases {
        let mut instance = create_example();
        change(&mut instance.program);
        let message = instance.verify(&proof).unwrap_err().to_string();
        assert!(message.contains(expected), "`{message}` lacks `{expected}`");
    }
}

#[test]
fn the_prover_refuses_arguments_that_do_not_fit_the_program() {
    let changes: [fn(&mut Instance); 5] = [
        |instance| instance.input_units[1].clear(),
        |instance| instance.input_rows[0][0] = create_integers([1]),
        |instance| instance.witnesses.clear(),
        |instance| instance.change_witness(0, PAGE, Scalar::ONE),
        |instance| instance.program.inputs[0][0].level = Level::Block,
    ];
    let messages = changes.map(|change| {
        let mut instance = create_example();
        change(&mut instance);
        let output = instance.prove_with_seed(0);
        output.unwrap_err().to_string()
    });
    let expected = [
        "expected 1 input units, got 0",
        "expected 7 rows in an input unit, got 1",
        "expected 1 witnesses, got 0",
        "expected 6 rows in a witness, got 257",
        "the hint of an input unit has level Page, expected Block",
    ];
    assert_eq!(messages, expected);
}

#[test]
fn check_program_names_the_failing_constraint_or_key() {
    let mut instance = create_example();
    instance.change_witness(0, 3, Scalar::ONE);
    let message = instance.check().unwrap_err().to_string();
    assert_eq!(
        message,
        "weight 0 of key [3] on bus 0 sums to -1, expected 0"
    );

    let key = instance.program.tables[0].interactions[0].key[0];
    instance.program.tables[0].assert_zero("key is zero", key);
    let message = instance.check().unwrap_err().to_string();
    assert_eq!(
        message,
        "constraint `key is zero` is 1 on row 0 of table `rows`, expected 0"
    );
}

#[test]
fn the_digest_depends_on_public_values_but_not_on_their_storage_width() {
    let vectors = [
        IntVector::U8(vec![1, 2]),
        IntVector::Wide(vec![I256::new(1), I256::new(2)]),
        IntVector::U8(vec![1, 3]),
    ];
    let [narrow, wide, other] = vectors.map(|values| {
        let mut program = create_example().program;
        add_column(&mut program, Column::Explicit(values.into()));
        program.compute_digest()
    });
    assert_eq!(narrow, wide);
    assert_ne!(narrow, other);
}

#[test]
fn every_size_limit_is_enforced() {
    fn add_lookups(program: &mut Program, lengths: impl Iterator<Item = usize>) {
        let index = program.tables[0].interactions[0].key[0];
        for values in lengths.map(|length| IntVector::U8(vec![0; length]).into()) {
            add_column(program, Column::Lookup { index, values });
        }
    }
    fn repeat_table(program: &mut Program, count: usize, edit: fn(&mut Table)) {
        let mut table = Table::new("repeated", MIN_ROW_BITS);
        edit(&mut table);
        program.tables = vec![table; count];
    }
    let cases: [(Change, &str); _] = [
        (
            |p| repeat_table(p, limits::TABLE_COUNT + 1, |_| ()),
            "the table count",
        ),
        (
            |p| p.inputs.resize(limits::VECTOR_COUNT, Vec::new()),
            "the vector count",
        ),
        (
            |p| {
                repeat_table(p, limits::COLUMN_COUNT / 16 / 2 + 1, |table| {
                    for value in 0..32 {
                        table.add_column(Column::Explicit(create_integers([value]).into()));
                    }
                })
            },
            "the column count",
        ),
        (
            |p| {
                repeat_table(p, 1, |table| {
                    (0..=limits::NODE_COUNT as u64).for_each(|x| _ = table.add_constant(x))
                })
            },
            "the node count",
        ),
        (
            |p| p.tables[0].interactions = vec![p.tables[0].interactions[0].clone(); 1 << 15],
            "the term count",
        ),
        (
            |p| {
                p.tables.clear();
                p.witnesses[0].row_count = limits::UNIT_COUNT * PAGE;
            },
            "the unit count",
        ),
        (
            |p| {
                p.tables[1].row_bits = limits::ROW_BITS as u32;
                p.tables[1].interactions = vec![p.tables[1].interactions[0].clone(); 4];
            },
            "the leaf count",
        ),
        (
            |p| {
                p.tables.truncate(1);
                add_lookups(p, 1..=limits::LOOKUP_COUNT);
            },
            "the look-up count",
        ),
        (
            |p| add_lookups(p, [limits::LOOKUP_LENGTH + 1].into_iter()),
            "a look-up's length",
        ),
        (
            |p| add_lookups(p, (0..17).map(|x| limits::LOOKUP_LENGTH - x)),
            "the public value count",
        ),
    ];
    let example = create_example().program;
    for (change, expected) in cases {
        let mut program = example.clone();
        change(&mut program);
        let message = program.validate(GEOMETRY).unwrap_err().to_string();
        assert!(message.contains(expected), "`{message}` lacks `{expected}`");
    }
    let mut geometry = GEOMETRY;
    geometry.page_bits = 1;
    let expected = ProgramError::UnsupportedGeometry(geometry);
    assert_eq!(example.validate(geometry), Err(expected));
}
