//! The grid that answers the first rounds of a row sumcheck in integer arithmetic.

use std::collections::{HashMap, VecDeque};

use tallyhouse_field::{Scalar, packed::Packed};
use tallyhouse_proof::program::Node;

use crate::kernels::{
    graph::{Combination, Graph, find_position},
    grid::{Grid, Interpolator, extend_to_grid},
    integer::{Form, ProgramBuilder, REGISTER_BITS, Register, sum_forms},
};

/// Compiling a grid of `k` variables repays on `2^(2k + MIN_GROUP_BITS)` vectors or more.
const MIN_GROUP_BITS: usize = 5;

/// Returns the nodes whose product is `node`. Only these have to fit registers.
fn list_factors(graph: &Graph, node: usize) -> Vec<usize> {
    match graph.nodes[node] {
        Node::Mul(x, y) => vec![x.index(), y.index()],
        _ => vec![node],
    }
}

/// Predicts whether `node` can be evaluated on a grid of one variable for `degree`.
pub fn fits_grid(graph: &Graph, node: usize, degree: usize) -> bool {
    list_factors(graph, node).into_iter().all(|factor| {
        let facts = &graph.facts[factor];
        // On the grid, the range of a column is at most `degree + 1` times as wide.
        let growth_bits = facts.degree * (degree + 1).next_power_of_two().ilog2() as usize;
        (facts.bounds).is_some_and(|bounds| {
            bounds.count_bits() as usize + growth_bits <= REGISTER_BITS as usize
        })
    })
}

/// Returns the largest useful grid of `combination`, which is zero from `vector_count` on.
pub fn compute_grid<P: Packed>(
    graph: &Graph,
    combination: &Combination,
    degree: usize,
    point: &[Scalar],
    vector_count: usize,
) -> Option<Grid> {
    // Each variable multiplies the integer work by (degree + 1) / 2, and halves the field work.
    let best_count = match degree {
        1 => 4,
        2 => 3,
        3..=10 => 2,
        _ => 1,
    };
    let spare_bits = (vector_count.checked_ilog2()? as usize).checked_sub(MIN_GROUP_BITS)?;
    let mut counts = (1..=best_count.min(spare_bits / 2)).rev();
    let (builder, forms) =
        counts.find_map(|count| build_grid_forms(graph, combination, degree, count))?;
    let (grid_point, group_point) = point.split_at(builder.slot_bits());
    let group_count = vector_count.div_ceil(1 << builder.slot_bits());
    let values = sum_forms::<P>(&builder, &forms, group_point, group_count);
    let interpolator = Interpolator::from_points(-(degree as i64 / 2), degree);
    Some(Grid::new(values, &interpolator, grid_point))
}

/// Returns the line through `low` at 0 and `high` at 1 on `degree + 1` consecutive integers. They
/// start at `-(degree / 2)`, which keeps the values smallest.
fn extend_line(
    builder: &mut ProgramBuilder,
    low: Register,
    high: Register,
    degree: usize,
) -> Option<Vec<Register>> {
    let mut line = VecDeque::from([low, high]);
    for step in 1..degree {
        let slope = builder.subtract(high, low)?;
        if step % 2 == 1 {
            line.push_front(builder.subtract(line[0], slope)?);
        } else {
            line.push_back(builder.add(line[step], slope)?);
        }
    }
    Some(line.into())
}

/// Returns the form of `combination` at each point of the grid, unless a register may overflow.
fn build_grid_forms<'a>(
    graph: &Graph<'a>,
    combination: &Combination,
    degree: usize,
    variable_count: usize,
) -> Option<(ProgramBuilder<'a>, Vec<Form>)> {
    let mut builder = ProgramBuilder::new(variable_count);
    let factors: Vec<_> = combination
        .terms
        .iter()
        .map(|(_, node)| list_factors(graph, *node))
        .collect();
    let dependencies = graph.list_dependencies(factors.iter().flatten().copied());
    let mut column_grids = HashMap::new();
    for node in &dependencies {
        graph.facts[*node].bounds?;
        if let Some(column) = graph.get_column(*node) {
            let slots = (0..1 << variable_count)
                .map(|slot| builder.load(column, 0, slot))
                .collect();
            let grid = extend_to_grid(slots, &mut |low, high| {
                extend_line(&mut builder, *low, *high, degree)
            })?;
            column_grids.insert(*node, grid.into_iter());
        }
    }
    let mut forms = Vec::new();
    for _ in 0..(degree + 1).pow(variable_count as u32) {
        let load_column = |_: &mut ProgramBuilder, node| column_grids.get_mut(&node)?.next();
        let registers = graph.build_registers(&mut builder, &dependencies, load_column)?;
        let get_register = |node: usize| registers[find_position(&dependencies, node)];
        let mut form = Form::from_constant(combination.constant);
        for ((coefficient, node), factors) in combination.terms.iter().zip(&factors) {
            match factors[..] {
                [x, y] => form.push_product(&mut builder, *coefficient, [x, y].map(get_register)),
                _ => form.push_term(&builder, *coefficient, get_register(*node)),
            }
        }
        forms.push(form);
    }
    Some((builder, forms))
}
