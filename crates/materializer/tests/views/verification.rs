//! The steps of `verify_answer` that no change to a cover reaches.

use std::{
    cell::{self, RefCell},
    collections::{BTreeMap, BTreeSet},
};

use tallyhouse_circuit::VerifiedPiece;
use tallyhouse_commit::CompressedPoint;
use tallyhouse_ledger::testing::{TestChain, derive_user_key};
use tallyhouse_ledger_types::{
    MAX_AUTOMATIC_VIEWS, MAX_DEFAULT_INDEXES, StateReader, Table, TableId, ViewId,
};
use tallyhouse_plan::{
    Aggregate, AggregatePolicy, Cell, Expr, OuterAggregation, QueryPlan, QueryResult, ResultRow,
    Suppression,
};
use tallyhouse_primitives::{Digest, Level, codec};
use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema, UnitInfo, encode_text};
use tallyhouse_verifier::{
    Answer, AnswerError, CompiledQuery, DeferredEquations, PieceCache, reduce_answer, verify_answer,
};
use tallyhouse_views::{LayoutError, ViewLayout};

use crate::fixture::*;

#[derive(Default)]
struct Cache {
    pieces: RefCell<BTreeMap<Digest, VerifiedPiece>>,
    hit_count: cell::Cell<usize>,
    final_steps: RefCell<BTreeSet<Digest>>,
}

impl PieceCache for Cache {
    fn get_piece(&self, key: &Digest) -> Option<VerifiedPiece> {
        let piece = self.pieces.borrow().get(key).cloned();
        piece.inspect(|_| self.hit_count.update(|count| count + 1))
    }

    fn insert_piece(&self, key: Digest, piece: VerifiedPiece) {
        self.pieces.borrow_mut().insert(key, piece);
    }

    fn has_final_step(&self, key: &Digest) -> bool {
        self.final_steps.borrow().contains(key)
    }

    fn insert_final_step(&self, key: Digest) {
        self.final_steps.borrow_mut().insert(key);
    }
}

fn count_port(port: i64) -> QueryPlan {
    let aggregates = vec![Aggregate::COUNT_ROWS];
    build_plan(test_codes(PORT, [port]), Vec::new(), aggregates)
}

/// Replaces the last point of `proof`, which only the batch of openings reads.
fn break_opening<T: serde::Serialize + serde::de::DeserializeOwned>(proof: &mut T) {
    let mut bytes = codec::encode(proof);
    *bytes.last_chunk_mut().unwrap() = CompressedPoint::IDENTITY.0;
    *proof = codec::decode(&bytes).unwrap();
}

#[test]
fn every_part_of_an_answer_is_checked_even_if_its_pieces_are_cached() {
    let (fixture, plan, cache) = (Fixture::new(false), count_port(3), Cache::default());
    let honest = fixture.prove_answer(&plan, |_| None);
    let verify = |query: &CompiledQuery, change: &dyn Fn(&mut Answer)| {
        let mut answer = honest.clone();
        change(&mut answer);
        let (header, bytes) = (fixture.chain.state.header(), codec::encode(&answer));
        verify_answer(KEY.verifier_key(), header, query, &bytes, &cache)
    };
    let query = fixture.compile_query(&plan);
    let reject = |change: &dyn Fn(&mut Answer)| verify(&query, change).unwrap_err();

    let error = reject(&|x| break_opening(&mut x.pieces[0].proof));
    assert!(matches!(error, AnswerError::Opening(_)), "{error}");
    assert!(cache.pieces.borrow().is_empty());
    let result = verify(&query, &|_| ()).unwrap().result;
    assert_eq!(result, fixture.execute_reference(&plan));
    assert_eq!(cache.pieces.borrow().len(), 1);

    for error in [
        reject(&|x| break_opening(&mut x.pieces[0].proof)),
        reject(&|x| break_opening(&mut x.final_step)),
    ] {
        assert!(matches!(error, AnswerError::Opening(_)), "{error}");
    }
    let error = reject(&|x| x.result.rows[0].cells[0] = Cell::Value(1.into()));
    assert!(matches!(error, AnswerError::Circuit(_)), "{error}");
    let error = reject(&|x| _ = x.pieces[0].unit_indexes.pop());
    assert!(matches!(error, AnswerError::OmittedUnit(_)), "{error}");
    let error = reject(&|x| x.long_texts.push("x".repeat(40)));
    assert!(matches!(error, AnswerError::WrongTexts), "{error}");

    // The same proof for another filter must miss the cache.
    assert!(cache.hit_count.take() > 0);
    assert!(verify(&fixture.compile_query(&count_port(4)), &|_| ()).is_err());
    assert_eq!(cache.hit_count.get(), 0);

    let mut table = fixture.table.clone();
    table.head.version += 1;
    let other_version = CompiledQuery::new(&fixture.chain.genesis, &table, &plan).unwrap();
    let error = verify(&other_version, &|_| ()).unwrap_err();
    assert!(matches!(error, AnswerError::WrongCommitment { .. }));
}

