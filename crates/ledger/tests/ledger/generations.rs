//! Segment numbers, generation records, and manifests that omit merged segments.

use std::collections::BTreeSet;

use tallyhouse_ledger::{State, testing, testing::build_genesis_config};
use tallyhouse_ledger_types::{
    internal::{ColumnProof, ShapeNode},
    *,
};
use tallyhouse_plan::{AggregateFunction, ViewDefinition};
use tallyhouse_primitives::{ClusterId, Digest, Level, NodeId, codec};
use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema};

use crate::{
    fixture::*,
    upgrades::{install_release, prepare_upgrade},
};

const VIEW: ViewId = ViewId(0);

fn build_interval(start: u32, end: u32) -> SegmentInterval {
    SegmentInterval { start, end }
}

fn list_clusters(nodes: &[NodeId]) -> Vec<ClusterId> {
    nodes.iter().map(|node| node.cluster).collect()
}

impl Fixture {
    fn create_merged_view(&mut self) {
        let operation = Operation::CreateView {
            table: self.table,
            name: "merged".into(),
            definition: ViewDefinition {
                is_merged: true,
                ..build_view()
            },
        };
        self.execute_as_owner(operation).unwrap();
    }

    fn in_format_3() -> Self {
        Self::from_config(GenesisConfig {
            version: 3,
            ..build_genesis_config(10, 2)
        })
    }

    /// Loads one segment into each of `segment_count` lanes, with the days of each run in reverse order.
    fn with_loaded_segments(segment_count: u16) -> Self {
        let mut fixture = Self::new();
        fixture.create_merged_view();
        for index in 0..segment_count {
            let batch = fixture.build_batch(fixture.owner.identity(), SEGMENT_ROWS);
            let mut lane = fixture.get_lane(LaneId::Bulk(index));
            let run_end = (index + 1).next_multiple_of(32).min(segment_count);
            let get_days = |_| DayRange::from_day((run_end - 1 - index % 32).into());
            let mut chunk = (fixture.chain).build_synthetic_chunk(&mut lane, vec![batch], get_days);
            chunk.units[0].column_days = [(2, chunk.units[0].days)].into_iter().collect();
            fixture.commit_chunk(chunk).unwrap();
        }
        fixture
    }

    fn with_numbered_segments(segment_count: u16) -> Self {
        let mut fixture = Self::with_loaded_segments(segment_count);
        fixture.end_load();
        fixture
    }

    pub fn end_load(&mut self) {
        self.chain.next_timestamp_ms += 5_000;
        self.chain.commit_records(&[]);
    }

    fn attest_first_segment(&mut self, lane: LaneId) {
        let (table, root) = (self.table, Digest::default());
        let unit = UnitId {
            lane,
            first_row: 0,
            level: Level::Segment,
        };
        let views = vec![ViewAttestation {
            view: VIEW,
            root,
            page_count: 1,
        }];
        let signers = (self.chain.state).list_assigned_nodes(SegmentId {
            table,
            lane,
            index: 0,
        });
        let certificate =
            (self.chain).sign_certificate(&signers[..3], ViewBackfill { table, unit, views });
        (self.chain.commit_record(Record::ViewBackfill(certificate))).unwrap();
    }

    fn build_generation(&self, start: u32, end: u32) -> Generation {
        let days = DayRange {
            first: start as i32,
            last: end as i32 - 1,
        };
        Generation {
            id: GenerationId {
                segments: build_interval(start, end),
                view: VIEW,
            },
            merge_id: Digest::default(),
            root: Digest::default(),
            page_count: 1,
            column_days: [(2, days)].into_iter().collect(),
            days,
        }
    }

    fn build_change(&self, action: GenerationAction) -> GenerationChange {
        GenerationChange {
            table: self.table,
            expires_at_height: self.chain.state.header().height + 1,
            action,
        }
    }

