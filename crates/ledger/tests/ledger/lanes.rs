//! Appends, sessions, sequencer rotation, repair and view attestations.

use tallyhouse_ledger::testing::{TestChain, build_genesis_config, derive_user_key};
use tallyhouse_ledger::*;
use tallyhouse_ledger_types::*;
use tallyhouse_primitives::{Digest, LedgerRules, Level, NodeId};
use tallyhouse_schema::DayRange;

use crate::fixture::*;

fn report_loss(
    fixture: &mut Fixture,
    segment: SegmentId,
    node: NodeId,
    reporter: NodeId,
) -> Result<(), Rejection> {
    let report = LossReport {
        segment,
        node,
        expires_at_height: 1_000,
    };
    fixture.chain.commit_record(Record::LossReport(
        fixture.chain.sign_as_node(reporter, report),
    ))
}

fn attest_segment(
    fixture: &mut Fixture,
    segment: SegmentId,
    node: NodeId,
    row_count: u32,
) -> Result<(), Rejection> {
    let attestation = HolderAttestation {
        segment,
        row_count: row_count.into(),
        expires_at_height: 1_000,
    };
    fixture.chain.commit_record(Record::HolderAttestation(
        fixture.chain.sign_as_node(node, attestation),
    ))
}

fn assert_holders(fixture: &Fixture, segment: SegmentId, expected: &[NodeId]) {
    let mut expected = expected.to_vec();
    expected.sort();
    assert_eq!(
        fixture.chain.state.get_holders(segment).unwrap().nodes,
        expected
    );
}

#[test]
fn completed_units_replace_their_parts() {
    let mut fixture = Fixture::new();
    let mut append_and_list = |row_count| {
        fixture.append_rows(STREAM, row_count);
        let units = fixture.chain.state.list_units(fixture.table, None).unwrap();
        Vec::from_iter(
            units
                .iter()
                .map(|stored| (stored.unit.id.level, stored.unit.row_count)),
        )
    };
    assert_eq!(
        append_and_list(300),
        [(Level::Page, 256), (Level::Page, 44)]
    );
    assert_eq!(append_and_list(212), [(Level::Block, 512)]);
    assert_eq!(append_and_list(1), [(Level::Block, 512), (Level::Page, 1)]);
    assert_eq!(
        append_and_list(1_030),
        [
            (Level::Segment, 1_024),
            (Level::Block, 512),
            (Level::Page, 7)
        ]
    );
    let head = fixture.get_head();
    assert_eq!(
        (head.version, head.row_count, head.days),
        (4, 1_543, DayRange { first: 0, last: 5 })
    );
}

#[test]
fn pipelined_chunks_land_in_one_block_in_any_order() {
    let mut fixture = Fixture::new();
    let mut lane = fixture.get_lane(STREAM);
    let mut fork = lane.clone();
    let chunks = [100, 700, 400].map(|row_count| fixture.build_chunk(&mut lane, row_count));
    let conflict = fixture.build_chunk(&mut fork, 100);
    let [first, second, third] = chunks.map(|chunk| fixture.chain.certify_chunk(chunk));
    assert!(
        fixture
            .chain
            .state
            .simulate_record(&third)
            .unwrap_err()
            .is_retryable()
    );

    let results = fixture.chain.commit_records(&[
        third,
        first,
        fixture.chain.certify_chunk(conflict),
        second,
    ]);
    assert!(matches!(
        results[..],
        [Ok(()), Ok(()), Err(Rejection::WrongParent { .. }), Ok(())]
    ));
    assert_eq!(fixture.get_lane(STREAM), lane);
    assert_eq!(fixture.get_head().version, 1);
}

