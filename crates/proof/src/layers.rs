//! The public division of the row sumcheck into layers, at the tables' derived columns.

use crate::{
    program::{Column, Expr, Program, Table},
    variables::iterate_binding_order,
};

/// One table's share of one layer.
#[derive(Default)]
pub struct TableLayer {
    /// The degree of its summand, or 0 if it takes part in no round.
    pub degree: usize,
    /// The columns whose evaluations the prover sends after the rounds, each with the expression
    /// over which the next layer proves that evaluation. Empty in the table's last layer.
    pub inputs: Vec<[Expr; 2]>,
}

/// One sumcheck over the rows of all tables.
pub struct Layer {
    pub tables: Vec<TableLayer>,
    /// The coordinate and the degree of each round.
    pub rounds: Vec<(usize, usize)>,
}

impl Layer {
    pub fn count_messages(&self) -> usize {
        let input_counts = self.tables.iter().map(|table| table.inputs.len());
        input_counts.chain(self.rounds.iter().map(|x| x.1)).sum()
    }
}

/// Returns at least one layer. The first sums the constraints and interactions of `program`.
pub fn list_layers(program: &Program) -> Vec<Layer> {
    let tables = &program.tables;
    let mut roots = Vec::from_iter(tables.iter().map(|x| Vec::from_iter(x.iterate_roots())));
    let mut layers = Vec::new();
    while layers.is_empty() || roots.iter().any(|roots| !roots.is_empty()) {
        let parts = Vec::from_iter(tables.iter().zip(&roots).map(|(x, y)| plan_table(x, y)));
        roots = Vec::from_iter(
            parts
                .iter()
                .map(|x| x.inputs.iter().map(|x| x[1]).collect()),
        );
        let row_bits = tables.iter().map(|table| table.row_bits as usize).max();
        let find_round = |coordinate| {
            let shares = tables.iter().zip(&parts);
            let shares = shares.filter(|(table, _)| coordinate < table.row_bits as usize);
            let degree = shares.map(|(_, part)| part.degree).max()?;
            (degree > 0).then_some((coordinate, degree))
        };
        let rounds = iterate_binding_order(row_bits.unwrap_or(0)).filter_map(find_round);
        layers.push(Layer {
            rounds: rounds.collect(),
            tables: parts,
        });
    }
    layers
}

fn plan_table(table: &Table, roots: &[Expr]) -> TableLayer {
    let is_used = table.mark_operands(roots.iter().copied());
    // A look-up has a value only at the table's last point, so earlier layers pass it on.
    let find_input = |(expression, column): (Expr, &Column)| match column {
        _ if is_used.get(expression.index()) == Some(&false) => None,
        Column::Derived(definition) => Some([expression, *definition]),
        Column::Lookup { .. } => Some([expression; 2]),
        _ => None,
    };
    let mut inputs = Vec::from_iter(table.iterate_columns().filter_map(find_input));
    if inputs
        .iter()
        .all(|[column, definition]| column == definition)
    {
        inputs.clear();
    }
    let degrees = roots.iter().map(|root| table.get_degree(*root) as usize);
    // An affine summand needs no rounds, unless its point must match those of the next layer.
    let degree = degrees.max().filter(|x| *x > 1 || !inputs.is_empty());
    TableLayer {
        degree: degree.unwrap_or(0),
        inputs,
    }
}
