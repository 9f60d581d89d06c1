//! Prints the CPU time that one thread takes to derive each view of a table, in ms for a segment.
//!
//! ```sh
//! cargo run --release --example time_scans -- --rows 33554432 --table-rows 2000000000 \
//!     --no-indexes --query-count 0 --dir DIR
//! cargo run --release --example time_views -- DIR [INDEX_OF_A_VIEW...]
//! ```
//!
//! It also times the automatic views that `choose_views evaluate --output DIR/automatic-views` saves.

use std::{error::Error, fs, path::PathBuf};

use tallyhouse_circuit::Rollup;
use tallyhouse_commit::ProverKey;
use tallyhouse_ledger_types::ViewId;
use tallyhouse_materializer::{
    Cuboid, Derivation, Grouping, PreparedView,
    generations::{
        MergePlan, RunDerivation, ShardDerivation,
        cuboids::{CellCodec, CellPlan, ShardCells},
    },
};
use tallyhouse_plan::{Expr, QueryPlan, ViewDefinition, ViewKind};
use tallyhouse_primitives::{Digest, Level, codec};
use tallyhouse_runtime::get_thread_cpu_time;
use tallyhouse_schema::{Dictionaries, Layout, Role, TableSchema};
use tallyhouse_storage::{StorageError, Store};
use tallyhouse_views::ViewLayout;

/// A node with a budget of 4 GiB has about this much memory for one grouping.
const MAX_GROUPING_BYTES: usize = 160 << 20;
/// The later automatic views are only grouped together.
const MAX_TIMED_CUBOIDS: usize = 2;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1);
    pool.use_current_thread().build_global()?;
    let mut arguments = std::env::args().skip(1);
    let directory = PathBuf::from(arguments.next().ok_or("expected a directory")?);
    let indexes: Vec<u32> = arguments.map(|x| x.parse()).collect::<Result<_, _>>()?;
    let read_file = |name| fs::read(directory.join(name));
    let verifier_key = codec::decode(&read_file("verifier.key")?)?;
    let key = &ProverKey::load(&directory.join("prover.key"), &verifier_key)?;
    let units = &Store::open(&directory.join("units"))?;
    let (schema, dictionaries, segments): (TableSchema, Dictionaries, Vec<Digest>) =
        codec::decode(&read_file("table")?)?;
    let declared: Vec<ViewDefinition> = codec::decode(&read_file("declared-views")?)?;
    let automatic: Vec<QueryPlan> =
        read_file("automatic-views").map_or(Ok(Vec::new()), |x| codec::decode(&x))?;
    let definitions = (schema.iter_columns())
        .filter(|(_, column)| column.role != Role::Identifier)
        .map(|(index, _)| ViewDefinition::for_index(String::new(), vec![Expr::Value(index)]))
        .chain(declared)
        .chain(automatic.into_iter().map(|plan| ViewDefinition {
            kind: ViewKind::Automatic,
            plan,
            ..ViewDefinition::for_index(String::new(), Vec::new())
        }));
    let mut cuboids = Vec::new();
    for (index, definition) in (0..).zip(definitions) {
        if !indexes.is_empty() && !indexes.contains(&index) {
            continue;
        }
        let columns = (definition.plan.group_keys.iter()).flat_map(Expr::list_columns);
        let names = Vec::from_iter(columns.map(|x| &*schema.columns()[usize::from(x)].name));
        print!("{index} {:?} ({}):", definition.kind, names.join(", "));
        let layout = ViewLayout::new(key.geometry(), &schema, &definition)?;
        let view = PreparedView::new(ViewId(index), layout, &schema);
        let run = RunDerivation {
            key,
            units,
            view: &view,
            dictionaries: &dictionaries,
            merge_id: Digest::default(),
            segments: &segments,
        };
        if definition.kind == ViewKind::Automatic {
            if cuboids.len() < MAX_TIMED_CUBOIDS {
                time_cuboid(&run)?;
            }
            cuboids.extend(view.layout.get_rollup().cloned());
        } else {
            time_segment(&run)?;
            if definition.is_derived_by_run() {
                time_run(&run)?;
            }
        }
        println!();
    }
    let segments = segments.iter().map(|content| units.open_unit(*content));
    let grouping = Grouping {
        units: &segments.collect::<Result<Vec<_>, _>>()?,
        table: &Layout::new(&schema),
        max_cell_rows: key.geometry().row_capacity(Level::Segment),
        max_bytes: MAX_GROUPING_BYTES,
        spill_directory: Some(&directory),
    };
    if !cuboids.is_empty() {
        time_grouping(&grouping, &cuboids)?;
    }
    Ok(())
}