#[test]
fn certificate_needs_a_quorum_of_candidates_in_distinct_clusters() {
    let mut fixture = Fixture::new();
    let chunk = fixture.build_chunk(&mut fixture.get_lane(STREAM), 5);
    let order = fixture
        .chain
        .state
        .placement()
        .list_lane_order(fixture.table, STREAM);
    let sibling = NodeId {
        index: 1 - order[0].index,
        ..order[0]
    };
    let mut forged = fixture.chain.sign_certificate(&order[..3], chunk.clone());
    forged.message.units[0].commitments.swap(0, 1);
    assert_error!(
        fixture.chain.commit_record(Record::Append(forged)),
        Rejection::InvalidSignature(_)
    );
    let mut commit = |signers: &[NodeId]| {
        fixture.chain.commit_record(Record::Append(
            fixture.chain.sign_certificate(signers, chunk.clone()),
        ))
    };
    assert_error!(
        commit(&order[..2]),
        Rejection::TooFewSignatures {
            expected: 3,
            actual: 2
        }
    );
    assert_error!(
        commit(&[order[0], order[1], order[0]]),
        Rejection::DuplicateCluster(_)
    );
    assert_error!(
        commit(&[order[0], order[1], sibling]),
        Rejection::DuplicateCluster(_)
    );
    assert_error!(commit(&order[2..5]), Rejection::NotAssigned { .. });
    assert_eq!(commit(&order[1..4]), Ok(()));
    assert_holders(
        &fixture,
        SegmentId {
            table: fixture.table,
            lane: STREAM,
            index: 0,
        },
        &order[1..4],
    );
}

#[test]
fn malformed_chunk_changes_nothing_and_does_not_stall_the_lane() {
    let mut fixture = Fixture::new();
    let valid = fixture.build_chunk(&mut fixture.get_lane(STREAM), 300);
    let root = fixture.chain.state.header().state_root;
    let changes: [fn(&mut ChunkHeader); 10] = [
        |chunk| chunk.epoch += 1,
        |chunk| chunk.expires_at_height = 1,
        |chunk| chunk.parent = Digest([1; 32]),
        |chunk| chunk.batches.clear(),
        |chunk| chunk.batches[0].row_count += 1,
        |chunk| chunk.batches[0].sequence = 1,
        |chunk| _ = chunk.units.pop(),
        |chunk| _ = chunk.units[0].commitments.pop(),
        |chunk| chunk.units[0].days = DayRange { first: 2, last: 1 },
        |chunk| {
            chunk.units[1].views.push(ViewAttestation {
                view: ViewId(0),
                root: Digest::default(),
                page_count: 1,
            })
        },
    ];
    for change in changes {
        let mut chunk = valid.clone();
        change(&mut chunk);
        assert!(fixture.commit_chunk(chunk).is_err());
        assert_eq!(fixture.chain.state.header().state_root, root);
    }
    assert_eq!(fixture.commit_chunk(valid), Ok(()));
}

#[test]
fn batch_is_saved_once_even_after_its_session_is_deleted() {
    let mut fixture = Fixture::new();
    let (table, writer) = (fixture.table, fixture.owner.identity());
    let first = fixture.build_batch(writer, 10);
    let second = BatchInfo {
        sequence: 1,
        ..first
    };
    let session = first.session;
    let prove_receipt = |fixture: &Fixture| {
        let query = StateQuery::Session {
            table,
            writer,
            session,
        };
        read_proven(&fixture.chain.state, query, |state| {
            state.get_session(table, writer, session)
        })
    };
    assert_error!(
        fixture.append_batches(STREAM, &[first, first]),
        Rejection::WrongSequence { .. }
    );
    assert_eq!(prove_receipt(&fixture), None);
    fixture.append_batches(STREAM, &[first]).unwrap();
    assert_error!(
        fixture.append_batches(STREAM, &[first]),
        Rejection::WrongSequence {
            expected: 1,
            actual: 0
        }
    );
    assert_error!(
        fixture.append_batches(LaneId::Late, &[second]),
        Rejection::WrongLane { .. }
    );

    // A chunk that was signed before the session expired is still saved.
    fixture.chain.next_timestamp_ms = session.expires_at_ms;
    fixture.append_batches(STREAM, &[second]).unwrap();
    assert_error!(
        fixture.chain.state.check_batch(table, &second),
        Rejection::Expired { .. }
    );
    let mut expected = Session::new(STREAM);
    [first, second]
        .iter()
        .for_each(|batch| expected.advance(STREAM, batch).unwrap());
    assert_eq!(prove_receipt(&fixture), Some(expected));

    fixture.chain.next_timestamp_ms = session.expires_at_ms + SESSION_RETENTION_MS;
    assert_error!(
        fixture.append_batches(STREAM, &[first]),
        Rejection::Expired { .. }
    );
    assert_eq!(prove_receipt(&fixture), None);
    assert_eq!(
        fixture
            .chain
            .state
            .get_contribution(table, writer)
            .session_count,
        0
    );
    assert_eq!(fixture.get_head().row_count, 20);
}