    fn commit_change(&mut self, change: GenerationChange) -> Result<(), Rejection> {
        let signers = self.chain.state.list_merge_nodes(self.table);
        let certificate = self.chain.sign_certificate(&signers[..3], change);
        self.chain
            .commit_record(Record::GenerationChange(certificate))
    }

    fn add_generation(&mut self, generation: Generation) -> Result<(), Rejection> {
        self.commit_change(self.build_change(GenerationAction::Add(generation)))
    }

    fn list_intervals(&self) -> Vec<[u32; 2]> {
        let query = StateQuery::Generations {
            table: self.table,
            view: VIEW,
        };
        read_proven(&self.chain.state, query, |state| {
            let generations = state.read_generations(self.table, VIEW).into_iter();
            Vec::from_iter(generations.map(|x| [x.id.segments.start, x.id.segments.end]))
        })
    }
}

#[test]
fn loaded_segments_are_numbered_by_day_once_the_load_has_ended() {
    let mut fixture = Fixture::with_loaded_segments(20);
    assert_eq!(
        fixture.chain.state.count_numbered_segments(fixture.table),
        0
    );
    fixture.end_load();
    // Streamed segments do not wait for each other.
    fixture.append_rows(STREAM, 2 * SEGMENT_ROWS + 1);
    let state = State::from_snapshot(
        fixture.chain.genesis.clone(),
        fixture.chain.state.to_snapshot(),
    )
    .unwrap();
    assert_eq!(state.count_numbered_segments(fixture.table), 22);
    for number in 0..20 {
        let unit = state.get_numbered_segment(fixture.table, number).unwrap();
        assert_eq!(unit.days, DayRange::from_day(number as i32));
    }

    let mut chunk = fixture.build_chunk(&mut fixture.get_lane(LaneId::Late), SEGMENT_ROWS);
    chunk.units[0].number = Some(3);
    assert_error!(fixture.commit_chunk(chunk), Rejection::InvalidInput(_));
}

#[test]
fn only_valid_generations_are_added_and_a_removed_one_cannot_be_replayed() {
    let mut fixture = Fixture::with_numbered_segments(20);
    let valid = fixture.build_generation(8, 16);
    let mut invalid = Vec::from(
        [(0, 4), (4, 12), (0, 12), (16, 24), (8, 8), (8, 16), (8, 16)]
            .map(|(start, end)| fixture.build_generation(start, end)),
    );
    (invalid[5].days.last, invalid[6].id.view) = (14, ViewId(1));
    for generation in invalid {
        assert_error!(
            fixture.add_generation(generation),
            Rejection::InvalidInput(_)
        );
    }
    let addition = fixture.build_change(GenerationAction::Add(valid.clone()));
    fixture.commit_change(addition.clone()).unwrap();
    fixture
        .add_generation(fixture.build_generation(0, 16))
        .unwrap();
    assert_error!(
        fixture.add_generation(fixture.build_generation(0, 8)),
        Rejection::NoEffect
    );
    assert_eq!(fixture.list_intervals(), [[0, 16], [8, 16]]);
    fixture
        .commit_change(fixture.build_change(GenerationAction::Remove(valid.id)))
        .unwrap();
    assert_error!(
        fixture.commit_change(addition),
        Rejection::ExpiredAtHeight { .. }
    );
    assert_eq!(fixture.list_intervals(), [[0, 16]]);

    let (table, former_nodes) = (
        fixture.table,
        fixture.chain.state.list_merge_nodes(fixture.table),
    );
    let operation = Operation::SetReplication {
        automatic_views_percent: None,
        table,
        max_read_replicas: Some(0),
        replicated_segments: None,
    };
    fixture.execute_as_owner(operation).unwrap();
    assert!(fixture.list_intervals().is_empty());
    assert_eq!(
        list_clusters(&fixture.chain.state.list_merge_nodes(table)),
        list_clusters(&fixture.chain.state.list_coordinators(table).unwrap()).repeat(2)
    );
    let change = fixture.build_change(GenerationAction::Add(valid.clone()));
    let record =
        Record::GenerationChange(fixture.chain.sign_certificate(&former_nodes[2..5], change));
    assert_error!(
        fixture.chain.commit_record(record),
        Rejection::InvalidInput(_)
    );

    fixture.add_generation(valid).unwrap();
    fixture
        .execute_as_owner(Operation::DropView {
            table,
            name: "merged".into(),
        })
        .unwrap();
    assert!(fixture.list_intervals().is_empty());
}

