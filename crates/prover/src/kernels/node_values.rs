//! Evaluates nodes of a table on every row, in integer arithmetic.

use tallyhouse_field::packed::{LANE_COUNT, Packed};
use tallyhouse_primitives::IntVector;
use tallyhouse_proof::program::{Expr, Table};

use super::{
    graph::Graph,
    integer::{BLOCK_LENGTH, ProgramBuilder},
    parallel::map_batches,
};
use crate::columns::ColumnData;

const BLOCK_ROWS: usize = BLOCK_LENGTH * LANE_COUNT;

pub fn evaluate_integers<P: Packed>(
    table: &Table,
    columns: &[ColumnData],
    expression: Expr,
    row_count: usize,
) -> Option<IntVector> {
    let roots = || std::iter::once(expression.index());
    let graph = Graph::new::<P>(table.nodes(), columns, table.row_count(), roots());
    let mut builder = ProgramBuilder::new(0);
    let registers = graph.build_registers(
        &mut builder,
        &graph.list_dependencies(roots()),
        |builder, node| Some(builder.load(graph.get_column(node)?, 0, 0)),
    )?;
    let (program, blocks) = builder.compile(&[*registers.last()?]);
    // Intervals are far wider than the values, and a type that is too narrow usually fails at once.
    macro_rules! try_storage {
        ($variant:ident, $type:ty) => {{
            let mut values = vec![0; row_count.next_multiple_of(BLOCK_ROWS)];
            let outputs = values.as_chunks_mut::<BLOCK_ROWS>().0;
            let verdicts = map_batches(outputs, BLOCK_ROWS, |first, outputs| {
                let mut registers = program.create_blocks();
                P::vectorize(
                    #[inline(always)]
                    || {
                        for (index, output) in (first..).zip(outputs) {
                            program.run::<P>(index * BLOCK_LENGTH, BLOCK_LENGTH, &mut registers);
                            let mut error = 0;
                            for (target, value) in
                                output.iter_mut().zip(registers[blocks[0]].as_values())
                            {
                                *target = *value as $type;
                                error |= i64::from(*target) ^ *value;
                            }
                            (error == 0).then_some(())?;
                        }
                        Some(())
                    },
                )
            });
            values.truncate(row_count);
            (verdicts.iter().all(Option::is_some)).then_some(IntVector::$variant(values))
        }};
    }
    try_storage!(U8, u8)
        .or_else(|| try_storage!(U16, u16))
        .or_else(|| try_storage!(I32, i32))
}