#[test]
fn a_new_epoch_skips_only_the_sequencers_that_more_than_f_complaints_name() {
    let mut config = build_genesis_config(10, 1);
    config.max_faulty_clusters = 3;
    let mut chain = TestChain::from_config(config);
    let table = chain.create_table(&derive_user_key(0), "events", build_schema());
    let cases: [(&[u8], _); 4] = [
        (&[3, 3, 3], Ok(0)),
        (&[3, 3, 3, 0], Ok(1)),
        (&[3, 2, 3, 2], Ok(3)),
        (&[4], Err(())),
    ];
    for (index, (skipped_counts, expected)) in (0..).zip(cases) {
        let lane = (chain.state.get_lane(table, LaneId::Stream(index))).unwrap();
        let result = (4..).zip(skipped_counts).try_for_each(|(distance, count)| {
            let complaint = Complaint {
                table,
                lane: lane.id,
                epoch: 0,
                skipped_count: *count,
                expires_at_height: chain.state.header().height + 9,
            };
            let signed = chain.sign_as_node(lane.get_later_sequencer(distance), complaint);
            chain.commit_record(Record::Complaint(signed)).map_err(drop)
        });
        let rotated = chain.state.get_lane(table, lane.id).unwrap();
        assert_eq!(result.map(|()| rotated.epoch), expected);
        assert_eq!(
            rotated.get_sequencer(),
            lane.get_later_sequencer(rotated.epoch)
        );
    }
}

#[test]
fn sequencer_rotates_on_enough_complaints_or_its_own() {
    let mut fixture = Fixture::new();
    let lane = fixture.get_lane(STREAM);
    let old_chunk = fixture.build_chunk(&mut lane.clone(), 5);
    let others = Vec::from_iter(
        lane.candidates
            .iter()
            .copied()
            .filter(|node| *node != lane.get_sequencer()),
    );
    let outsider = fixture
        .chain
        .state
        .placement()
        .list_lane_order(fixture.table, STREAM)[4];
    let complain = |fixture: &mut Fixture, node, epoch, lifetime: u64| {
        let expires_at_height = fixture.chain.state.header().height + lifetime;
        let complaint = Complaint {
            table: fixture.table,
            lane: STREAM,
            epoch,
            skipped_count: 0,
            expires_at_height,
        };
        fixture.chain.commit_record(Record::Complaint(
            fixture.chain.sign_as_node(node, complaint),
        ))?;
        Ok::<_, Rejection>(fixture.get_lane(STREAM).epoch)
    };
    assert_error!(
        complain(&mut fixture, outsider, 0, 9),
        Rejection::NotAssigned { .. }
    );
    assert_eq!(complain(&mut fixture, others[0], 0, 1), Ok(0));
    assert_eq!(
        complain(&mut fixture, others[1], 0, 9),
        Ok(0),
        "the first complaint has expired"
    );
    assert_eq!(
        complain(&mut fixture, others[1], 0, 9),
        Ok(0),
        "one cluster counts once"
    );
    assert_eq!(complain(&mut fixture, others[2], 0, 9), Ok(1));
    assert_error!(
        complain(&mut fixture, others[0], 0, 9),
        Rejection::WrongEpoch { .. }
    );
    assert_error!(
        fixture.commit_chunk(old_chunk),
        Rejection::WrongEpoch {
            expected: 1,
            actual: 0
        }
    );

    let sequencer = fixture.get_lane(STREAM).get_sequencer();
    assert_ne!(sequencer, lane.get_sequencer());
    assert_eq!(complain(&mut fixture, sequencer, 1, 9), Ok(2));
    fixture.append_rows(STREAM, 5);
}

#[test]
fn lost_holder_is_replaced_in_repair_order() {
    [2, 3].into_iter().for_each(check_holder_replacement);
}

