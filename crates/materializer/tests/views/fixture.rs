//! A table with attested views, and a coordinator that reads the views that a test names.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, LazyLock},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyhouse_circuit::{InputId, PieceStatement, verify_piece};
use tallyhouse_commit::{BatchVerifier, ProverKey};
use tallyhouse_ledger::testing::{TestChain, build_genesis_config, derive_user_key};
use tallyhouse_ledger_types::{
    Access, BatchInfo, FORMAT_VERSION, LaneId, Operation, Record, SegmentSet, SessionId,
    StateReader, Table, Unit, ViewAttestation, ViewBackfill, ViewId,
};
use tallyhouse_materializer::{
    Derivation, PreparedView, UsableView, ViewCommitments, ViewData, ViewReader, ViewStore,
    compute_file_id, list_usable_views,
};
use tallyhouse_plan::{
    Aggregate, AggregateFunction, Expr, QueryPlan, QueryResult, StepFunction, ViewDefinition,
    ViewKind,
};
use tallyhouse_primitives::{Digest, Geometry, I256, codec};
use tallyhouse_query_prover::{InputData, prove_final, prove_piece};
use tallyhouse_runtime::MemoryPool;
use tallyhouse_schema::{
    Column, ColumnIndex, DataType, DayBounder, EncodedRows, Layout, MICROSECONDS_PER_DAY, Role,
    RowBatch, TableSchema, Value,
};
use tallyhouse_storage::{Append, StorageError, Store, UnitReader, build_units};
use tallyhouse_verifier::{
    ANSWER_FORMAT_VERSION, Answer, AnswerError, CompiledQuery, NoCache, Piece, verify_answer,
};
use tallyhouse_views::{ViewLayout, is_attestable};

pub const PORT: ColumnIndex = 0;
pub const FIRM: ColumnIndex = 1;
pub const HOLD: ColumnIndex = 2;
pub const TIME: ColumnIndex = 3;
pub const DWELL: ColumnIndex = 4;
pub const ID: ColumnIndex = 5;
/// A timestamp that is not the time column, and a date dimension whose codes are not in order.
pub const LEFT: ColumnIndex = 6;
pub const DUE: ColumnIndex = 7;
/// A DECIMAL(38) measure, whose values are up to 999 times [`PRICE_STEP`], of either sign.
pub const PRICE: ColumnIndex = 8;
pub const PRICE_STEP: i128 = 10i128.pow(35) + 1;
/// The ids of the indexes on the two measures.
pub const DWELL_INDEX: usize = 10;
pub const PRICE_INDEX: usize = 11;
pub const DUE_DAY_COUNT: i64 = 31;
/// The upper digit of a day that is not the time column's changes 14 days later.
pub const FIRST_DAY: i64 = 20_466;
pub const PORT_COUNT: i64 = 40;

/// Pages of 256 rows, blocks of 1,024 and segments of 4,096.
const GEOMETRY: Geometry = Geometry {
    page_bits: 8,
    fanout_bits: 2,
};
/// Two segments, a block, a page and a partial page.
const ROW_COUNT: i64 = 2 * 4_096 + 1_024 + 300;
pub static KEY: LazyLock<ProverKey> = LazyLock::new(|| ProverKey::generate(GEOMETRY).unwrap());

pub struct Fixture {
    pub chain: TestChain,
    pub table: Table,
    /// The requester's, which is the owner's at first.
    pub access: Access,
    pub batches: Vec<EncodedRows>,
    pub files: ViewStore,
    pub store: Store,
    pub units: Vec<Arc<Unit>>,
    pub views: Vec<Arc<PreparedView>>,
    _directory: tempfile::TempDir,
}

pub fn get_day() -> Expr {
    truncate_time(TIME, 24)
}

pub fn truncate_time(column: ColumnIndex, hour_count: i64) -> Expr {
    let divisor = MICROSECONDS_PER_DAY / 24 * hour_count;
    Expr::Value(column).floor_divide(Expr::Constant(divisor.into()))
}

/// Returns the day that has `code` in the dictionary of [`DUE`].
pub fn decode_due_day(code: i64) -> i64 {
    FIRST_DAY + code * 12 % DUE_DAY_COUNT
}

pub fn test_due_days(days: Range<i64>) -> Expr {
    let codes =
        (1..=DUE_DAY_COUNT).filter(|code| days.contains(&(decode_due_day(*code) - FIRST_DAY)));
    test_codes(DUE, codes)
}

