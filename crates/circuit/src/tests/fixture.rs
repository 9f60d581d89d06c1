//! Tables of units, and the two ways to run a query over them: direct checking and real proofs.

use std::{ops::Range, sync::LazyLock};

use tallyhouse_commit::{BatchVerifier, Commitment, CompressedPoint, ProverKey, UnitHint};
use tallyhouse_field::{Field, Scalar};
use tallyhouse_plan::{QueryPlan, QueryResult, reference::execute_plan};
use tallyhouse_primitives::{Geometry, IntSlice, IntVector, Level, codec};
use tallyhouse_proof::{UnitShape, ValueVector, check_program};
use tallyhouse_schema::{Dictionaries, EncodedRows, Layout, RowBatch, TableSchema, UnitInfo};

use crate::{
    builder::{Builder, Circuit, Role, Tamper},
    merge::{reveal::build_final, split_pages},
    piece::outputs::build_outputs,
    *,
};

pub const GEOMETRY: Geometry = Geometry::SMALLEST;
pub const CONTEXT: &[u8] = b"test";
/// Generated on its own pool, because workers of the global one may be waiting for it.
pub static KEY: LazyLock<ProverKey> = LazyLock::new(|| {
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(2)
        .build()
        .unwrap();
    let generate = || pool.install(|| ProverKey::generate(GEOMETRY).unwrap());
    std::thread::scope(|scope| scope.spawn(generate).join().unwrap())
});

/// Returns the number of random tables, which `TALLYHOUSE_CIRCUIT_SEEDS` overrides.
pub fn count_seeds() -> u64 {
    std::env::var("TALLYHOUSE_CIRCUIT_SEEDS").map_or(100, |count| count.parse().unwrap())
}

pub struct TestTable {
    pub schema: TableSchema,
    pub dictionaries: Dictionaries,
    pub units: Vec<UnitInfo>,
    pub rows: Vec<EncodedRows>,
}

/// How a prover deviates in [`TestTable::check_query`].
#[derive(Default, Clone, Copy)]
pub struct Cheat<'a> {
    /// Applies to the first piece.
    pub piece: Option<Tamper<'a>>,
    pub final_step: Option<Tamper<'a>>,
    /// Changes the result that is sent to the verifier.
    pub result: Option<&'a dyn Fn(&mut QueryResult)>,
}

/// Everything that a verifier receives, and the statements that it builds.
#[derive(Clone)]
pub struct Answer {
    pub query: QueryCircuit,
    pub pieces: Vec<(PieceStatement, PieceProof)>,
    pub result: QueryResult,
    pub proof: FinalProof,
}

impl TestTable {
    /// Makes one unit of each batch, whose level is the least that holds it.
    pub fn new(schema: TableSchema, batches: &[RowBatch]) -> Self {
        let mut dictionaries = Dictionaries::new();
        for batch in batches {
            for (column, values) in batch.find_unregistered_values(&schema, &dictionaries) {
                let dictionary = dictionaries.entry(column).or_default();
                values.into_iter().for_each(|x| _ = dictionary.insert(x));
            }
        }
        let encode = |batch: &RowBatch| batch.encode(&schema, &dictionaries).unwrap();
        let rows = Vec::from_iter(batches.iter().map(encode));
        let layout = Layout::new(&schema);
        let describe_unit = |rows: &EncodedRows| UnitInfo {
            level: ([Level::Page, Level::Block, Level::Segment].into_iter())
                .find(|level| rows.row_count <= GEOMETRY.row_capacity(*level))
                .unwrap(),
            row_count: rows.row_count as u32,
            days: rows.compute_day_range(&layout, 0..rows.row_count),
        };
        Self {
            units: rows.iter().map(describe_unit).collect(),
            schema,
            dictionaries,
            rows,
        }
    }

    pub fn compile_query(&self, plan: &QueryPlan) -> Result<QueryCircuit, CircuitError> {
        let get_max_code = |column| self.dictionaries.get(&column).map_or(0, |x| x.len());
        QueryCircuit::new(GEOMETRY, plan, &self.schema, get_max_code, None)
    }