#[test]
fn the_number_of_views_in_an_answer_is_limited() {
    let (fixture, plan) = (Fixture::new(false), count_port(3));
    let mut answer = fixture.prove_answer(&plan, |views| views.first().copied());
    let layout = &fixture.views[0].layout;
    let max_count = 16 + MAX_DEFAULT_INDEXES + MAX_AUTOMATIC_VIEWS;
    (answer.views).extend(
        (100..)
            .take(max_count)
            .map(|id| (ViewId(id), layout.clone())),
    );
    let error = fixture.verify_answer(&plan, &answer).unwrap_err();
    assert!(matches!(error, AnswerError::TooManyViews { .. }), "{error}");

    let (geometry, schema) = (KEY.geometry(), &fixture.table.definition.schema);
    let layout = ViewLayout::new(geometry, schema, &define_index(&[ID]));
    assert_eq!(layout, Err(LayoutError::InvalidKey("id".into())));
    let layout = ViewLayout::new(geometry, schema, &define_index(&[PORT, PORT]));
    assert_eq!(layout, Err(LayoutError::RepeatedKey("port".into())));
    let layout = ViewLayout::new(geometry, schema, &define_index(&[]));
    assert_eq!(layout, Err(LayoutError::KeyCount(0)));
}

#[test]
fn the_context_of_the_final_proof_names_the_whole_question() {
    let (fixture, plan) = (Fixture::new(false), count_port(3));
    let expected = fixture.compile_query(&plan).context();
    let changes: [fn(&mut Table, &mut QueryPlan); 4] = [
        |table, _| table.id = TableId(9),
        |table, _| table.head.days.last += 1,
        |table, _| table.head.dictionaries.get_mut(&PORT).unwrap().digest = Digest::default(),
        |_, plan| plan.filter = Expr::TRUE,
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let (mut table, mut plan) = (fixture.table.clone(), plan.clone());
        change(&mut table, &mut plan);
        let query = CompiledQuery::new(&fixture.chain.genesis, &table, &plan).unwrap();
        assert_ne!(query.context(), expected, "change {index}");
    }
    let elsewhere = CompiledQuery::new(&TestChain::new(5, 1).genesis, &fixture.table, &plan);
    assert_ne!(elsewhere.unwrap().context(), expected);
}

#[test]
fn a_worker_may_read_only_a_usable_view_with_its_visible_keys() {
    let (fixture, plan) = (Fixture::new(false), count_port(3));
    let answer = fixture.prove_answer(&plan, |views| views.first().copied());
    let cover = answer
        .pieces
        .iter()
        .flat_map(|x| &x.covers)
        .flatten()
        .next()
        .unwrap();
    let mut views = fixture.list_usable_views(&plan);
    assert!(views.len() > 1);
    views.retain(|view| view.allows_cover(&fixture.units[0], cover));
    assert_eq!(
        Vec::from_iter(views.iter().map(|x| x.view.id)),
        [cover.view]
    );
    views[0].key_count -= 1;
    assert!(!views[0].allows_cover(&fixture.units[0], cover));
}

#[test]
fn a_sample_covers_enough_rows_and_under_suppression_all() {
    let fixture = Fixture::new(false);
    let count_units = |suppression| {
        let plan = QueryPlan {
            filter: Expr::RowSample(10),
            suppression,
            ..count_port(1)
        };
        let info = UnitInfo {
            level: Level::Page,
            row_count: 4_096,
            days: DayRange::EMPTY,
        };
        let mut units = vec![(info, Default::default()); 3];
        fixture
            .compile_query(&plan)
            .retain_covered_units(&mut units, |(info, bounds)| (*info, bounds));
        units.len()
    };
    let suppression = Suppression {
        min_group_size: 2,
        is_perturbed: false,
        contributors: None,
    };
    assert_eq!([None, Some(suppression)].map(count_units), [1, 3]);
}

