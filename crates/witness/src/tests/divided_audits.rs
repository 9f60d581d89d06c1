//! Audits that are divided into several proofs, with real commitments.

use tallyhouse_circuit::{AuditProof, AuditStatement, AuditedRows, Rollup};
use tallyhouse_commit::{BatchVerifier, UnitHint};
use tallyhouse_plan::Expr;
use tallyhouse_primitives::{IntVector, Level};
use tallyhouse_schema::{Dictionaries, Layout};

use super::{
    audits::{PAGES, build_statement, fill_commitments},
    fixture::*,
    shipments::build_table,
};
use crate::{AuditProver, InputData};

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
        prover.into_proof().0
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
