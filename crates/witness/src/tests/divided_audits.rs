//! Audits by a prover whose witnesses do not follow from its rows.

use tallyhouse_commit::{CompressedPoint, UnitHint};
use tallyhouse_proof::check_program;

use super::*;
use crate::{
    builder::{Circuit, Tamper},
    tests::{
        fixture::*,
        shipments::{PORT_ID, build_table},
    },
};

/// The value of each of three vectors in all rows of each page. The first two are sort keys.
type Pages = [[u8; 3]; 4];
const PAGES: Pages = [[1, 15, 7], [1, 15, 7], [2, 25, 7], [2, 25, 7]];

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
        ),
        keys: vec![KeyRanks::Codes(0, vec![0, 1, 2]), quotients],
        page_bounds: [12, 12, 23, 23].map(|rank| [I256::new(rank); 2]).into(),
        blocks: Vec::new(),
        commitments: Vec::new(),
    };
    fill_commitments(&mut statement);
    statement
}

/// Returns the vectors of a unit with the rows of `pages`, and then those of each page.
fn expand_pages(pages: Pages) -> Vec<IntVector> {
    let fill_page = |value| vec![value; GEOMETRY.row_capacity(Level::Page)];
    let unit = (0..3).map(|vector| pages.map(|page| fill_page(page[vector])).concat());
    let view = pages.into_iter().flatten().map(fill_page);
    unit.chain(view).map(IntVector::U8).collect()
}

struct Assignment(Circuit);

impl Assignment {
    fn new(statement: &AuditStatement, inputs: &[IntVector], tamper: Option<Tamper>) -> Self {
        let parts = Vec::from_iter(inputs.iter().map(IntVector::as_slice));
        let mut builder = Builder::new(GEOMETRY, Role::Prover { parts: &parts });
        builder.tamper = tamper;
        statement.build_program(&builder, &[]).unwrap();
        Self(builder.finish())
    }

    fn holds_for(self, inputs: &[IntVector]) -> bool {
        let parts = Vec::from_iter(inputs.iter().map(IntVector::as_slice));
        check_program(GEOMETRY, &self.0.program, &self.0.build_assignment(&parts)).is_ok()
    }
}

#[test]
fn ranks_and_page_bounds_cannot_be_chosen() {
    let holds_for = |solved_pages, pages, tamper| {
        Assignment::new(&build_statement(), &expand_pages(solved_pages), tamper)
            .holds_for(&expand_pages(pages))
    };
    assert!(holds_for(PAGES, PAGES, None));
    for first_page in [[2, 15, 7], [1, 35, 7], [1, 5, 7]] {
        let pages = [first_page, PAGES[1], PAGES[2], PAGES[3]];
        assert!(!holds_for(PAGES, pages, None) && !holds_for(pages, pages, None));
    }

    // The first look-up is that of the codes' ranks, and the others are those of the bounds.
    let swap_bounds = count_occurrences(|label, occurrence, values| {
        if label == "entry" && occurrence > 0 {
            values.reverse();
        }
    });
    let swapped = [3, 2, 1, 0].map(|index| PAGES[index]);
    assert!(!holds_for(swapped, swapped, Some(&swap_bounds)));
}

fn build_circuit(statement: &AuditStatement) -> Option<Circuit> {
    let builder = Builder::new(
        statement.geometry,
        Role::Estimator {
            is_worst_case: false,
        },
    );
    statement.build_program(&builder, &[]).ok()?;
    Some(builder.finish())
}