#[test]
fn a_proof_has_only_the_named_generations_and_a_snapshot_restores_their_list() {
    let mut fixture = Fixture::with_numbered_segments(128);
    let generations = Vec::from_iter((0..16).map(|x| fixture.build_generation(8 * x, 8 * x + 8)));
    for generation in generations.iter().rev() {
        fixture.add_generation(generation.clone()).unwrap();
    }
    let removal = fixture.build_change(GenerationAction::Remove(generations[0].id));
    fixture.commit_change(removal).unwrap();
    let (table, chain) = (fixture.table, &fixture.chain);
    let restored = State::from_snapshot(chain.genesis.clone(), chain.state.to_snapshot()).unwrap();
    for state in [&chain.state, &restored] {
        assert_eq!(state.list_generations(table, VIEW), &generations[1..]);
        let proof = state.prove_generations(table, [0, 5].map(|x| generations[x].id));
        let read_generation = |index: usize| {
            let id = generations[index].id;
            proof.verify(state.header(), |x| x.get_generation(table, id).cloned())
        };
        assert_eq!(read_generation(0), Ok(None));
        assert_eq!(read_generation(5), Ok(Some(generations[5].clone())));
        assert_error!(read_generation(6), ProofError::Incomplete);
    }
}

#[test]
fn a_manifest_omits_exactly_the_merged_segments() {
    let fixture = Fixture::with_numbered_segments(130);
    let state = &fixture.chain.state;
    let build_query = |end| ManifestQuery {
        merged_segments: SegmentSet::from_disjoint([
            build_interval(0, 64),
            build_interval(64, end),
        ])
        .unwrap(),
        ..ManifestQuery::new(fixture.table)
    };
    let proof = state.prove_manifest(&build_query(128)).unwrap();
    let units = proof
        .verify(state.header(), &build_query(128))
        .unwrap()
        .units;
    assert!(units.len() == 2 && units.iter().all(|x| x.info.days.last >= 128));
    assert!(codec::encode(&proof).len() < 2_000);
    assert_error!(
        proof.verify(state.header(), &build_query(127)),
        ProofError::Incomplete
    );
    assert_error!(
        proof.verify(state.header(), &build_query(129)),
        ProofError::Malformed(_)
    );

    let (head, mut nodes, columns): (StateProof, Vec<ShapeNode>, Vec<ColumnProof>) =
        codec::decode(&codec::encode(&proof)).unwrap();
    for node in &mut nodes {
        if let ShapeNode::Numbered(.., numbers) = node {
            numbers.end = numbers.end.min(127);
        }
    }
    let forged = ManifestProof::from_parts(head, nodes, columns);
    assert_error!(
        forged.verify(state.header(), &build_query(127)),
        ProofError::WrongRoot { .. }
    );

    let query = ManifestQuery {
        days: Some(DayRange {
            first: 61,
            last: 200,
        }),
        ..ManifestQuery::new(fixture.table)
    };
    let selected = state.iter_selected_segments(&query, build_interval(0, 64));
    assert_eq!(
        Vec::from_iter(selected.filter_map(|x| x.number)),
        [63, 62, 61]
    );
}

#[test]
fn targets_are_the_binary_digits_of_the_segment_count() {
    let list_counts = |count| {
        assert!(SegmentInterval::list_targets(count).all(SegmentInterval::is_aligned));
        Vec::from_iter(SegmentInterval::list_targets(count).map(SegmentInterval::count_segments))
    };
    assert!(list_counts(0).is_empty() && list_counts(7).is_empty());
    assert_eq!(list_counts(477), [256, 128, 64, 16, 8]);
    assert_eq!(list_counts(8_200), [4_096, 4_096, 8]);
}