pub fn define_index(columns: &[ColumnIndex]) -> ViewDefinition {
    ViewDefinition::for_index(
        String::new(),
        columns.iter().copied().map(Expr::Value).collect(),
    )
}

pub fn test_codes(column: ColumnIndex, codes: impl IntoIterator<Item = i64>) -> Expr {
    let points = codes.into_iter().map(|code| (I256::from(code), 1));
    Expr::Value(column).apply_step(StepFunction::from_points(0, points))
}

pub fn test_minimum(column: ColumnIndex, minimum: impl Into<I256>) -> Expr {
    let is_above = Expr::Value(column).apply_step(StepFunction::at_least(minimum.into()));
    Expr::all([Expr::IsValid(column), is_above])
}

pub fn count_long_dwells() -> Aggregate {
    Aggregate {
        filter: test_minimum(DWELL, 40),
        ..Aggregate::COUNT_ROWS
    }
}

pub fn build_plan(filter: Expr, group_keys: Vec<Expr>, aggregates: Vec<Aggregate>) -> QueryPlan {
    QueryPlan {
        filter,
        group_keys,
        aggregates,
        outer: None,
        suppression: None,
    }
}

fn define_view(plan: QueryPlan) -> ViewDefinition {
    ViewDefinition {
        has_implicit_columns: false,
        has_row_keys: plan.is_perturbed(),
        kind: ViewKind::Materialized,
        is_merged: false,
        sql: String::new(),
        plan,
    }
}

/// The index of a definition is its view's id.
fn list_definitions() -> Vec<ViewDefinition> {
    let define = |filter, keys: &[Expr], aggregates: &[Aggregate]| {
        define_view(build_plan(filter, keys.to_vec(), aggregates.to_vec()))
    };
    let [port, firm, hold, dwell] = [PORT, FIRM, HOLD, DWELL].map(Expr::Value);
    let sums = [
        Aggregate::from_column(AggregateFunction::Sum, DWELL),
        count_long_dwells(),
    ];
    vec![
        define_index(&[PORT]),
        define_index(&[HOLD]),
        define(Expr::TRUE, &[port.clone(), firm.clone(), get_day()], &sums),
        define(Expr::TRUE, &[firm.clone(), hold, port], &sums),
        define(Expr::TRUE, &[get_day(), dwell, firm.clone()], &[]),
        define(test_minimum(DWELL, 40), &[firm, get_day()], &sums),
        define_index(&[FIRM, DUE, PORT]),
        ViewDefinition::for_index(String::new(), vec![truncate_time(LEFT, 1)]),
        define(
            Expr::TRUE,
            &[Expr::Value(DUE), truncate_time(LEFT, 24), Expr::Value(PORT)],
            &sums,
        ),
        define(
            Expr::TRUE,
            &[Expr::Value(FIRM), Expr::Value(HOLD), get_day()],
            &[
                sums[0].clone(),
                Aggregate::from_column(AggregateFunction::Max, DWELL),
                Aggregate::from_column(AggregateFunction::Min, LEFT),
            ],
        ),
        define_index(&[DWELL]),
        define_index(&[PRICE]),
    ]
}

fn build_schema(is_nullable: bool) -> TableSchema {
    let columns = [
        ("port", DataType::Integer, Role::Dimension),
        ("firm", DataType::Integer, Role::Dimension),
        ("hold", DataType::Boolean, Role::Dimension),
        ("time", DataType::Timestamp, Role::Time),
        ("dwell", DataType::Integer, Role::Measure),
        ("id", DataType::BigInt, Role::Identifier),
        ("left", DataType::Timestamp, Role::Plain),
        ("due", DataType::Date, Role::Dimension),
        (
            "price",
            DataType::Decimal {
                precision: 38,
                scale: 0,
            },
            Role::Measure,
        ),
    ];
    let to_column = |(name, data_type, role)| Column {
        is_nullable,
        ..Column::new(name, data_type, role)
    };
    TableSchema::new(columns.map(to_column).into()).unwrap()
}