/// Groups the rows for all `rollups` in one call.
fn time_grouping(grouping: &Grouping, rollups: &[Rollup]) -> Result<(), StorageError> {
    let cuboids = Vec::from_iter(rollups.iter().map(|rollup| Cuboid {
        rollup,
        max_cell_count: usize::MAX,
    }));
    print!("{} automatic views, for each:", cuboids.len());
    let group_rows = || grouping.group_rows(&cuboids, |_, cells| cells.map(|x| x[0].len()));
    let divisor = grouping.units.len() * cuboids.len();
    let cell_counts = print_time("group", divisor, group_rows)?;
    println!(
        " cells {}",
        cell_counts.into_iter().sum::<Result<usize, _>>()? / divisor
    );
    Ok(())
}

fn print_time<T>(name: &str, segment_count: usize, work: impl FnOnce() -> T) -> T {
    let (start, result) = (get_thread_cpu_time(), work());
    let time = (get_thread_cpu_time() - start) / segment_count as u32;
    print!(" {name} {}", time.as_millis());
    result
}

fn time_segment(run: &RunDerivation) -> Result<(), StorageError> {
    let derivation = Derivation {
        key: run.key,
        unit: &run.units.open_unit(run.segments[0])?,
        view: run.view,
        dictionaries: run.dictionaries,
        max_vector_bytes: usize::MAX,
    };
    let data = print_time("compute", 1, || derivation.derive_view(None))?;
    let claims = Some(data.list_commitments());
    print_time("check", 1, || derivation.derive_view(claims))?;
    let attestation = run.view.build_attestation(&data.tree);
    print!(" root {:.8}", attestation.root.to_string());
    Ok(())
}

/// Takes all segments as one source.
fn time_cuboid(run: &RunDerivation) -> Result<(), StorageError> {
    let (geometry, view, count) = (run.key.geometry(), run.view, run.segments.len());
    let units = run.segments.iter().map(|x| run.units.open_unit(*x));
    let grouping = Grouping {
        units: &units.collect::<Result<Vec<_>, _>>()?,
        table: &view.table_layout,
        max_cell_rows: geometry.row_capacity(Level::Segment),
        max_bytes: usize::MAX,
        spill_directory: None,
    };
    let cuboid = Cuboid {
        rollup: view.layout.get_rollup().expect("it is no index"),
        max_cell_count: usize::MAX,
    };
    let vectors = print_time("group", count, || grouping.group_single(cuboid))??;
    print!(" cells {}", vectors[0].len() / count);
    let codec = CellCodec::new(geometry, view, run.dictionaries);
    let (outline, file) = print_time("encode", count, || {
        codec.encode_cells(run.merge_id, vectors)
    })?;
    let plan = CellPlan::new(geometry, view, vec![outline.into()]).expect("it has pages");
    let add_cells = |index| {
        let mut cells = ShardCells::new(index);
        for batch in plan.list_batches(geometry, view, index) {
            let read_pages =
                |x: (usize, _)| (x.clone(), &file[plan.outlines[0].locate_pages(&x.1)]);
            cells.add_batch(&codec, &plan, batch.into_iter().map(read_pages).collect())?;
        }
        Ok::<_, StorageError>(cells)
    };
    let add_all = || Result::<Vec<_>, _>::from_iter((0..plan.count_shards() as u32).map(add_cells));
    let (cells, other_cells) = (print_time("add", count, add_all)?, add_all()?);
    let derivation = ShardDerivation {
        key: run.key,
        view,
        dictionaries: run.dictionaries,
        merge_id: run.merge_id,
        plan: &MergePlan::for_cuboid(plan.count_shards(), run.merge_id),
    };
    let shards = cells.into_iter().map(|x| x.commit_cells(&derivation, None));
    let shards: Vec<_> = print_time("compute", count, || shards.collect::<Result<_, _>>())?;
    let checks = (other_cells.into_iter().zip(shards))
        .map(|(cells, shard)| cells.commit_cells(&derivation, Some(shard.commitments)));
    let shards: Vec<_> = print_time("check", count, || checks.collect::<Result<_, _>>())?;
    let byte_count: usize = shards.iter().flat_map(|x| &x.file).map(|x| x.1.len()).sum();
    print!(" KB {}", byte_count / count / 1_000);
    Ok(())
}

fn time_run(run: &RunDerivation) -> Result<(), StorageError> {
    let count = run.segments.len();
    let buckets = &print_time("| run: partition", count, || run.partition_rows())?;
    // The shards of frequent keys are adjacent, and cost more.
    let indexes = (0..count as u32).step_by(4);
    let compute_claims = |index| Ok((index, run.compute_shard(index, buckets)?.commitments));
    let claims: Result<_, StorageError> = print_time("compute", indexes.len(), || {
        indexes.clone().map(compute_claims).collect()
    });
    let mut shards = print_time("check", indexes.len(), || {
        run.check_shards(claims?, buckets)
    })?;
    let shard = shards.remove(0).ok_or(StorageError::WrongCommitments)?;
    let (_, file) = shard.file.unwrap_or_default();
    let digest = Digest::hash_bytes("tallyhouse/time-views/v1", &file).to_string();
    print!(" KB {} digest {digest:.8}", file.len() / 1_000);
    Ok(())
}
