//! Passes, jobs and the `Rewrite` record, compared with a model of the rows.

mod model;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyhouse_ledger::testing::*;
use tallyhouse_ledger_types::*;
use tallyhouse_schema::{Column, ColumnChange, DataType, Role};

use self::model::{Model, create_default_model};
use crate::fixture::{SEGMENT_ROWS, STREAM, assert_error};

impl Model {
    fn insert_segments(&mut self, lane: LaneId, segment_count: usize) {
        let row_count = segment_count * SEGMENT_ROWS as usize;
        self.insert_rows(lane, std::iter::repeat_n(self.get_today(), row_count));
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.fixture.chain.next_timestamp_ms += duration_ms;
        self.fixture.chain.commit_records(&[]);
    }

    fn set_retention(&mut self, retention_days: u16) -> Result<(), Rejection> {
        let name = self
            .get_state()
            .get_table(self.fixture.table)
            .unwrap()
            .definition
            .name
            .clone();
        (self.fixture).execute_as_owner(Operation::SetRetention {
            name,
            retention_days,
        })
    }

    fn change_column(&mut self, change: ColumnChange) {
        let (table, changes) = (self.fixture.table, vec![change]);
        (self
            .fixture
            .execute_as_owner(Operation::ChangeColumns { table, changes }))
        .unwrap();
    }

    fn add_column(&mut self) {
        let name = format!("added_{}", self.get_state().header().height);
        let column = Column::new(&name, DataType::Integer, Role::Identifier);
        self.change_column(ColumnChange::Add(column));
    }

    /// Returns the job that drops the first of two segments' rows, which `self` must not have yet.
    fn start_job_with_rows(&mut self) -> RewriteJob {
        self.insert_segments(STREAM, 2);
        self.insert_segments(LaneId::Late, 1);
        self.delete_rows(|row| row.id.0 % 2_048 < 10);
        self.request_vacuum();
        assert_eq!(self.run_job().unwrap().partition, None);
        self.get_job().unwrap()
    }
}

fn run_random_step(model: &mut Model, rng: &mut StdRng, has_retention: bool) {
    match rng.random_range(0..20) {
        0..5 => {
            let lanes = [
                STREAM,
                LaneId::Late,
                LaneId::Bulk(0),
                LaneId::Bulk(1),
                LaneId::Bulk(40),
            ];
            let (lane, today) = (lanes[rng.random_range(0..lanes.len())], model.get_today());
            let days = (0..rng.random_range(1..2_500)).map(|_| today - rng.random_range(0..3));
            model.insert_rows(lane, Vec::from_iter(days));
        }
        5..9 => {
            let share = rng.random::<f64>().powi(4);
            model.delete_rows(|_| rng.random_bool(share));
        }
        9 => model.request_vacuum(),
        10 => model.advance_time(rng.random_range(0..2 * MILLISECONDS_PER_DAY)),
        11 if has_retention && rng.random() => model.set_retention(rng.random_range(2..6)).unwrap(),
        11 => model.add_column(),
        _ => _ = model.run_job(),
    }
}

#[test]
fn random_histories_keep_the_live_rows() {
    for seed in 0..8 {
        let (mut rng, mut config) = (StdRng::seed_from_u64(seed), build_genesis_config(10, 2));
        config.max_faulty_clusters = 1 + seed as u16 % 2;
        let (mut model, has_retention) = (Model::new(config), seed % 4 >= 2);
        if has_retention {
            model.set_retention(3).unwrap();
        }
        for _ in 0..4 {
            model.check_replay(|model| {
                for _ in 0..25 {
                    run_random_step(model, &mut rng, has_retention);
                    model.check_state();
                }
            });
        }
        model.request_vacuum();
        let height = model.get_state().header().height;
        model.run_jobs();
        model.check_state();
        let head = model.fixture.get_head();
        assert!(
            head.rewrites.completed_height >= height && head.rewrites.rewrite_count > 5,
            "{seed}"
        );
        assert_eq!(head.retraction_count, 0);
        assert!(has_retention || head.count_stored_rows() == head.row_count);
    }
}