fn check_holder_replacement(format_version: u16) {
    let mut config = tallyhouse_ledger::testing::build_genesis_config(10, 2);
    config.version = format_version;
    let mut fixture = Fixture::from_config(config);
    fixture.append_rows(STREAM, SEGMENT_ROWS);
    let segment = SegmentId {
        table: fixture.table,
        lane: STREAM,
        index: 0,
    };
    let order = fixture.chain.state.placement().list_repair_order(segment);
    assert_error!(
        attest_segment(&mut fixture, segment, order[4], SEGMENT_ROWS),
        Rejection::NotAssigned { .. }
    );

    report_loss(&mut fixture, segment, order[0], order[1]).unwrap();
    let same_cluster = NodeId {
        index: 1 - order[1].index,
        ..order[1]
    };
    assert_error!(
        report_loss(&mut fixture, segment, order[0], same_cluster),
        Rejection::NoEffect
    );
    assert_holders(&fixture, segment, &order[..3]);
    report_loss(&mut fixture, segment, order[0], order[2]).unwrap();
    assert_holders(&fixture, segment, &order[1..3]);
    assert_eq!(
        fixture.chain.state.list_replica_set(segment).unwrap(),
        order[1..5]
    );
    assert!(!fixture.chain.state.can_delete_segment(segment, order[0]));

    assert_error!(
        attest_segment(&mut fixture, segment, order[4], 5),
        Rejection::InvalidInput(_)
    );
    attest_segment(&mut fixture, segment, order[4], SEGMENT_ROWS).unwrap();
    assert_holders(&fixture, segment, &[order[1], order[2], order[4]]);
    assert!(fixture.chain.state.can_delete_segment(segment, order[0]));

    attest_segment(&mut fixture, segment, order[0], SEGMENT_ROWS).unwrap();
    // Before format 3, a lost holder's attestation displaced its replacement.
    let holders = [if format_version < 3 { 0 } else { 4 }, 1, 2].map(|index| order[index]);
    assert_holders(&fixture, segment, &holders);
    for node in &holders {
        order[5..7]
            .iter()
            .for_each(|reporter| report_loss(&mut fixture, segment, *node, *reporter).unwrap());
    }
    assert_holders(&fixture, segment, &order[2..3]);
}

#[test]
fn lost_candidate_is_replaced_even_in_an_empty_lane() {
    let mut fixture = Fixture::new();
    let segment = SegmentId {
        table: fixture.table,
        lane: STREAM,
        index: 0,
    };
    let order = fixture
        .chain
        .state
        .placement()
        .list_lane_order(fixture.table, STREAM);
    for (node, sequencer) in [(order[0], order[1]), (order[1], order[2])] {
        order[2..4]
            .iter()
            .for_each(|reporter| report_loss(&mut fixture, segment, node, *reporter).unwrap());
        assert_eq!(fixture.get_lane(STREAM).get_sequencer(), sequencer);
    }
    let lane = fixture.get_lane(STREAM);
    assert_eq!(
        (lane.epoch, lane.candidates),
        (2, vec![order[4], order[5], order[2], order[3]])
    );
    fixture.append_rows(STREAM, 5);
    assert_holders(&fixture, segment, &[order[4], order[5], order[2]]);
}

#[test]
fn old_holders_are_released_once_the_runs_replica_set_has_a_quorum() {
    let mut fixture = Fixture::new();
    fixture.append_rows(STREAM, 40 * SEGMENT_ROWS);
    let signers = fixture.get_lane(STREAM).candidates[..3].to_vec();
    let (segment, replica_set) = (8..40)
        .map(|index| SegmentId {
            table: fixture.table,
            lane: STREAM,
            index,
        })
        .map(|segment| {
            (
                segment,
                fixture.chain.state.list_replica_set(segment).unwrap(),
            )
        })
        .find(|(_, set)| {
            set.iter()
                .all(|node| signers.iter().all(|signer| signer.cluster != node.cluster))
        })
        .unwrap();
    for node in &replica_set[..3] {
        assert!(!fixture.chain.state.can_delete_segment(segment, signers[0]));
        attest_segment(&mut fixture, segment, *node, SEGMENT_ROWS).unwrap();
    }
    assert_holders(&fixture, segment, &replica_set[..3]);
    assert!(fixture.chain.state.can_delete_segment(segment, signers[0]));
}