#[test]
fn a_generation_needs_a_quorum_a_merged_view_and_the_bounds_of_every_column() {
    let mut fixture = Fixture::with_numbered_segments(8);
    let (table, valid) = (fixture.table, fixture.build_generation(0, 8));
    let operation = Operation::CreateView {
        table,
        name: "unmerged".into(),
        definition: build_view(),
    };
    fixture.execute_as_owner(operation).unwrap();
    let mut invalid = [valid.clone(), valid.clone()];
    (invalid[0].id.view, invalid[1].column_days) =
        (ViewId(1), fixture.build_generation(0, 7).column_days);
    for generation in invalid {
        assert_error!(
            fixture.add_generation(generation),
            Rejection::InvalidInput(_)
        );
    }
    let signers = fixture.chain.state.list_merge_nodes(table);
    let change = fixture.build_change(GenerationAction::Add(valid.clone()));
    let record = Record::GenerationChange(fixture.chain.sign_certificate(&signers[..2], change));
    assert!(fixture.chain.commit_record(record).is_err());
    let operation = Operation::SetReplication {
        automatic_views_percent: None,
        table,
        max_read_replicas: None,
        replicated_segments: Some(0),
    };
    let mut chain = fixture.chain.clone();
    chain.execute_operation(&fixture.owner, operation).unwrap();
    assert!(chain.state.list_merge_nodes(table).is_empty());

    fixture.add_generation(valid).unwrap();
    fixture
        .execute_as_owner(Operation::DropTable { table })
        .unwrap();
    assert!(fixture.list_intervals().is_empty());
}

#[test]
fn a_manifest_has_the_units_between_and_beside_merged_segments() {
    let mut fixture = Fixture::with_numbered_segments(24);
    fixture.append_rows(STREAM, 1);
    let query = ManifestQuery {
        merged_segments: SegmentSet::from_disjoint([build_interval(0, 8), build_interval(16, 24)])
            .unwrap(),
        ..ManifestQuery::new(fixture.table)
    };
    let state = &fixture.chain.state;
    let manifest = state
        .prove_manifest(&query)
        .unwrap()
        .verify(state.header(), &query);
    let mut numbers = Vec::from_iter(manifest.unwrap().units.iter().map(|unit| unit.number));
    numbers.sort_unstable();
    assert_eq!(
        numbers,
        Vec::from_iter([None].into_iter().chain((8..16).map(Some)))
    );
}

#[test]
fn format_3_refuses_every_record_that_its_release_cannot_decode() {
    let mut fixture = Fixture::in_format_3();
    let table = fixture.table;
    let mut definitions = [build_view(), build_view()];
    definitions[0].is_merged = true;
    definitions[1].plan.aggregates[0].function = AggregateFunction::Average;
    let views = definitions.map(|definition| Operation::CreateView {
        table,
        name: "new".into(),
        definition,
    });
    let replication = Replication {
        max_read_replicas: 0,
        replicated_segments: 0,
        automatic_views_percent: 0,
    };
    let tables = [(true, Replication::default()), (false, replication)].map(
        |(indexes_measures, replication)| Operation::CreateIndexedTable {
            indexes_measures,
            name: "new".into(),
            replication,
            schema: build_schema(),
        },
    );
    let generation = fixture.build_generation(0, 8);
    let mut chunk = fixture.build_chunk(&mut fixture.get_lane(STREAM), 1);
    chunk.lane = LaneId::Generation(generation.id);
    let change = fixture.build_change(GenerationAction::Add(generation));
    let Fixture { chain, owner, .. } = &mut fixture;
    let signers = chain.state.list_coordinators(table).unwrap();
    let mut records = vec![
        Record::Append(chain.sign_certificate(&signers[..3], chunk)),
        Record::GenerationChange(chain.sign_certificate(&signers[..3], change)),
    ];
    records.extend(
        views
            .into_iter()
            .chain(tables)
            .map(|x| Record::Transaction(chain.sign_transaction(owner, vec![x]))),
    );
    for record in records {
        assert_error!(
            chain.commit_record(record),
            Rejection::UnsupportedFormat {
                required: 4,
                current: 3
            }
        );
    }
}

