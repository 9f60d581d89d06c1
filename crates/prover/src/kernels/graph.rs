//! A table's expression graph, with the range of each node on the actual columns.

use std::collections::BTreeSet;

use tallyhouse_field::{Field, Scalar, ScalarExt, packed::Packed};
use tallyhouse_proof::program::Node;

use super::{
    Polynomial,
    integer::{Bounds, ColumnSource, Form, ProgramBuilder, Register},
};
use crate::columns::ColumnData;

/// `constant + sum(coefficient * node)`, for nodes of one [`Graph`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Combination {
    pub constant: Scalar,
    pub terms: Vec<(Scalar, usize)>,
}

impl From<&Polynomial<'_>> for Combination {
    fn from(polynomial: &Polynomial) -> Self {
        let terms = polynomial.terms.iter();
        Self {
            constant: polynomial.constant,
            terms: terms
                .map(|(coefficient, expression)| (*coefficient, expression.index()))
                .collect(),
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct NodeFacts {
    pub degree: usize,
    /// `None` unless the node and all its operands fit integer registers.
    pub bounds: Option<Bounds>,
    /// The value where all columns are zero.
    padding: Scalar,
    /// The row from which all columns that the node reads are zero.
    end: usize,
}

pub struct Graph<'a> {
    pub nodes: &'a [Node],
    pub facts: Vec<NodeFacts>,
    columns: Vec<Option<ColumnSource<'a>>>,
}

impl<'a> Graph<'a> {
    /// Analyzes the nodes that `roots` depend on. No other node may be used.
    pub fn new<P: Packed>(
        nodes: &'a [Node],
        columns: &'a [ColumnData<'a>],
        row_count: usize,
        roots: impl Iterator<Item = usize>,
    ) -> Self {
        let mut graph = Self {
            nodes,
            facts: vec![NodeFacts::default(); nodes.len()],
            columns: vec![None; columns.len()],
        };
        for index in graph.list_dependencies(roots) {
            let combine = |operands: [tallyhouse_proof::Expr; 2]| {
                operands.map(|operand| graph.facts[operand.index()])
            };
            graph.facts[index] = match nodes[index] {
                Node::Column(column) => {
                    let source = ColumnSource::scan::<P>(&columns[column].chunks, row_count);
                    graph.columns[column] = Some(source);
                    NodeFacts {
                        degree: 1,
                        bounds: source.get_bounds(),
                        padding: Scalar::ZERO,
                        end: source.get_end().min(row_count),
                    }
                }
                Node::Constant(value) => NodeFacts {
                    bounds: i128::try_from(value)
                        .ok()
                        .and_then(|value| Bounds::new(value, value)),
                    padding: Scalar::from_i256(value),
                    ..NodeFacts::default()
                },
                Node::Add(x, y) => {
                    join_facts(combine([x, y]), usize::max, Bounds::add, |x, y| x + y)
                }
                Node::Sub(x, y) => {
                    join_facts(combine([x, y]), usize::max, Bounds::subtract, |x, y| x - y)
                }
                Node::Mul(x, y) => join_facts(
                    combine([x, y]),
                    usize::saturating_add,
                    Bounds::multiply,
                    |x, y| x * y,
                ),
            };
        }
        graph
    }

    /// Returns the value of `node` if its degree is 0.
    pub fn get_constant(&self, node: usize) -> Option<Scalar> {
        (self.facts[node].degree == 0).then_some(self.facts[node].padding)
    }

    pub fn get_degree(&self, terms: &[(Scalar, usize)]) -> usize {
        terms
            .iter()
            .map(|(_, node)| self.facts[*node].degree)
            .max()
            .unwrap_or(0)
    }

    /// Returns the value of `combination` where all columns are zero.
    pub fn evaluate_padding(&self, combination: &Combination) -> Scalar {
        (combination.terms.iter()).fold(combination.constant, |sum, (coefficient, node)| {
            sum + coefficient * self.facts[*node].padding
        })
    }

    /// Returns the row from which `combination` has its padding value.
    pub fn get_end(&self, combination: &Combination) -> usize {
        let ends = combination
            .terms
            .iter()
            .map(|(_, node)| self.facts[*node].end);
        ends.max().unwrap_or(0)
    }

    /// Returns `roots` and their operands, transitively, in ascending order.
    pub fn list_dependencies(&self, roots: impl Iterator<Item = usize>) -> Vec<usize> {
        let mut pending: BTreeSet<_> = roots.collect();
        let mut nodes = Vec::new();
        while let Some(node) = pending.pop_last() {
            nodes.push(node);
            if let Node::Add(x, y) | Node::Sub(x, y) | Node::Mul(x, y) = self.nodes[node] {
                pending.extend([x.index(), y.index()]);
            }
        }
        nodes.reverse();
        nodes
    }

    /// Returns the source of `node` if it is a column.
    pub fn get_column(&self, node: usize) -> Option<&ColumnSource<'a>> {
        match self.nodes[node] {
            Node::Column(column) => self.columns[column].as_ref(),
            _ => None,
        }
    }

    /// Returns a register for each of `dependencies`, which [`Self::list_dependencies`] returned,
    /// given the register of each column node. Returns `None` if one may overflow.
    pub fn build_registers(
        &self,
        builder: &mut ProgramBuilder<'a>,
        dependencies: &[usize],
        mut load_column: impl FnMut(&mut ProgramBuilder<'a>, usize) -> Option<Register>,
    ) -> Option<Vec<Register>> {
        let mut registers: Vec<Register> = Vec::with_capacity(dependencies.len());
        for node in dependencies {
            let bounds = self.facts[*node].bounds?;
            let get = |operand: tallyhouse_proof::Expr| {
                registers[find_position(dependencies, operand.index())]
            };
            registers.push(match self.nodes[*node] {
                Node::Column(_) => load_column(builder, *node)?,
                Node::Constant(_) => builder.add_constant(bounds.get_constant()?),
                Node::Add(x, y) => builder.add(get(x), get(y))?,
                Node::Sub(x, y) => builder.subtract(get(x), get(y))?,
                Node::Mul(x, y) => builder.multiply(get(x), get(y))?,
            });
        }
        Some(registers)
    }

    /// Returns the form of each of `combinations` on the vector in `slot`. Each of their nodes must
    /// be a column or have bounds.
    pub fn build_forms(
        &self,
        builder: &mut ProgramBuilder<'a>,
        combinations: &[Combination],
        slot: usize,
    ) -> Vec<Form> {
        let nodes = combinations
            .iter()
            .flat_map(|combination| &combination.terms)
            .map(|(_, node)| *node);
        let dependencies =
            self.list_dependencies(nodes.filter(|node| self.get_column(*node).is_none()));
        let registers = self
            .build_registers(builder, &dependencies, |builder, node| {
                Some(builder.load(self.get_column(node)?, 0, slot))
            })
            .expect("nodes with bounds fit registers");
        let build_form = |combination: &Combination| {
            let mut form = Form::from_constant(combination.constant);
            for (coefficient, node) in &combination.terms {
                match self.get_column(*node) {
                    Some(column) => form.push_column(builder, *coefficient, column, slot),
                    None => form.push_term(
                        builder,
                        *coefficient,
                        registers[find_position(&dependencies, *node)],
                    ),
                }
            }
            form
        };
        combinations.iter().map(build_form).collect()
    }
}

/// Returns the position of `node` in the ascending `dependencies`.
pub fn find_position(dependencies: &[usize], node: usize) -> usize {
    dependencies.partition_point(|other| *other < node)
}

fn join_facts(
    [left, right]: [NodeFacts; 2],
    join_degrees: fn(usize, usize) -> usize,
    join_bounds: fn(Bounds, Bounds) -> Option<Bounds>,
    join_values: fn(Scalar, Scalar) -> Scalar,
) -> NodeFacts {
    NodeFacts {
        degree: join_degrees(left.degree, right.degree),
        bounds: (left.bounds.zip(right.bounds)).and_then(|(left, right)| join_bounds(left, right)),
        padding: join_values(left.padding, right.padding),
        end: left.end.max(right.end),
    }
}