#[test]
fn view_attestations_come_with_chunks_or_backfills_and_never_change() {
    let mut fixture = Fixture::new();
    let table = fixture.table;
    for name in ["first", "second"] {
        fixture
            .execute_as_owner(Operation::CreateView {
                table,
                name: name.into(),
                definition: build_view(),
            })
            .unwrap();
    }
    let attest = |view, byte| ViewAttestation {
        view: ViewId(view),
        root: Digest([byte; 32]),
        page_count: 1,
    };
    let mut chunk = fixture.build_chunk(&mut fixture.get_lane(STREAM), SEGMENT_ROWS);
    chunk.units[0].views = vec![attest(1, 1), attest(7, 1)];
    let unit = chunk.units[0].id;
    fixture.commit_chunk(chunk).unwrap();

    let order = fixture
        .chain
        .state
        .placement()
        .list_lane_order(table, STREAM);
    let mut backfill = |signers: &[NodeId], views| {
        let certificate = fixture
            .chain
            .sign_certificate(signers, ViewBackfill { table, unit, views });
        fixture
            .chain
            .commit_record(Record::ViewBackfill(certificate))
    };
    assert_error!(
        backfill(&order[2..5], vec![attest(0, 2)]),
        Rejection::NotAssigned { .. }
    );
    assert_eq!(
        backfill(&order[..3], vec![attest(0, 2), attest(1, 2)]),
        Ok(())
    );
    assert_error!(
        backfill(&order[..3], vec![attest(0, 3)]),
        Rejection::NoEffect
    );

    let query = ManifestQuery {
        table,
        days: None,
        column_days: Default::default(),
        merged_segments: Default::default(),
        vectors: [].into(),
        includes_views: true,
    };
    let state = &fixture.chain.state;
    let manifest = state
        .prove_manifest(&query)
        .unwrap()
        .verify(state.header(), &query)
        .unwrap();
    assert_eq!(manifest.units[0].views, [attest(0, 2), attest(1, 1)]);
}

#[test]
fn permanent_sessions_last_until_the_drop_and_leave_room_for_others() {
    let mut config = testing::build_genesis_config(4, 1);
    config.parameters.max_sessions_per_writer = 2;
    let mut fixture = Fixture::from_config(config);
    let (table, writer) = (fixture.table, fixture.owner.identity());
    let [mut first, mut second] = [(); 2].map(|()| fixture.build_batch(writer, 1));
    first.session.expires_at_ms = SessionId::NEVER_EXPIRES;
    assert_eq!(fixture.chain.state.check_batch(table, &first), Ok(()));
    fixture.append_batches(STREAM, &[first]).unwrap();
    assert_eq!(fixture.chain.state.check_batch(table, &second), Ok(()));
    second.session.expires_at_ms = SessionId::NEVER_EXPIRES;
    assert_error!(
        fixture.chain.state.check_batch(table, &second),
        Rejection::LimitExceeded { .. }
    );

    fixture.chain.next_timestamp_ms += 10 * MAX_SESSION_LIFETIME_MS;
    assert_error!(
        fixture.append_batches(STREAM, &[first]),
        Rejection::WrongSequence { .. }
    );
    let query = StateQuery::Lane {
        table,
        lane: STREAM,
    };
    let lane = read_proven(&fixture.chain.state, query, |state| {
        state.find_lane(table, STREAM)
    });
    assert_eq!(lane.unwrap().row_count, 1);
    fixture
        .execute_as_owner(Operation::DropTable { table })
        .unwrap();
    assert_eq!(
        fixture
            .chain
            .state
            .get_session(table, writer, first.session),
        None
    );
}

#[test]
fn a_table_gains_a_read_replica_with_each_segment_up_to_a_limit() {
    let mut fixture = Fixture::from_config(testing::build_genesis_config(14, 2));
    let (table, genesis) = (fixture.table, fixture.chain.state.genesis().clone());
    for index in 0..35 {
        let state = &fixture.chain.state;
        let replicas = state.list_read_replicas(table).unwrap();
        assert_eq!(replicas.len() as u64, index.min(8));
        let mut coordinators = [fixture.get_lane(STREAM).candidates, replicas.clone()].concat();
        for (node, _) in genesis.initial_membership().list_nodes() {
            let is_coordinator = state.is_coordinator(table, node).unwrap();
            assert_eq!(is_coordinator, coordinators.contains(&node));
            let can_copy =
                |lane, index| state.is_read_replica(SegmentId { table, lane, index }, node);
            for other in 0..=index {
                assert_eq!(
                    can_copy(STREAM, other),
                    is_coordinator && index - other <= 32
                );
            }
        }
        coordinators.sort();
        assert!(
            coordinators
                .windows(2)
                .all(|x| x[0].cluster != x[1].cluster)
        );
        fixture.append_rows(STREAM, SEGMENT_ROWS);
    }
}