#[test]
fn a_table_switches_to_row_noise_once_all_rows_and_retractions_have_it() {
    for seed in 0..8 {
        let (mut rng, mut model) = (StdRng::seed_from_u64(seed), create_default_model());
        let has_retention = seed % 2 == 1;
        if has_retention {
            model.set_retention(3).unwrap();
        }
        for lane in [STREAM, LaneId::Late, LaneId::Bulk(0)] {
            model.insert_segments(lane, 2);
        }
        (0..10).for_each(|_| run_random_step(&mut model, &mut rng, has_retention));
        model.check_replay(|model| {
            model.change_column(ColumnChange::AddRowNoise {
                noise: Default::default(),
                measures: Default::default(),
                has_seed: true,
            });
            // A deletion during each job must not prevent the switch.
            for step_count in 0.. {
                let progress = model.fixture.get_head().rewrites.unperturbed_row_count;
                if model.get_schema().row_noise().is_some() {
                    return assert_eq!(progress, None);
                }
                assert!(progress.is_some() && step_count < 200, "seed {seed}");
                run_random_step(model, &mut rng, has_retention);
                model.check_state();
                model.delete_rows(|_| rng.random_ratio(1, 300));
                model.fixture.chain.commit_records(&[]);
                model.run_job();
                model.check_state();
            }
        });
    }
}

#[test]
fn a_pass_over_scattered_retractions_reads_each_segment_few_times() {
    let mut model = create_default_model();
    for _ in 0..12 {
        model.insert_segments(STREAM, 32);
    }
    model.delete_rows(|row| row.id.0 % 7 == 0);
    let head = model.fixture.get_head();
    model.request_vacuum();
    let jobs = model.run_jobs();
    let inputs = jobs.iter().flat_map(RewriteJob::iter_inputs);
    let read_count: u64 = inputs.map(|x| u64::from(x.row_count)).sum();
    assert!(read_count < 2 * head.count_stored_rows(), "{read_count}");
    assert!(
        jobs.iter()
            .all(|job| job.iter_inputs().count() <= 32 + MAX_JOB_RETRACTION_SEGMENTS)
    );
    model.check_state();
    let compacted = model.fixture.get_head();
    assert_eq!(compacted.count_stored_rows(), head.row_count);
    assert_eq!(compacted.count_changes(), head.count_changes());
    assert!(compacted.version > head.version + jobs.len() as u64);
    // The outputs of a partition have common holders, and so indexes of their own run.
    assert_eq!(model.get_state().list_index_runs(head.table).len(), 11);
}

#[test]
fn a_rewrite_ends_the_epoch_of_the_retraction_lane_and_removes_only_its_inputs() {
    let mut model = create_default_model();
    let job = model.start_job_with_rows();
    let epoch = model.fixture.get_lane(LaneId::Retraction(0)).epoch;
    model.run_job();
    assert_eq!(
        model.fixture.get_lane(LaneId::Retraction(0)).epoch,
        epoch + 1
    );
    let can_retract =
        |x: &RewriteInput| model.get_state().can_retract_segments(&[x.segment].into());
    assert_eq!(
        Vec::from_iter(job.rows.iter().map(can_retract)),
        [false, true]
    );
}

#[test]
fn invalid_rewrites_change_nothing() {
    let mut model = create_default_model();
    let job = model.start_job_with_rows();
    let (valid, signers) = (model.build_rewrite(&job), model.select_signers(&job));
    let changes: [fn(&mut Rewrite); 10] = [
        |x| x.epoch += 1,
        |x| x.rows.clear(),
        |x| x.retractions.clear(),
        |x| x.kept_segments.clear(),
        |x| {
            x.kept_segments.push(SegmentId {
                index: 0,
                ..x.kept_segments[0]
            })
        },
        |x| x.rows[0].cohort = 1,
        |x| x.rows[0].row_root = None,
        |x| x.rows[0].partition.0 += 1,
        |x| x.retractions[0].partition = x.rows[0].partition,
        |x| x.rows[0].units[0].id.first_row += u64::from(SEGMENT_ROWS),
    ];
    let head = model.fixture.get_head();
    for (index, change) in changes.into_iter().enumerate() {
        let mut rewrite = valid.clone();
        change(&mut rewrite);
        assert!(model.commit_rewrite(&signers, rewrite).is_err(), "{index}");
    }
    assert_error!(
        model.commit_rewrite(&signers[1..], valid.clone()),
        Rejection::TooFewSignatures { .. }
    );
    let replicas = model.get_state().list_rewrite_signers(&job);
    let mut nodes = model
        .get_state()
        .membership()
        .list_nodes()
        .map(|(node, _)| node);
    let other = nodes.find(|node| replicas.iter().all(|x| x.cluster != node.cluster));
    drop(nodes);
    let others = [&signers[1..], &[other.unwrap()]].concat();
    assert_error!(
        model.commit_rewrite(&others, valid.clone()),
        Rejection::InvalidInput(_)
    );
    assert_eq!(model.fixture.get_head(), head);
    model.commit_rewrite(&signers, valid.clone()).unwrap();
    assert_error!(model.commit_rewrite(&signers, valid), Rejection::NoEffect);
    model.check_state();
}