    pub fn execute_reference(&self, plan: &QueryPlan) -> QueryResult {
        execute_plan(plan, &Layout::new(&self.schema), &self.rows)
    }

    /// Builds a statement whose commitments are placeholders.
    pub fn build_statement(&self, query: &QueryCircuit, units: Range<usize>) -> PieceStatement {
        let get_commitment = |unit, vector| {
            assert!(query.list_vectors().contains(&vector));
            Some(CompressedPoint([(units.start + unit) as u8; 48]))
        };
        (query.build_statement(&self.units[units.clone()], get_commitment)).unwrap()
    }

    /// Runs the query in pieces of `piece_size` units, and evaluates the verifier's programs on
    /// the prover's witnesses without cryptography. Returns the accepted result, or the rejection.
    pub fn check_query(
        &self,
        plan: &QueryPlan,
        piece_size: usize,
        cheat: Cheat,
    ) -> Result<QueryResult, String> {
        let query = self.compile_query(plan).unwrap();
        let (mut pieces, mut columns) = (Vec::new(), Vec::new());
        for units in self.list_pieces(piece_size) {
            let statement = self.build_statement(&query, units.clone());
            let parts = self.read_inputs(&statement, units.start);
            let mut prover = Builder::new(GEOMETRY, Role::Prover { parts: &parts });
            prover.tamper = cheat.piece.filter(|_| units.start == 0);
            build_outputs(&prover, &statement);
            let circuit = prover.finish();
            let verifier = create_verifier(&circuit);
            let tables = build_outputs(&verifier, &statement);
            check_circuit(&verifier.finish(), &circuit, &parts, true)?;
            let outputs = list_outputs(&circuit);
            let to_pages = |column: &IntVector| {
                vec![CompressedPoint([0; 48]); UnitShape::list_pages(GEOMETRY, column.len()).len()]
            };
            pieces.push(VerifiedPiece {
                partials: statement.partials.clone(),
                tables,
                commitments: outputs.iter().map(to_pages).collect(),
            });
            columns.extend(outputs);
        }
        let pieces = Vec::from_iter(&pieces);
        let parts = split_pages(GEOMETRY, &columns);
        let mut prover = Builder::new(GEOMETRY, Role::Prover { parts: &parts });
        prover.tamper = cheat.final_step;
        let mut result = build_final(&prover, &query, &pieces, None).unwrap();
        cheat.result.inspect(|change| change(&mut result));
        let circuit = prover.finish();
        let verifier = create_verifier(&circuit);
        build_final(&verifier, &query, &pieces, Some(&result)).map_err(|x| x.to_string())?;
        check_circuit(&verifier.finish(), &circuit, &parts, cheat.result.is_none())?;
        Ok(result)
    }

    /// Commits to the table and proves the query, passing every message through its encoding.
    pub fn prove_query(&self, plan: &QueryPlan, piece_size: usize) -> Answer {
        let query = self.compile_query(plan).unwrap();
        let (mut pieces, mut outputs) = (Vec::new(), Vec::new());
        for units in self.list_pieces(piece_size) {
            let (statement, proof, secret) = self.prove_units(&query, units);
            let mut batch = BatchVerifier::new(KEY.verifier_key());
            let piece = verify_piece(&statement, &proof, &mut batch).unwrap();
            check_secret(&KEY, &piece, &secret).unwrap();
            pieces.push((statement, proof));
            outputs.push((piece, secret));
        }
        let outputs = Vec::from_iter(outputs.iter().map(|(piece, secret)| (piece, secret)));
        let (result, proof) = transmit(&prove_final(&KEY, &query, CONTEXT, &outputs).unwrap());
        Answer {
            query,
            pieces,
            result,
            proof,
        }
    }