#[test]
fn coordinators_copy_no_open_segment_without_read_replicas_and_replicated_segments() {
    let first_version = LedgerRules::find_first_version(|rules| rules.has_optional_tail_copies);
    for (version, max_read_replicas, replicated_segments, has_copies) in [
        (first_version, 0, 0, false),
        (first_version, 1, 0, true),
        (first_version, 0, 1, true),
        (first_version - 1, 0, 0, true),
    ] {
        let mut fixture = Fixture::from_config(GenesisConfig {
            version,
            ..testing::build_genesis_config(14, 2)
        });
        let table = fixture.table;
        let operation = Operation::SetReplication {
            table,
            automatic_views_percent: None,
            max_read_replicas: Some(max_read_replicas),
            replicated_segments: Some(replicated_segments),
        };
        fixture.execute_as_owner(operation).unwrap();
        let lane = LaneId::Stream(2);
        fixture.append_rows(lane, 5);
        let (state, candidates) = (&fixture.chain.state, fixture.get_lane(lane).candidates);
        let segment = SegmentId {
            table,
            lane,
            index: 0,
        };
        let mut readers = state.list_coordinators(table).unwrap();
        readers
            .retain(|node| !candidates.contains(node) && state.can_fetch_segment(segment, *node));
        assert_eq!(!readers.is_empty(), has_copies);
    }
}

#[test]
fn a_holder_that_returns_during_its_repair_leaves_no_surplus_copy() {
    let mut fixture = Fixture::new();
    fixture.append_rows(STREAM, SEGMENT_ROWS);
    let segment = SegmentId {
        table: fixture.table,
        lane: STREAM,
        index: 0,
    };
    let order = fixture.chain.state.placement().list_repair_order(segment);
    for reporter in &order[1..3] {
        report_loss(&mut fixture, segment, order[0], *reporter).unwrap();
    }
    for node in [order[0], order[3]] {
        attest_segment(&mut fixture, segment, node, SEGMENT_ROWS).unwrap();
    }
    let holders = fixture.chain.state.get_holders(segment).unwrap();
    assert_eq!(holders.nodes.len(), 3, "a surplus holder remains");
}

#[test]
fn of_two_replicas_that_repair_a_segment_only_the_first_becomes_a_holder() {
    let mut fixture = Fixture::new();
    fixture.append_rows(STREAM, SEGMENT_ROWS);
    let segment = SegmentId {
        table: fixture.table,
        lane: STREAM,
        index: 0,
    };
    let order = fixture.chain.state.placement().list_repair_order(segment);
    for reporter in &order[1..3] {
        report_loss(&mut fixture, segment, order[0], *reporter).unwrap();
    }
    assert!(!fixture.chain.state.can_delete_segment(segment, order[4]));
    attest_segment(&mut fixture, segment, order[3], SEGMENT_ROWS).unwrap();
    let result = attest_segment(&mut fixture, segment, order[4], SEGMENT_ROWS);
    assert_eq!(result, Err(Rejection::NoEffect));
    assert!(fixture.chain.state.can_delete_segment(segment, order[4]));

    for reporter in &order[1..3] {
        report_loss(&mut fixture, segment, order[3], *reporter).unwrap();
    }
    assert!(!fixture.chain.state.can_delete_segment(segment, order[4]));
    attest_segment(&mut fixture, segment, order[4], SEGMENT_ROWS).unwrap();
}

#[test]
fn only_the_lanes_that_have_changed_since_an_earlier_state_are_listed() {
    let mut fixture = Fixture::new();
    for index in 1..60 {
        let earlier = fixture.chain.state.clone();
        let expected = [STREAM, LaneId::Bulk(index / 2), LaneId::Bulk(index)];
        (expected.iter()).for_each(|lane| fixture.append_rows(*lane, 1));
        let lanes = (fixture.chain.state).list_changed_lanes(fixture.table, &earlier);
        let mut actual = Vec::from_iter(lanes.iter().map(|lane| lane.id));
        actual.sort_unstable();
        assert_eq!(actual, expected);
    }
}
