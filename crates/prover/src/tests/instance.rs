//! A program with its assignment, and the means to prove and verify it.

use std::sync::LazyLock;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tallyhouse_commit::{BatchVerifier, Commitment, Trapdoor};
use tallyhouse_field::{Backend, Field, Scalar};
use tallyhouse_primitives::{Geometry, IntVector, Level};
use tallyhouse_proof::*;

use crate::{
    protocol::{Prover, sender::Interceptor},
    *,
};

pub const GEOMETRY: Geometry = Geometry::SMALLEST;
pub const PAGE: usize = 1 << GEOMETRY.page_bits;
pub const CONTEXT: &[u8] = b"test context";

pub static TRAPDOOR: LazyLock<Trapdoor> =
    LazyLock::new(|| Trapdoor::generate(GEOMETRY, &mut create_rng(0)));

pub fn create_rng(seed: u64) -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(seed)
}

pub fn create_integers(values: impl IntoIterator<Item = i64>) -> IntVector {
    IntVector::from_values(&values.into_iter().map(Into::into).collect::<Vec<_>>())
}

#[derive(Clone, Default)]
pub struct Instance {
    pub program: Program,
    pub input_rows: Vec<Vec<IntVector>>,
    pub input_units: Vec<Vec<InputUnit>>,
    pub witnesses: Vec<ValueVector>,
}

impl Instance {
    pub fn add_input(&mut self, units: Vec<(Level, IntVector)>) -> VectorId {
        let mut rng = create_rng(self.input_rows.len() as u64);
        let mut shapes = Vec::new();
        self.input_units.push(Vec::new());
        for (level, rows) in &units {
            let blinder = Scalar::random(&mut rng);
            let (commitment, hint) = TRAPDOOR.key().commit_unit(*level, rows.as_slice(), blinder);
            (self.input_units.last_mut().unwrap()).push(InputUnit { commitment, hint });
            shapes.push(UnitShape {
                level: *level,
                row_count: rows.len(),
            });
        }
        (self.input_rows).push(units.into_iter().map(|(_, rows)| rows).collect());
        self.program.add_input(shapes)
    }

    pub fn add_witness(&mut self, values: impl Into<ValueVector>) -> VectorId {
        let values = values.into();
        let vector = self.program.add_witness(values.as_values().len(), true);
        self.witnesses.push(values);
        vector
    }

    /// Adds a witness of `values` and returns it as a column of `table`.
    pub fn add_column(&mut self, table: &mut Table, values: impl IntoIterator<Item = i64>) -> Expr {
        table.add_column(Column::Committed(self.add_witness(create_integers(values))))
    }

    /// Adds `difference` to one row of a witness, which may be a padding row.
    pub fn change_witness(&mut self, witness: usize, row: usize, difference: Scalar) {
        let values = self.witnesses[witness].as_values();
        let rows = 0..values.len().max(row + 1);
        let mut values: Vec<Scalar> = rows.map(|row| values.get_padded(row)).collect();
        values[row] += difference;
        self.witnesses[witness] = ValueVector::Field(values);
    }

    pub fn get_assignment(&self) -> Assignment<'_> {
        Assignment {
            inputs: (self.input_rows.iter())
                .map(|units| units.iter().map(IntVector::as_slice).collect())
                .collect(),
            witnesses: self.witnesses.iter().map(ValueVector::as_values).collect(),
        }
    }

    pub fn list_commitments(&self) -> Vec<Vec<Commitment>> {
        (self.input_units.iter())
            .map(|units| units.iter().map(|unit| unit.commitment).collect())
            .collect()
    }

    pub fn check(&self) -> Result<(), CheckError> {
        check_program(GEOMETRY, &self.program, &self.get_assignment())
    }

    pub fn prove_with(&self, backend: Backend, interceptor: Interceptor) -> ProverOutput {
        let prover = Prover {
            key: TRAPDOOR.key(),
            backend,
            rng: create_rng(1),
            interceptor,
        };
        let assignment = self.get_assignment();
        (prover.prove(CONTEXT, &self.program, &assignment, &self.input_units)).unwrap()
    }

    /// Proves through the public entry point.
    pub fn prove_with_seed(&self, seed: u64) -> Result<ProverOutput, ProveError> {
        let (assignment, mut rng) = (self.get_assignment(), create_rng(seed));
        prove(
            TRAPDOOR.key(),
            CONTEXT,
            &self.program,
            &assignment,
            &self.input_units,
            &mut rng,
        )
    }

    pub fn prove(&self) -> ProverOutput {
        self.prove_with_seed(1).unwrap()
    }

    pub fn verify(&self, proof: &Proof) -> Result<Vec<Vec<Commitment>>, VerifyError> {
        let mut batch = BatchVerifier::new(TRAPDOOR.key().verifier_key());
        let inputs = self.list_commitments();
        let outputs = verify(&mut batch, CONTEXT, &self.program, &inputs, proof)?;
        batch.verify()?;
        Ok(outputs)
    }

    pub fn is_provable(&self) -> bool {
        self.verify(&self.prove().proof).is_ok()
    }
}

/// `SELECT key, SUM(value) WHERE key is odd GROUP BY key`, with a look-up for the filter. Witness 0
/// holds the sums.
pub fn create_filtered_sum(keys: &[i64], values: &[i64]) -> Instance {
    let mut instance = Instance::default();
    let mut rows = Table::new(
        "rows",
        keys.len()
            .next_power_of_two()
            .ilog2()
            .max(MIN_LOOKUP_ROW_BITS),
    );
    let [key, value] = [keys, values].map(|column| {
        let units = vec![(Level::Page, create_integers(column.iter().copied()))];
        rows.add_column(Column::Committed(instance.add_input(units)))
    });
    let is_odd = rows.add_column(Column::Lookup {
        index: key,
        values: create_integers((0..6).map(|key| key % 2)).into(),
    });
    let weight = rows.multiply(is_odd, value);
    rows.add_interaction(0, vec![key], vec![weight]);

    let mut groups = Table::new("groups", 3);
    let sums = (0..6).map(|group| {
        let pairs = keys.iter().zip(values);
        (pairs.filter(|(key, _)| **key == group)).fold(0, |sum, (key, value)| sum + key % 2 * value)
    });
    let sum = instance.add_column(&mut groups, sums);
    let key = groups.add_column(Column::IndexBits { shift: 0, width: 3 });
    let weight = groups.negate(sum);
    groups.add_interaction(0, vec![key], vec![weight]);
    instance.program.tables = vec![rows, groups];
    instance
}

pub fn create_example() -> Instance {
    create_filtered_sum(&[1, 3, 3, 0, 5, 2, 1], &[10, -20, 30, 40, 50, 60, 70])
}