#[test]
fn a_change_of_columns_cancels_the_job() {
    let mut model = create_default_model();
    let job = model.start_job_with_rows();
    let (rewrite, signers) = (model.build_rewrite(&job), model.select_signers(&job));
    let (table, changes) = (
        job.table,
        vec![ColumnChange::Drop {
            name: "size".into(),
        }],
    );
    let operations = vec![Operation::ChangeColumns { table, changes }];
    let chain = &mut model.fixture.chain;
    let records = [
        Record::Transaction(chain.sign_transaction(&model.fixture.owner, operations)),
        Record::Rewrite(chain.sign_certificate(&signers, rewrite)),
    ];
    assert_eq!(
        chain.commit_records(&records),
        [Ok(()), Err(Rejection::NoEffect)]
    );
    assert_eq!(model.get_job().unwrap().epoch, job.epoch + 1);
    model.run_jobs();
    model.check_state();
}

#[test]
fn a_pass_starts_at_a_quarter_of_the_live_rows_or_at_the_erasure_deadline() {
    let mut model = create_default_model();
    model.insert_segments(STREAM, 5);
    model.delete_rows(|row| row.id.0 < 1_023);
    model.advance_time(COMPACTION_DELAY_MS);
    assert_eq!(model.get_job(), None);
    model.delete_rows(|row| row.id.0 == 1_023);
    model.advance_time(COMPACTION_DELAY_MS);
    assert_eq!(model.run_jobs().len(), 2);

    model.delete_rows(|row| row.id.0 == 2_000);
    model.advance_time(ERASURE_DELAY_MS - 10_000);
    // A later deletion does not postpone it.
    model.delete_rows(|row| row.id.0 == 2_001);
    assert_eq!(model.get_job(), None);
    model.advance_time(10_000);
    model.run_jobs();
    assert_eq!(model.fixture.get_head().count_stored_rows(), 4_094);
    model.advance_time(ERASURE_DELAY_MS);
    assert_eq!(model.get_job(), None);
}

#[test]
fn a_dropped_column_makes_a_pass_replace_every_segment() {
    let mut model = create_default_model();
    for lane in [STREAM, LaneId::Bulk(0), LaneId::Bulk(32)] {
        model.insert_segments(lane, 2);
        model.insert_rows(lane, [0]);
    }
    model.change_column(ColumnChange::Drop {
        name: "size".into(),
    });
    model.advance_time(ERASURE_DELAY_MS);
    model.run_jobs();
    model.check_state();
    let mut segments = model.get_state().list_segments(model.fixture.table);
    assert!(segments.all(|(segment, _)| segment.lane == LaneId::Rewritten));
}

#[test]
fn only_the_owner_requests_a_pass_and_an_emptied_table_gets_no_first_retention() {
    let mut model = create_default_model();
    model.insert_rows(STREAM, [0]);
    model.delete_rows(|_| true);
    let operation = Operation::Vacuum {
        table: model.fixture.table,
    };
    assert!(
        (model
            .fixture
            .chain
            .execute_operation(&derive_user_key(1), operation))
        .is_err()
    );
    assert_eq!(model.get_job(), None);
    model.request_vacuum();
    model.run_jobs();
    assert_eq!(model.fixture.get_head().count_stored_rows(), 0);
    assert_error!(model.set_retention(3), Rejection::InvalidInput(_));
}

