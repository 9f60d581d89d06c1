//! Audits by a prover whose witnesses do not follow from its rows.

use tallyhouse_circuit::{
    AuditStatement, AuditedRows, KeyRanks, Rollup,
    builder::{Builder, Circuit, Role},
};
use tallyhouse_commit::CompressedPoint;
use tallyhouse_field::{Field, Scalar};
use tallyhouse_plan::Expr;
use tallyhouse_primitives::{Digest, I256, IntVector, Level};
use tallyhouse_prover::check_program;
use tallyhouse_schema::{Dictionaries, Digit, Layout};

use super::{
    fixture::*,
    shipments::{PORT_ID, build_table},
};
use crate::{
    WitnessGenerator,
    generator::{Tamper, Witness},
};

/// The value of each of three vectors in all rows of each of two pages. The first two are sort keys.
type Pages = [[u8; 3]; 2];
const PAGES: Pages = [[1, 15, 7], [2, 25, 7]];

fn fill_commitments(statement: &mut AuditStatement) {
    statement.commitments = vec![CompressedPoint::IDENTITY; statement.list_input_lengths().len()];
}

fn build_statement() -> AuditStatement {
    let quotients = KeyRanks::Quotients {
        digits: vec![Digit {
            vector: 1,
            weight: 1,
            min: 0,
            max: 89,
        }],
        divisor: 10,
        validity: None,
    };
    let mut statement = AuditStatement {
        geometry: GEOMETRY,
        unit_level: Level::Segment,
        rows: AuditedRows::new(
            &build_table(&[]).schema,
            &Dictionaries::new(),
            vec![0, 1, 2],
            None,
        )
        .for_shard(),
        keys: vec![KeyRanks::Codes(0, vec![0, 1, 2]), quotients],
        page_bounds: vec![[I256::new(12); 2], [I256::new(23); 2]],
        blocks: Vec::new(),
        commitments: Vec::new(),
        challenge: Some(Digest([1; 32])),
    };
    fill_commitments(&mut statement);
    statement
}

fn expand_pages(pages: Pages) -> Vec<IntVector> {
    let row_count = GEOMETRY.row_capacity(Level::Page);
    Vec::from_iter(
        pages
            .as_flattened()
            .iter()
            .map(|x| IntVector::U8(vec![*x; row_count])),
    )
}

struct Assignment(Circuit, Vec<Witness>);

impl Assignment {
    fn new(statement: &AuditStatement, inputs: &[IntVector], tamper: Option<Tamper>) -> Self {
        let parts = Vec::from_iter(inputs.iter().map(IntVector::as_slice));
        let mut generator = WitnessGenerator::new(&parts);
        generator.tamper = tamper;
        let builder = generator.create_builder(GEOMETRY);
        statement.build_program(&builder).unwrap();
        Self(builder.finish().unwrap(), generator.witnesses.take())
    }

    fn get_fingerprint(&mut self) -> &mut Scalar {
        let index = self.0.program.witnesses.iter().position(|x| x.is_output);
        let Witness::Field(values) = &mut self.1[index.unwrap()] else {
            panic!("the output holds no field elements");
        };
        &mut values[0]
    }

    fn holds_for(self, inputs: &[IntVector]) -> bool {
        let parts = Vec::from_iter(inputs.iter().map(IntVector::as_slice));
        let mut generator = WitnessGenerator::new(&parts);
        generator.witnesses = self.1.into();
        let outcome =
            generator.with_assignment(&self.0, |x| check_program(GEOMETRY, &self.0.program, x));
        outcome.unwrap().is_ok()
    }
}

#[test]
fn ranks_and_page_bounds_cannot_be_chosen() {
    let statement = AuditStatement {
        challenge: None,
        ..build_statement()
    };
    let holds_for = |pages| {
        Assignment::new(&statement, &expand_pages(PAGES), None).holds_for(&expand_pages(pages))
    };
    assert!(holds_for(PAGES));
    assert!(!holds_for([[2, 15, 7], PAGES[1]]));
    assert!(!holds_for([[1, 35, 7], PAGES[1]]));

    // The first look-up is that of the codes' ranks, and the others are those of the bounds.
    let swap_bounds = count_occurrences(|label, occurrence, values| {
        if label == "entry" && occurrence > 0 {
            values.reverse();
        }
    });
    let swapped = [PAGES[1], PAGES[0]];
    assert!(
        !Assignment::new(&statement, &expand_pages(swapped), Some(&swap_bounds))
            .holds_for(&expand_pages(swapped))
    );
}