fn generate_rows(rng: &mut StdRng, is_nullable: bool, rows: Range<i64>) -> RowBatch {
    let mut generate_value = |column, row: i64| {
        let value = match column {
            // A whole block of NULL ports is stored as an omitted run.
            PORT if is_nullable && row / 1_024 == 1 => return Value::Null,
            _ if is_nullable && rng.random_ratio(1, 15) => return Value::Null,
            PORT if rng.random_ratio(2, 5) => 7,
            PORT => rng.random_range(0..PORT_COUNT),
            FIRM => rng.random_range(0..4),
            HOLD => rng.random_ratio(1, 10).into(),
            // The only row of its day.
            TIME if row == 2_500 => (FIRST_DAY - 1) * MICROSECONDS_PER_DAY,
            LEFT => {
                (FIRST_DAY + row / 700) * MICROSECONDS_PER_DAY
                    + rng.random_range(0..4 * MICROSECONDS_PER_DAY)
            }
            DUE => FIRST_DAY + row / 700 + rng.random_range(0..15),
            TIME => FIRST_DAY * MICROSECONDS_PER_DAY + row * (MICROSECONDS_PER_DAY / 700),
            DWELL => rng.random_range(-20..100),
            _ => row,
        };
        Value::Integer(value.into())
    };
    let columns = (0..=DUE).map(|column| {
        rows.clone()
            .map(|row| generate_value(column, row))
            .collect()
    });
    let prices = rows
        .clone()
        .map(|row| Value::Integer(i128::from(row * 761 % 1_999 - 999) * PRICE_STEP));
    RowBatch {
        columns: columns.chain([prices.collect()]).collect(),
    }
}

impl Fixture {
    pub fn new(is_nullable: bool) -> Self {
        let mut fixture = Self::create_table(is_nullable);
        fixture.append_rows(0..ROW_COUNT);
        fixture.attest_views(0..3);
        fixture
    }

    /// The second segment inherits the views of its first two blocks.
    pub fn with_inherited_views() -> Self {
        let mut fixture = Self::create_table(true);
        fixture.append_rows(0..7_200);
        fixture.attest_views(0..3);
        fixture.derive_views(&fixture.units[3]);
        fixture.append_rows(7_200..ROW_COUNT);
        fixture.attest_views(2..3);
        fixture
    }

    pub fn create_table(is_nullable: bool) -> Self {
        Self::create_table_in_format(is_nullable, FORMAT_VERSION, list_definitions())
    }

    pub fn create_table_in_format(
        is_nullable: bool,
        format_version: u16,
        definitions: Vec<ViewDefinition>,
    ) -> Self {
        let mut config = build_genesis_config(4, 1);
        (config.version, config.geometry) = (format_version, GEOMETRY);
        let (mut chain, owner) = (TestChain::from_config(config), derive_user_key(0));
        let schema = build_schema(is_nullable);
        let table = chain.create_table(&owner, "calls", schema.clone());
        for (column, values) in [
            (PORT, Vec::from_iter(0..PORT_COUNT)),
            (FIRM, Vec::from_iter(0..4)),
            (DUE, Vec::from_iter((1..=DUE_DAY_COUNT).map(decode_due_day))),
        ] {
            let values = values.into_iter().map(|x| Value::Integer(x.into()));
            let operation = Operation::RegisterValues {
                table,
                column,
                values: values.collect(),
            };
            chain.execute_operation(&owner, operation).unwrap();
        }
        let mut views = Vec::new();
        for (id, mut definition) in (0..).zip(definitions) {
            definition.is_merged = true;
            let layout = ViewLayout::new(GEOMETRY, &schema, &definition).unwrap();
            views.push(Arc::new(PreparedView::new(ViewId(id), layout, &schema)));
            let operation = Operation::CreateView {
                table,
                name: format!("view_{id}"),
                definition,
            };
            chain.execute_operation(&owner, operation).unwrap();
        }
        let directory = tempfile::tempdir().unwrap();
        Self {
            table: chain.state.get_table(table).unwrap(),
            access: chain.state.get_access(table, owner.identity()).unwrap(),
            chain,
            batches: Vec::new(),
            store: Store::open(&directory.path().join("units")).unwrap(),
            files: ViewStore::open(directory.path().join("views"), &MemoryPool::new(1 << 30))
                .unwrap(),
            units: Vec::new(),
            views,
            _directory: directory,
        }
    }