#[test]
fn no_rows_can_be_appended_to_the_lane_of_a_generation() {
    let mut fixture = Fixture::new();
    let mut chunk = fixture.build_chunk(&mut fixture.get_lane(STREAM), 1);
    chunk.lane = LaneId::Generation(fixture.build_generation(0, 8).id);
    let signers = fixture.get_lane(STREAM).candidates;
    let record = Record::Append(fixture.chain.sign_certificate(&signers[..3], chunk));
    assert_error!(
        fixture.chain.commit_record(record),
        Rejection::UnknownLane(_)
    );
}

#[test]
fn segments_of_format_3_are_merged_after_the_upgrade() {
    let mut fixture = Fixture::in_format_3();
    fixture.append_rows(STREAM, SEGMENT_ROWS);
    (0..7).for_each(|index| fixture.append_rows(LaneId::Bulk(index), SEGMENT_ROWS));
    prepare_upgrade(&mut fixture.chain);
    fixture.create_merged_view();
    (0..7).for_each(|index| fixture.attest_first_segment(LaneId::Bulk(index)));
    let mut generation = fixture.build_generation(0, 8);
    let bounds = fixture
        .chain
        .state
        .bound_segments(fixture.table, generation.id.segments);
    (generation.days, generation.column_days) = bounds.unwrap();
    fixture.add_generation(generation).unwrap();

    install_release(&mut fixture.chain, FORMAT_VERSION).unwrap();
    let (state, mut bytes) = (&fixture.chain.state, Vec::new());
    state.write_snapshot(&mut bytes).unwrap();
    let mut decoder = codec::StreamDecoder::new(std::io::Cursor::new(bytes));
    let base = State::from_genesis(state.genesis().clone());
    fixture.chain.state = base.read_snapshot(state.header(), &mut decoder).unwrap();
    assert_eq!(fixture.list_intervals(), [[0, 8]]);
    assert_eq!(
        fixture.chain.state.count_numbered_segments(fixture.table),
        8
    );
}

#[test]
fn the_numbering_of_a_wide_table_continues_over_several_blocks_and_a_snapshot() {
    let (mut fixture, segment_count) = (Fixture::new(), 200);
    let columns =
        (0..128).map(|index| Column::new(format!("c{index}"), DataType::BigInt, Role::Measure));
    let schema = TableSchema::new(columns.collect()).unwrap();
    fixture.table = fixture.chain.create_table(&fixture.owner, "wide", schema);
    (0..segment_count).for_each(|_| fixture.append_rows(STREAM, SEGMENT_ROWS));
    fixture.create_merged_view();
    fixture.attest_first_segment(STREAM);
    let Fixture { chain, table, .. } = &mut fixture;
    let count_per_block = chain.state.count_numbered_segments(*table);
    assert!((1..segment_count).contains(&count_per_block));
    chain.state = State::from_snapshot(chain.genesis.clone(), chain.state.to_snapshot()).unwrap();
    for _ in 1..segment_count.div_ceil(count_per_block) {
        chain.commit_records(&[]);
    }
    assert_eq!(chain.state.count_numbered_segments(*table), segment_count);
}