#[test]
fn a_fingerprint_follows_from_the_rows_and_the_challenge() {
    let mut statement = build_statement();
    let solve = || Assignment::new(&statement, &expand_pages(PAGES), None);
    assert!(solve().holds_for(&expand_pages(PAGES)));
    assert!(!solve().holds_for(&expand_pages([[1, 15, 8], PAGES[1]])));
    let mut forged = solve();
    let honest = *forged.get_fingerprint();
    *forged.get_fingerprint() += Scalar::ONE;
    assert!(!forged.holds_for(&expand_pages(PAGES)));

    let equal_row_sums = [[1, 14, 8], PAGES[1]];
    assert_ne!(
        *Assignment::new(&statement, &expand_pages(equal_row_sums), None).get_fingerprint(),
        honest
    );
    statement.challenge = Some(Digest([2; 32]));
    assert_ne!(
        *Assignment::new(&statement, &expand_pages(PAGES), None).get_fingerprint(),
        honest
    );
}

fn build_circuit(statement: &AuditStatement) -> Option<Circuit> {
    let builder = Builder::new(
        statement.geometry,
        Role::Estimator {
            is_worst_case: false,
        },
    );
    statement.build_program(&builder).ok()?;
    builder.finish().ok()
}

#[test]
fn a_statement_with_impossible_parts_or_keys_has_no_program() {
    let changes: [fn(&mut AuditStatement); 4] = [
        |x| x.page_bounds.clear(),
        |x| x.page_bounds = x.page_bounds.repeat(17),
        |x| x.blocks.push(1),
        |x| x.keys = vec![x.keys[1].clone(); 61],
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut statement = build_statement();
        change(&mut statement);
        fill_commitments(&mut statement);
        assert!(build_circuit(&statement).is_none(), "change {index}");
    }
    let mut statement = build_statement();
    statement.commitments.pop();
    assert!(build_circuit(&statement).is_none());
}

/// The third vector is the count.
fn build_grouped_statement() -> AuditStatement {
    let (mut statement, schema) = (build_statement(), build_table(&[]).schema);
    let rollup = Rollup {
        key_vectors: vec![0, 1],
        extreme_columns: Vec::new(),
        summands: vec![Expr::TRUE],
    };
    let vectors = vec![0, 1, Layout::new(&schema).vector_count() as u16];
    statement.rows =
        AuditedRows::new(&schema, &Dictionaries::new(), vectors, Some(&rollup)).for_shard();
    statement
}

#[test]
fn a_group_without_rows_cannot_claim_a_positive_count() {
    let (statement, inputs) = (
        build_grouped_statement(),
        expand_pages([[1, 15, 0], PAGES[1]]),
    );
    let set_bits = |label: &'static str, values: &mut Vec<I256>| {
        if label == "is_positive" {
            values.fill(I256::ONE);
        }
    };
    assert!(Assignment::new(&statement, &inputs, None).holds_for(&inputs));
    assert!(!Assignment::new(&statement, &inputs, Some(&set_bits)).holds_for(&inputs));
}

#[test]
fn the_proof_names_no_class_that_would_bound_the_counts_of_a_view() {
    let mut statement = build_grouped_statement();
    (statement.geometry.fanout_bits, statement.page_bounds) = (4, statement.page_bounds.repeat(4));
    fill_commitments(&mut statement);
    assert!(
        build_circuit(&statement)
            .unwrap()
            .capacity_classes
            .is_empty()
    );
}

#[test]
fn a_view_must_hold_the_maximum_in_a_row_with_a_positive_count() {
    let (schema, row_count) = (build_table(&[]).schema, GEOMETRY.row_capacity(Level::Page));
    let rollup = Rollup {
        key_vectors: Vec::new(),
        extreme_columns: vec![PORT_ID],
        summands: vec![Expr::TRUE],
    };
    let vectors = vec![1, Layout::new(&schema).vector_count() as u16];
    let mut statement = AuditStatement {
        unit_level: Level::Page,
        rows: AuditedRows::new(&schema, &Dictionaries::new(), vectors, Some(&rollup)),
        keys: Vec::new(),
        page_bounds: vec![[I256::ZERO; 2]],
        challenge: None,
        ..build_statement()
    };
    fill_commitments(&mut statement);
    // The unit's first value is 9, and its others are 5.
    let holds_for = |last_sample, last_count: u16, (target, forged): (&str, i32)| {
        let fill_rows = |mut values: Vec<u16>, filler| {
            values.resize(row_count, filler);
            IntVector::U16(values)
        };
        let inputs = [
            fill_rows(vec![9], 5),
            fill_rows(vec![5], last_sample),
            fill_rows(vec![row_count as u16 - last_count, last_count], 0),
        ];
        let tamper = |label: &'static str, values: &mut Vec<I256>| {
            if label == target {
                values.fill(forged.into());
            }
        };
        Assignment::new(&statement, &inputs, Some(&tamper)).holds_for(&inputs)
    };
    assert!(holds_for(9, 1, ("", 0)));
    assert!(!holds_for(5, 0, ("extreme", 5)));
    assert!(!holds_for(9, 0, ("is_positive", 1)));
}