    pub fn append_rows(&mut self, rows: Range<i64>) {
        let (state, table) = (&self.chain.state, self.table.id);
        let (schema, writer) = (&self.table.definition.schema, derive_user_key(0).identity());
        let dictionaries = state.get_dictionaries(table).unwrap();
        let is_nullable = schema.columns()[0].is_nullable;
        let batch = generate_rows(&mut StdRng::seed_from_u64(1), is_nullable, rows);
        let rows = batch.encode(schema, dictionaries).unwrap();
        let mut lane = state.get_lane(table, LaneId::Stream(0)).unwrap();
        let append = Append {
            table,
            lane: lane.id,
            epoch: 0,
            first_row: lane.row_count,
            open_units: &state.list_segment_units(lane.get_open_segment(GEOMETRY)),
            layout: &Layout::new(schema),
            bounder: DayBounder {
                schema,
                dictionaries,
                anchor_day: FIRST_DAY as i32,
            },
            seed: [7; 32],
            batches: &[(writer, rows.clone())],
            block_hints: &[],
            labels: None,
            block_prefix: &Default::default(),
        };
        let built = build_units(&KEY, &self.store, &append).unwrap();
        self.store.insert_objects(&built.objects).unwrap();
        let batch = BatchInfo {
            feed: None,
            upsert: None,
            writer,
            session: SessionId {
                expires_at_ms: SessionId::NEVER_EXPIRES,
                nonce: [0; 16],
            },
            sequence: self.batches.len() as u64,
            preconditions: Default::default(),
            fence_count: 0,
            content_digest: Digest::default(),
            row_count: rows.row_count as u32,
        };
        let mut chunk =
            (self.chain).build_synthetic_chunk(&mut lane, vec![batch], |_| built.units[0].days);
        chunk.units = built.units;
        self.batches.push(rows);
        self.commit_record(self.chain.certify_chunk(chunk));
    }

    pub fn commit_record(&mut self, record: Record) {
        self.chain.commit_record(record).unwrap();
        self.table = self.chain.state.get_table(self.table.id).unwrap();
        let units = self.chain.state.list_units(self.table.id, None).unwrap();
        self.units = units.iter().map(|stored| stored.unit.clone()).collect();
    }

    /// Derives and stores every view of `unit`.
    fn derive_views(&self, unit: &Unit) -> Vec<ViewAttestation> {
        let reader = self.store.open_unit(unit.content).unwrap();
        Vec::from_iter(self.views.iter().map(|view| {
            let data = self
                .prepare_derivation(&reader, view)
                .derive_view(None)
                .unwrap();
            let attestation = view.build_attestation(&data.tree);
            let id = compute_file_id(unit.content, view);
            self.files.write_view(id, data).unwrap();
            attestation
        }))
    }

    pub fn attest_views(&mut self, unit_indexes: Range<usize>) {
        let (table, lane) = (self.table.id, LaneId::Stream(0));
        let signers = self.chain.state.get_lane(table, lane).unwrap().candidates;
        for index in unit_indexes {
            let (unit, views) = (self.units[index].id, self.derive_views(&self.units[index]));
            let message = ViewBackfill { table, unit, views };
            self.commit_record(Record::ViewBackfill(
                self.chain.sign_certificate(&signers, message),
            ));
        }
    }

    /// Returns the stored `view` of the first segment.
    pub fn read_view(&self, view: &PreparedView) -> ViewData {
        let id = compute_file_id(self.units[0].content, view);
        self.files.read_view(id).unwrap()
    }