#[test]
fn a_statement_with_impossible_parts_or_keys_has_no_program() {
    let changes: [fn(&mut AuditStatement); 4] = [
        |x| x.page_bounds.clear(),
        |x| x.page_bounds = x.page_bounds.repeat(17),
        |x| x.blocks.push(3),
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

/// The vectors after the two sort keys, each of which can have a further proof.
const SEPARABLE_COUNT: usize = 3;

/// An index with real commitments. Its first two pages are also a block.
struct CommittedIndex {
    statement: AuditStatement,
    inputs: Vec<(IntVector, UnitHint)>,
}

/// Returns the source rows of an index that reverses the rows of each page.
fn list_source_rows() -> Vec<i32> {
    let page_rows = GEOMETRY.row_capacity(Level::Page) as i32;
    (0..4 * page_rows)
        .map(|row| row ^ (page_rows - 1))
        .collect()
}

impl CommittedIndex {
    /// `get_source_rows` returns the unit's row of each row of a vector, in the pages or in the block.
    fn new(get_source_rows: impl Fn(usize, Level) -> Vec<i32>) -> Self {
        let (page_rows, vectors) = (GEOMETRY.row_capacity(Level::Page), 0..2 + SEPARABLE_COUNT);
        let read_rows = |vector: usize, rows: &[i32]| {
            let read_row = |row: usize| match vector {
                0 | 1 => u16::from(PAGES[row / page_rows][vector]),
                _ => (row * vector) as u16,
            };
            IntVector::U16(rows.iter().map(|row| read_row(*row as usize)).collect())
        };
        let unit_rows = Vec::from_iter(0..4 * page_rows as i32);
        let mut parts = Vec::from_iter(
            vectors
                .clone()
                .map(|x| (Level::Segment, read_rows(x, &unit_rows))),
        );
        let pages = (0..4).map(|page| (Level::Page, page * page_rows));
        for (level, start) in pages.chain([(Level::Block, 0)]) {
            let rows = start..start + GEOMETRY.row_capacity(level);
            let read_part = |x| {
                (
                    level,
                    read_rows(x, &get_source_rows(x, level)[rows.clone()]),
                )
            };
            parts.extend(vectors.clone().map(read_part));
        }
        let commit_part = |(index, (level, values)): (u64, (Level, IntVector))| {
            let (commitment, hint) = KEY.commit_unit(level, values.as_slice(), index.into());
            (commitment, (values, hint))
        };
        let (commitments, inputs) = (1..).zip(parts).map(commit_part).unzip();
        let (schema, vectors) = (build_table(&[]).schema, vectors.map(|x| x as u16).collect());
        let statement = AuditStatement {
            rows: AuditedRows::new(&schema, &Dictionaries::new(), vectors, None),
            blocks: vec![0],
            commitments,
            ..build_statement()
        };
        Self { statement, inputs }
    }

    /// Proves each substatement with the source rows at its index, and with the first one's commitments.
    fn prove_audit(&self, source_rows: &[&Vec<i32>]) -> AuditProof {
        let substatements = self
            .statement
            .divide_vectors(source_rows.len() - 1)
            .unwrap();
        let mut prover = AuditProver::new(Vec::new());
        for (statement, rows) in substatements.iter().zip(source_rows) {
            let find_input = |commitment| {
                let index = self
                    .statement
                    .commitments
                    .iter()
                    .position(|x| x == commitment);
                let (values, hint) = &self.inputs[index.unwrap()];
                InputData {
                    runs: vec![(0, values.as_slice())],
                    hint: hint.clone(),
                }
            };
            let inputs = Vec::from_iter(statement.commitments.iter().map(find_input));
            prover.source_rows = rows.to_vec();
            prover.prove_substatement(&KEY, statement, &inputs).unwrap();
        }
        prover.into_proof()
    }

    fn accepts_proof(&self, proof: &AuditProof) -> bool {
        let mut batch = BatchVerifier::new(KEY.verifier_key());
        self.statement.verify_audit(proof, &mut batch).is_ok() && batch.verify().is_ok()
    }
}

#[test]
fn all_proofs_of_a_divided_audit_must_use_one_permutation() {
    let rows = list_source_rows();
    let honest = CommittedIndex::new(|_, _| rows.clone());
    assert!(honest.accepts_proof(&honest.prove_audit(&[&rows; 1 + SEPARABLE_COUNT])));

    // Both rows have the same keys, so each substatement alone is true for one of the permutations.
    let mut swapped = rows.clone();
    swapped.swap(600, 601);
    let forged =
        CommittedIndex::new(|vector, _| [&rows, &swapped][usize::from(vector == 4)].clone());
    let [mut spliced, other] = [&rows, &swapped].map(|x| forged.prove_audit(&[x; 4]));
    assert!(!forged.accepts_proof(&spliced) && !forged.accepts_proof(&other));
    spliced.further[2] = other.further[2].clone();
    assert!(!forged.accepts_proof(&spliced));
    assert!(!forged.accepts_proof(&forged.prove_audit(&[&rows, &rows, &rows, &swapped])));
}

#[test]
fn source_rows_cannot_repeat_or_lie_outside_the_unit() {
    for source_row in [list_source_rows()[601], 1_024] {
        let mut rows = list_source_rows();
        rows[600] = source_row;
        let get_rows = |vector, _| {
            if vector < 2 {
                list_source_rows()
            } else {
                rows.clone()
            }
        };
        let forged = CommittedIndex::new(get_rows);
        assert!(!forged.accepts_proof(&forged.prove_audit(&[&rows; 2])));
    }
}

#[test]
fn a_divided_audit_covers_each_vector_in_its_pages_and_blocks() {
    let (rows, mut swapped) = (list_source_rows(), list_source_rows());
    swapped.swap(0, 300);
    for forged_part in (2..2 + SEPARABLE_COUNT).flat_map(|x| [(x, Level::Page), (x, Level::Block)])
    {
        // Forged pages have a matching block.
        let is_forged = |vector, level| vector == forged_part.0 && level >= forged_part.1;
        let forged = CommittedIndex::new(|x, level| {
            [&rows, &swapped][usize::from(is_forged(x, level))].clone()
        });
        // Two further proofs share three vectors unevenly.
        assert!(!forged.accepts_proof(&forged.prove_audit(&[&rows; 3])));
    }
}

#[test]
fn further_proofs_cannot_be_omitted_repeated_or_reordered() {
    let rows = list_source_rows();
    let index = CommittedIndex::new(|_, _| rows.clone());
    let proof = index.prove_audit(&[&rows; 3]);
    assert!(index.accepts_proof(&proof));
    let changes: [fn(&mut AuditProof); 7] = [
        |x| x.further.clear(),
        |x| x.further.truncate(1),
        |x| x.further.swap(0, 1),
        |x| x.further[1] = x.further[0].clone(),
        |x| x.further.extend_from_within(..1),
        |x| x.further.extend_from_within(..),
        |x| std::mem::swap(&mut x.first, &mut x.further[0]),
    ];
    for (change_index, change) in changes.into_iter().enumerate() {
        let mut changed = proof.clone();
        change(&mut changed);
        assert!(!index.accepts_proof(&changed), "change {change_index}");
    }
}

#[test]
fn the_audit_of_a_materialized_view_cannot_be_divided() {
    let schema = build_table(&[]).schema;
    let rollup = Rollup {
        key_vectors: vec![0],
        extreme_columns: Vec::new(),
        summands: vec![Expr::TRUE],
    };
    let vectors = vec![0, Layout::new(&schema).vector_count() as u16];
    let mut statement = AuditStatement {
        rows: AuditedRows::new(&schema, &Dictionaries::new(), vectors, Some(&rollup)),
        keys: Vec::new(),
        ..build_statement()
    };
    fill_commitments(&mut statement);
    assert!(statement.divide_vectors(0).is_ok() && statement.divide_vectors(1).is_err());
}