#[test]
fn a_batch_accepts_and_caches_only_its_true_answers() {
    let (fixture, plan) = (Fixture::new(false), count_port(3));
    let (query, honest) = (
        fixture.compile_query(&plan),
        fixture.prove_answer(&plan, |_| None),
    );
    let mut forged = honest.clone();
    break_opening(&mut forged.final_step);
    for expected in [
        [true; 3],
        [true, false, true],
        [true, true, false],
        [false; 3],
    ] {
        let (header, cache) = (fixture.chain.state.header(), Cache::default());
        let equations = expected.map(|is_honest| {
            let answer = if is_honest { &honest } else { &forged };
            reduce_answer(KEY.verifier_key(), header, &query, answer, &cache).unwrap()
        });
        let outcomes = DeferredEquations::verify_each(equations.into(), &cache);
        assert_eq!(Vec::from_iter(outcomes.iter().map(Result::is_ok)), expected);
        assert_eq!(cache.final_steps.borrow().len(), usize::from(expected[0]));
    }
}

#[test]
fn a_cached_final_step_holds_only_for_its_plans_and_pieces() {
    let (fixture, mut plan, cache) = (Fixture::new(false), count_port(3), Cache::default());
    plan.aggregates.push(count_long_dwells());
    let is_valid = |plan: &QueryPlan, answer: &Answer| {
        let (header, query) = (fixture.chain.state.header(), fixture.compile_query(plan));
        verify_answer(
            KEY.verifier_key(),
            header,
            &query,
            &codec::encode(answer),
            &cache,
        )
        .is_ok()
    };
    let cached = fixture.prove_answer(&plan, |_| None);
    assert!(is_valid(&plan, &cached));
    let other_pieces = Answer {
        final_step: cached.final_step.clone(),
        ..fixture.prove_answer(&plan, |views| views.first().copied())
    };
    let other_source = Answer {
        source_plan: Some(plan.clone()),
        ..cached.clone()
    };
    assert!(!is_valid(&plan, &other_pieces) && !is_valid(&plan, &other_source));
    // This plan has the same pieces.
    plan.aggregates.reverse();
    assert!(!is_valid(&plan, &cached));
}

#[test]
fn suppression_reads_no_sample_and_an_outer_key_is_no_text() {
    let mut chain = TestChain::new(4, 1);
    let columns = vec![Column::new(
        "label",
        DataType::Varchar { max_length: None },
        Role::Identifier,
    )];
    let id = chain.create_table(
        &derive_user_key(0),
        "labels",
        TableSchema::new(columns).unwrap(),
    );
    let mut table = chain.state.get_table(id).unwrap();
    // A small table is read whole.
    table.head.row_count = 1 << 20;
    let row = ResultRow {
        keys: vec![encode_text(&"x".repeat(40))],
        cells: Vec::new(),
    };
    let result = QueryResult {
        rows: vec![row],
        has_suppressed_groups: false,
    };
    let count_units_and_texts = |plan: &QueryPlan| {
        let (query, mut units) = (
            CompiledQuery::new(&chain.genesis, &table, plan).unwrap(),
            vec![tallyhouse_schema::ColumnDays::default(); 3],
        );
        query.retain_covered_units(&mut units, |bounds| {
            (
                UnitInfo {
                    level: Level::Page,
                    row_count: 4_096,
                    days: DayRange::EMPTY,
                },
                bounds,
            )
        });
        (units.len(), query.iter_text_digests(&result).count())
    };
    let mut plan = build_plan(
        Expr::RowSample(1),
        vec![Expr::Value(0)],
        vec![Aggregate::COUNT_ROWS],
    );
    assert_eq!(count_units_and_texts(&plan), (1, 1));
    plan.suppression = Some(AggregatePolicy::default().suppression);
    plan.outer = Some(Box::new(OuterAggregation {
        source: Default::default(),
        filter: Expr::TRUE,
        group_keys: vec![Expr::Value(1)],
        aggregates: Vec::new(),
    }));
    assert_eq!(count_units_and_texts(&plan), (3, 0));
}