    fn prepare_derivation<'a>(
        &'a self,
        unit: &'a UnitReader<'a>,
        view: &'a PreparedView,
    ) -> Derivation<'a> {
        Derivation {
            key: &KEY,
            unit,
            view,
            dictionaries: self.chain.state.get_dictionaries(self.table.id).unwrap(),
            max_vector_bytes: usize::MAX,
        }
    }

    /// Derives a view, without attesting it, from the first segment.
    pub fn derive_view(&self, plan: QueryPlan) -> ViewData {
        self.with_derivation(plan, |derivation| derivation.derive_view(None).unwrap())
    }

    /// Calls `derive` for the view `plan` of the first segment.
    pub fn with_derivation<T>(&self, plan: QueryPlan, derive: impl FnOnce(Derivation) -> T) -> T {
        let schema = &self.table.definition.schema;
        let layout = ViewLayout::new(GEOMETRY, schema, &define_view(plan)).unwrap();
        let view = PreparedView::new(ViewId(0), layout, schema);
        let unit = self.store.open_unit(self.units[0].content).unwrap();
        derive(self.prepare_derivation(&unit, &view))
    }

    /// Derives `view` from the first segment, with another holder's `claims`.
    pub fn check_view(
        &self,
        view: &PreparedView,
        claims: ViewCommitments,
    ) -> Result<ViewData, StorageError> {
        let unit = self.store.open_unit(self.units[0].content).unwrap();
        (self.prepare_derivation(&unit, view)).derive_view(Some(claims))
    }

    /// Checks another node's `copy` of `view` of the first segment.
    pub fn check_copy(&self, view: &PreparedView, copy: ViewData) -> Option<ViewData> {
        let unit = self.store.open_unit(self.units[0].content).unwrap();
        let attested = self.units[0].find_attestation(view.id).unwrap();
        self.prepare_derivation(&unit, view)
            .check_copy(copy, attested)
            .ok()
    }

    /// Derives `view` from the first segment, with its data for all blocks but the last.
    pub fn merge_view(&self, view: &PreparedView) -> ViewData {
        let content = self.units[0].content;
        let open_block = |digest: &Digest| {
            let block = self.store.open_unit(*digest).unwrap();
            let data = self.prepare_derivation(&block, view).derive_view(None);
            (block, Some(data.unwrap()))
        };
        let children = self.store.get_summary(content).unwrap().children;
        let mut blocks = Vec::from_iter(children.iter().map(open_block));
        blocks.last_mut().unwrap().1 = None;
        let segment = self.store.open_unit(content).unwrap();
        (self
            .prepare_derivation(&segment, view)
            .merge_blocks(&blocks))
        .unwrap()
    }

    /// Returns the value of `column` in each row of the first segment.
    pub fn read_first_segment(&self, column: ColumnIndex) -> Vec<Option<I256>> {
        let layout = Layout::new(&self.table.definition.schema);
        let (layout, rows) = (
            layout.get_column(column).unwrap(),
            0..self.units[0].row_count,
        );
        Vec::from_iter(
            rows.map(|row| layout.read_row(|x| self.batches[0].get_vector(x), row as usize)),
        )
    }

    pub fn list_usable_views(&self, plan: &QueryPlan) -> Vec<UsableView> {
        let views = self.views.clone();
        list_usable_views(views, &self.compile_query(plan), Some(&self.access))
    }

    pub fn compile_query(&self, plan: &QueryPlan) -> CompiledQuery {
        CompiledQuery::new(&self.chain.genesis, &self.table, plan)
            .unwrap()
            .with_dictionaries(self.chain.state.get_dictionaries(self.table.id).unwrap())
    }

    pub fn execute_reference(&self, plan: &QueryPlan) -> QueryResult {
        let layout = Layout::new(&self.table.definition.schema);
        tallyhouse_plan::reference::execute_plan(plan, &layout, &self.batches)
    }

    /// Proves `plan` in one piece. `choose_view` receives the views that are useful for a unit.
    pub fn prove_answer(
        &self,
        plan: &QueryPlan,
        choose_view: impl FnMut(&[usize]) -> Option<usize>,
    ) -> Answer {
        self.prove_statement(plan, choose_view).0
    }

    /// As [`Self::prove_answer`], with the statement of the piece.
    pub fn prove_statement(
        &self,
        plan: &QueryPlan,
        choose_view: impl FnMut(&[usize]) -> Option<usize>,
    ) -> (Answer, PieceStatement) {
        self.prove_shards(plan, SegmentSet::default(), &[], |_| true, choose_view)
    }

    /// Proves `plan` over the rows of the manifest's units whose indexes `is_read` accepts.
    pub fn prove_subset(&self, plan: &QueryPlan, is_read: impl Fn(u32) -> bool) -> Answer {
        self.prove_shards(plan, SegmentSet::default(), &[], is_read, |_| None)
            .0
    }

    pub fn get_reader(&self) -> ViewReader<'_> {
        ViewReader {
            key: &KEY,
            units: &self.store,
            files: &self.files,
        }
    }

    /// As [`Self::prove_statement`], with `shards` in place of `merged_segments`.
    pub fn prove_shards(
        &self,
        plan: &QueryPlan,
        merged_segments: SegmentSet,
        shards: &[Arc<Unit>],
        is_read: impl Fn(u32) -> bool,
        mut choose_view: impl FnMut(&[usize]) -> Option<usize>,
    ) -> (Answer, PieceStatement) {
        let query = self.compile_query(plan);
        let vectors = &query.manifest_query().vectors;
        let mut manifest_query = query.build_manifest_query(vectors.clone(), true);
        manifest_query.merged_segments = merged_segments;
        let usable = self.list_usable_views(plan);
        let (mut units, mut choices, mut covers, mut views) =
            (Vec::new(), Vec::new(), Vec::new(), BTreeMap::new());
        let reader = self.get_reader();
        let selected = self.chain.state.list_selected_units(&manifest_query);
        let selected = (0..).zip(selected.unwrap().into_iter().chain(shards));
        let (unit_indexes, selected): (Vec<u32>, Vec<_>) =
            selected.filter(|(index, _)| is_read(*index)).unzip();
        for unit in selected {
            let facts = (query.filter())
                .describe_unit(&query.list_column_days(unit.days, &unit.column_days));
            let candidates =
                (usable.iter()).filter(|x| x.serves_unit(&facts) && is_attestable(unit.id.level));
            let mut candidates = Vec::from_iter(candidates.map(|x| x.view.id.0 as usize));
            candidates.retain(|x| !unit.id.is_shard() || unit.views[0].view.0 == *x as u32);
            candidates.sort_unstable();
            let select_parts = |view: usize| {
                let usable = usable.iter().find(|x| x.view.id.0 == view as u32).unwrap();
                let PreparedView { id, layout, .. } = &*usable.view;
                views.insert(*id, query.bind_view(layout.clone()));
                let filter = query.filter().for_view(layout.get_keys(), &facts.days);
                let dictionaries = self.chain.state.get_dictionaries(self.table.id).unwrap();
                let selection =
                    reader.select_parts(unit, usable, &filter, dictionaries, usize::MAX);
                let selection = reader.load_parts(selection.unwrap()).unwrap();
                (selection.prove_cover(&filter, |_, _| true), selection)
            };
            let (cover, choice) = choose_view(&candidates).map(select_parts).unzip();
            covers.push(cover);
            units.push(manifest_query.project_unit(unit));
            choices.push((unit, choice));
        }
        let (statement, sources) = (query.build_covered_statement(
            &Vec::from_iter(&units),
            vectors,
            &covers,
            &Default::default(),
            &views,
        ))
        .unwrap();
        let to_request = |&InputId { unit, vector }| (sources[unit], vector);
        let requests = Vec::from_iter(statement.list_inputs().iter().map(to_request));
        let selections = Vec::from_iter(choices.iter().map(|(unit, x)| (&***unit, x.as_ref())));
        let stored = reader.read_inputs(&selections, &requests).unwrap();
        let inputs = Vec::from_iter(stored.iter().map(|(vector, hint)| InputData {
            runs: vector.iter_runs().collect(),
            hint: hint.clone(),
        }));
        let (proof, secret) = prove_piece(&KEY, &statement, &inputs).unwrap();
        let verified = verify_piece(
            &statement,
            &proof,
            &mut BatchVerifier::new(KEY.verifier_key()),
        )
        .unwrap();
        let pieces = Vec::from_iter((!units.is_empty()).then_some((&verified, &secret)));
        let (result, final_proof) =
            prove_final(&KEY, query.circuit(), &query.context().0, &pieces).unwrap();
        let find_view = |id| {
            let index = units.iter().position(|unit| unit.id == id)?;
            Some(covers[index].as_ref()?.view)
        };
        manifest_query.includes_views = !views.is_empty();
        let manifest = (self.chain.state).prove_sparse_manifest(&manifest_query, find_view);
        let answer = Answer {
            format_version: ANSWER_FORMAT_VERSION,
            manifest: manifest.unwrap(),
            vectors: vectors.clone(),
            views: views
                .iter()
                .map(|(id, view)| (*id, view.layout().clone()))
                .collect(),
            pieces: Vec::from_iter(pieces.first().map(|_| Piece {
                code_limits: Default::default(),
                unit_indexes,
                covers,
                proof,
            })),
            result,
            long_texts: Vec::new(),
            division: None,
            generations: None,
            source_plan: None,
            merges: Vec::new(),
            final_step: final_proof.into(),
        };
        (answer, statement)
    }

    pub fn verify_answer(
        &self,
        plan: &QueryPlan,
        answer: &Answer,
    ) -> Result<QueryResult, AnswerError> {
        let (header, query) = (self.chain.state.header(), self.compile_query(plan));
        verify_answer(
            KEY.verifier_key(),
            header,
            &query,
            &codec::encode(answer),
            &NoCache,
        )
        .map(|x| x.result)
    }
}