#[test]
fn an_emptied_cohort_stays_until_its_days_have_expired() {
    let mut model = create_default_model();
    model.set_retention(3).unwrap();
    model.insert_rows(STREAM, [model.get_today()]);
    model.set_retention(5).unwrap();
    model.delete_rows(|_| true);
    model.request_vacuum();
    model.run_jobs();
    assert_eq!(model.fixture.get_head().count_stored_rows(), 0);
    for (day_count, expected) in [(5, 2), (1, 1)] {
        model.advance_time(day_count * MILLISECONDS_PER_DAY);
        assert_eq!(
            model.fixture.get_head().retention.unwrap().cohorts.len(),
            expected
        );
    }
}

#[test]
fn a_deleted_table_leaves_no_job_or_deadline() {
    let mut model = create_default_model();
    let table = model.start_job_with_rows().table;
    model.delete_rows(|row| row.id.0 == 500);
    model.check_replay(|model| {
        model
            .fixture
            .execute_as_owner(Operation::DropTable { table })
            .unwrap();
        model.advance_time(ERASURE_DELAY_MS);
    });
    assert_eq!(model.get_state().list_rewrite_jobs(), []);
}

/// Returns a table of one partition, whose 16 segments have more commitments than a block.
fn create_wide_model() -> Model {
    let (mut model, precision) = (create_default_model(), 38);
    for index in 0..200 {
        let data_type = DataType::Decimal {
            precision,
            scale: 0,
        };
        model.change_column(ColumnChange::Add(Column::new(
            format!("c{index}"),
            data_type,
            Role::Plain,
        )));
    }
    (0..16).for_each(|_| model.insert_segments(STREAM, 1));
    model
}

#[test]
fn a_wide_partition_is_replaced_by_several_jobs_while_its_lane_grows() {
    let mut model = create_wide_model();
    model.change_column(ColumnChange::Drop {
        name: "size".into(),
    });
    model.request_vacuum();
    let mut job_count = 0;
    while model.run_job().is_some() {
        model.insert_segments(STREAM, 1);
        job_count += 1;
        assert!(job_count <= 8, "the pass follows the lane");
    }
    model.check_state();
    let history = model.fixture.get_head().rewrites;
    assert!(job_count > 1 && history.completed_height == history.started_height);
    let mut segments = model.get_state().list_segments(model.fixture.table);
    assert!(segments.all(|(x, _)| x.lane == LaneId::Rewritten || x.index >= 16));
}

#[test]
fn writers_can_delay_a_job_for_a_limited_time() {
    let mut model = create_default_model();
    let (job, table) = (model.start_job_with_rows(), model.fixture.table);
    let (signers, rewrite) = (model.select_signers(&job), model.build_rewrite(&job));
    let until_ms = u64::MAX;
    let pause = Operation::PauseRewrite { table, until_ms };
    assert!(
        (model
            .fixture
            .chain
            .execute_operation(&derive_user_key(1), pause.clone()))
        .is_err()
    );
    for _ in 0..2 {
        model.fixture.execute_as_owner(pause.clone()).unwrap();
        assert_error!(
            model.commit_rewrite(&signers, rewrite.clone()),
            Rejection::NoEffect
        );
        model.advance_time(MAX_REWRITE_PAUSE_MS / 2);
    }
    model.fixture.execute_as_owner(pause).unwrap();
    model.commit_rewrite(&signers, rewrite).unwrap();
    let history = model.fixture.get_head().rewrites;
    assert!(history.is_pass_running());
    assert_eq!(
        history.progress_at_ms,
        model.get_state().header().timestamp_ms
    );
    model.run_job().unwrap();
}

#[test]
fn a_pass_is_abandoned_if_its_record_could_exceed_a_block() {
    let mut model = create_wide_model();
    model.delete_rows(|row| row.id.0 % 1_024 == 0);
    model.request_vacuum();
    model.run_jobs();
    model.check_state();
    let history = model.fixture.get_head().rewrites;
    assert!(history.is_abandoned() && !history.is_pass_running());
    assert_eq!((history.completed_height, model.get_job()), (0, None));
}