#[test]
fn enough_merge_nodes_stay_active_after_the_first_ones_are_lost() {
    // With 7 clusters the candidates merge, and with 20 only the read replicas do.
    for cluster_count in [7, 20] {
        let mut config = testing::build_genesis_config(cluster_count, 2);
        config.max_faulty_clusters = 2;
        let mut chain = testing::TestChain::from_config(config);
        let columns = vec![Column::new("x", DataType::Integer, Role::Measure)];
        let table = chain.create_table(
            &testing::derive_user_key(0),
            "t",
            TableSchema::new(columns).unwrap(),
        );
        let lost_nodes = chain.state.list_merging_coordinators(table);
        while chain.state.get_liveness().is_none() {
            let report = VersionReport {
                version: FORMAT_VERSION,
                height: chain.state.header().height,
                memory_budget_mib: Default::default(),
            };
            let due_nodes =
                (chain.state.membership().list_nodes().map(|(node, _)| node)).filter(|x| {
                    !lost_nodes.contains(x) && chain.state.is_heartbeat_due(*x, report.height)
                });
            let heartbeats =
                due_nodes.map(|x| Record::VersionReport(chain.sign_as_node(x, report)));
            chain.commit_records(&Vec::from_iter(heartbeats));
        }
        chain.commit_records(&[]);
        let nodes = chain.state.list_merging_coordinators(table);
        let merge_nodes = chain.state.list_merge_nodes(table);
        let others = merge_nodes.strip_prefix(&nodes[..]).unwrap();
        assert!(others.iter().all(|node| !lost_nodes.contains(node)));
        let active_count = nodes.iter().filter(|x| !lost_nodes.contains(x)).count();
        assert_eq!(active_count, chain.state.membership().candidate_count());
        assert_eq!(
            BTreeSet::from_iter(nodes.iter().map(|x| x.cluster)).len(),
            nodes.len()
        );
    }
}

#[test]
fn partitions_cover_all_but_three_segments_and_only_ever_merge() {
    let list_sizes = |count, has_day_key| {
        Vec::from_iter(
            SegmentInterval::list_partitions(count, has_day_key).map(|x| x.count_segments()),
        )
    };
    assert_eq!(
        list_sizes(1_907, true),
        [1_024, 256, 256, 256, 64, 16, 16, 16]
    );
    assert_eq!(
        list_sizes(1_907, false),
        [&[256; 7][..], &[64, 16, 16, 16]].concat()
    );
    for has_day_key in [false, true] {
        let mut earlier = Vec::new();
        for count in 0..20_000 {
            let partitions = Vec::from_iter(SegmentInterval::list_partitions(count, has_day_key));
            assert!(partitions.iter().all(|x| x.is_partition()));
            let covered = SegmentSet::from_disjoint(partitions.iter().copied()).unwrap();
            assert!(count < 4 || covered.contains(build_interval(0, count - count % 4)));
            assert!(
                earlier
                    .iter()
                    .all(|x| partitions.iter().any(|y| y.contains(*x)))
            );
            earlier = partitions;
        }
    }
}

#[test]
fn merge_nodes_add_the_generations_of_an_automatic_view_for_partitions_only() {
    let mut fixture = Fixture::with_numbered_segments(32);
    let table = fixture.table;
    let operation = Operation::SetReplication {
        table,
        automatic_views_percent: Some(100),
        max_read_replicas: None,
        replicated_segments: None,
    };
    fixture.execute_as_owner(operation).unwrap();
    let selection = ViewSelection {
        table,
        expires_at_height: u64::MAX,
        expected_views: Vec::new(),
        removed_views: Vec::new(),
        added_plans: vec![build_view().plan],
    };
    let signers = fixture.chain.state.list_view_selectors(table);
    let certificate = fixture.chain.sign_certificate(&signers[..3], selection);
    (fixture
        .chain
        .commit_record(Record::ViewSelection(certificate)))
    .unwrap();
    let view = fixture.chain.state.list_automatic_views(table)[0].id;
    for (start, end, is_valid) in [
        (0, 12, false),
        (0, 2, false),
        (2, 6, false),
        (4, 8, true),
        (0, 16, true),
    ] {
        let mut generation = fixture.build_generation(start, end);
        generation.id.view = view;
        let change = fixture.build_change(GenerationAction::Add(generation));
        assert_eq!(
            fixture.commit_change(change).is_ok(),
            is_valid,
            "{start}..{end}"
        );
    }
}