    pub fn prove_units(
        &self,
        query: &QueryCircuit,
        units: Range<usize>,
    ) -> (PieceStatement, PieceProof, PieceSecret) {
        let commit = |unit: usize, vector| self.commit_vector(units.start + unit, vector);
        let infos = &self.units[units.clone()];
        let statement = (query.build_statement(infos, |x, y| Some(commit(x, y).0))).unwrap();
        let parts = self.read_inputs(&statement, units.start);
        let inputs = statement
            .list_inputs()
            .iter()
            .zip(parts)
            .map(|(id, values)| {
                // Odd units arrive as two runs, and units of zeros as none.
                let middle = values.len() * (id.unit % 2) / 2;
                let runs = [
                    (0, values.slice(0..middle)),
                    (middle, values.slice(middle..values.len())),
                ];
                InputData {
                    runs: (runs.into_iter().filter(|run| run.1.iter().any(|x| x != 0))).collect(),
                    hint: commit(id.unit, id.vector).1,
                }
            });
        let (proof, secret) =
            transmit(&prove_piece(&KEY, &statement, &Vec::from_iter(inputs)).unwrap());
        (statement, proof, secret)
    }

    fn commit_vector(&self, unit: usize, vector: u16) -> (Commitment, UnitHint) {
        let blinder = Scalar::from(((unit as u64) << 16) + u64::from(vector)) + Scalar::ONE;
        KEY.commit_unit(
            self.units[unit].level,
            self.rows[unit].get_vector(vector),
            blinder,
        )
    }

    fn list_pieces(&self, piece_size: usize) -> impl Iterator<Item = Range<usize>> {
        let starts = (0..self.units.len()).step_by(piece_size);
        starts.map(move |start| start..self.units.len().min(start + piece_size))
    }

    fn read_inputs(&self, statement: &PieceStatement, first_unit: usize) -> Vec<IntSlice<'_>> {
        let read = |id: &InputId| self.rows[first_unit + id.unit].get_vector(id.vector);
        statement.list_inputs().iter().map(read).collect()
    }
}

impl Answer {
    pub fn verify(&self) -> Result<(), String> {
        let mut batch = BatchVerifier::new(KEY.verifier_key());
        let mut verify_all = || {
            let pieces = self
                .pieces
                .iter()
                .map(|(x, proof)| verify_piece(x, proof, &mut batch));
            let pieces = pieces.collect::<Result<Vec<_>, _>>()?;
            let pieces = Vec::from_iter(&pieces);
            verify_final(
                &self.query,
                CONTEXT,
                &pieces,
                &self.result,
                &self.proof,
                &mut batch,
            )
        };
        verify_all().map_err(|error| error.to_string())?;
        batch.verify().map_err(|error| error.to_string())
    }
}

fn transmit<T: serde::Serialize + serde::de::DeserializeOwned>(message: &T) -> T {
    codec::decode(&codec::encode(message)).unwrap()
}

fn create_verifier(prover: &Circuit) -> Builder<'_> {
    let capacity_classes = &prover.capacity_classes;
    Builder::new(GEOMETRY, Role::Verifier { capacity_classes })
}

fn check_circuit(
    verifier: &Circuit,
    prover: &Circuit,
    parts: &[IntSlice],
    is_honest: bool,
) -> Result<(), String> {
    if verifier.program.compute_digest() != prover.program.compute_digest() && is_honest {
        return Err("the prover and the verifier built different programs".into());
    }
    let assignment = prover.build_assignment(parts);
    check_program(GEOMETRY, &verifier.program, &assignment).map_err(|error| error.to_string())
}

/// Returns each output at its full length.
fn list_outputs(circuit: &Circuit) -> Vec<IntVector> {
    let witnesses = circuit.program.witnesses.iter().zip(&circuit.witnesses);
    let outputs = witnesses.filter_map(|(shape, values)| match &**values {
        ValueVector::Int(values) if shape.is_output => {
            let values = (0..shape.row_count).map(|row| values.as_slice().get_padded(row));
            Some(IntVector::from_values(&Vec::from_iter(values)))
        }
        _ => None,
    });
    outputs.collect()
}
