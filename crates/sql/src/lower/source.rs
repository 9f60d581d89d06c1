//! A scanned table with the filters, projections and joins above it.

use std::collections::BTreeMap;

use tallyhouse_plan::Expr;

use super::Lowerer;
use crate::{
    Access, SqlError, SqlState, SqlType,
    error::Result,
    local::{Context, Evaluator},
    logical::{ColumnId, ColumnSet, JoinKind, Node, Relation, Scalar, Scan, fold::fold_scalar},
};

/// A table that is joined to the scanned one. It has no scans itself.
#[derive(Clone)]
pub struct Side {
    pub relation: Relation,
    /// The condition of a left join. That of an inner join is among the source's conjuncts.
    pub left_condition: Option<Vec<Scalar>>,
}

#[derive(Clone)]
pub struct Source {
    pub scan: Scan,
    pub sides: Vec<Side>,
    pub conjuncts: Vec<Scalar>,
    /// The outputs of the projections, as expressions over the columns of the scan and the sides.
    definitions: BTreeMap<ColumnId, Scalar>,
}

/// Orders tables by how important it is not to read their rows.
type Rank = (bool, u64);

/// Returns the highest rank among the scans in `relation`, subqueries excepted.
fn find_rank(relation: &Relation) -> Option<Rank> {
    match &relation.node {
        Node::Scan(scan) => Some((scan.table.access != Access::Select, scan.table.row_count)),
        _ => relation.inputs.iter().filter_map(find_rank).max(),
    }
}

/// Returns the index of the input that has the highest-ranked scan, preferring the first.
pub fn find_main_input(relation: &Relation) -> Option<usize> {
    let ranks = relation
        .inputs
        .iter()
        .enumerate()
        .rev()
        .filter_map(|(index, input)| Some((index, find_rank(input)?)));
    ranks.max_by_key(|(_, rank)| *rank).map(|(index, _)| index)
}

/// Returns whether each row of `relation` derives from one row of its highest-ranked scan.
pub fn is_source(relation: &Relation) -> bool {
    match (&relation.node, find_main_input(relation)) {
        (Node::Scan(_), _) => true,
        (Node::Filter(_) | Node::Project(_) | Node::Join(JoinKind::Inner, _), Some(index))
        | (Node::Join(JoinKind::Left, _), Some(index @ 0)) => is_source(&relation.inputs[index]),
        _ => false,
    }
}

impl Source {
    /// Flattens a relation for which [`is_source`] holds.
    pub fn flatten(mut relation: Relation, evaluator: &Evaluator) -> Result<Self> {
        if let Node::Scan(scan) = relation.node {
            return Ok(Self {
                scan,
                sides: Vec::new(),
                conjuncts: Vec::new(),
                definitions: BTreeMap::new(),
            });
        }
        let mut source = Self::flatten(
            relation
                .inputs
                .remove(find_main_input(&relation).unwrap_or(0)),
            evaluator,
        )?;
        source.inline_projections(&mut relation.node, evaluator)?;
        match relation.node {
            Node::Project(outputs) => source.definitions.extend(outputs),
            Node::Join(JoinKind::Left, condition) => source.sides.push(Side {
                relation: relation.inputs.remove(0),
                left_condition: Some(condition),
            }),
            _ => source.add_inner_sides(relation),
        }
        Ok(source)
    }

    /// Adds the conjuncts and the inputs of a filter or an inner join.
    fn add_inner_sides(&mut self, relation: Relation) {
        if let Node::Filter(conjuncts) | Node::Join(_, conjuncts) = relation.node {
            self.conjuncts
                .extend(conjuncts.into_iter().flat_map(Scalar::into_conjuncts));
        }
        for input in relation.inputs {
            if matches!(input.node, Node::Join(JoinKind::Inner, _)) {
                self.add_inner_sides(input);
            } else {
                self.sides.push(Side {
                    relation: input,
                    left_condition: None,
                });
            }
        }
    }

    /// Rewrites the expressions of a node above the source over the scan and the sides.
    pub fn inline_projections(&self, node: &mut Node, evaluator: &Evaluator) -> Result<()> {
        if self.definitions.is_empty() {
            return Ok(());
        }
        node.list_scalars_mut().into_iter().try_for_each(|scalar| {
            scalar.substitute(&self.definitions)?;
            fold_scalar(scalar, evaluator)
        })
    }

    /// Removes the side that is joined locally to `joined` next. An inner side that a conjunct connects
    /// to it goes ahead of earlier ones, which would make a cross product.
    pub(super) fn take_next_side(&mut self, joined: &Relation) -> Side {
        let known = ColumnSet::from_iter(joined.list_columns());
        let is_connected = |side: &Side| {
            let columns = ColumnSet::from_iter(side.relation.list_columns());
            let mut keys = self
                .conjuncts
                .iter()
                .filter_map(|x| x.split_equality(&columns));
            keys.any(|(key, _)| key.as_literal().is_none() && key.list_columns().is_subset(&known))
        };
        // The order of the rows of a saved answer must not change.
        let may_reorder = self.scan.table.get_rules().has_joins;
        let mut sides = self
            .sides
            .iter()
            .take_while(|x| may_reorder && x.left_condition.is_none());
        let index = sides.position(is_connected).unwrap_or(0);
        self.sides.remove(index)
    }

    /// Turns as many sides as possible into look-up tables. Returns why the last one failed, if
    /// any side remains.
    pub(super) fn attach_sides(
        &mut self,
        lowerer: &mut Lowerer,
        allocator: &mut ColumnId,
    ) -> Option<SqlError> {
        let (mut index, mut failure) = (0, None);
        while index < self.sides.len() {
            match self.attach_side(index, lowerer, allocator.allocate()) {
                // A side that failed may be joined to this one, so it is tried again.
                Ok(()) => (index, failure) = (0, None),
                Err(error) => (index, failure) = (index + 1, Some(error)),
            }
        }
        failure
    }

    fn attach_side(&mut self, index: usize, lowerer: &mut Lowerer, marker: ColumnId) -> Result<()> {
        let side = &self.sides[index];
        let columns = ColumnSet::from_iter(side.relation.list_columns());
        let is_available =
            |column: &ColumnId| columns.contains(column) || lowerer.has_column(*column);
        let is_join_condition = |conjunct: &Scalar| {
            let read = conjunct.list_columns();
            read.iter().all(is_available)
                && (side.left_condition.is_some()
                    || !read.is_disjoint(&columns) && !read.is_subset(&columns))
        };
        let candidates = side.left_condition.as_ref().unwrap_or(&self.conjuncts);
        let (condition, mut others): (Vec<_>, Vec<_>) =
            candidates.iter().cloned().partition(is_join_condition);
        let refuse = |reason: &str| {
            Err(SqlState::Unsupported.with_message(format!("{reason} cannot be proved")))
        };
        if !side.relation.list_outer_columns().is_empty()
            || side.left_condition.is_some() && !others.is_empty()
        {
            return refuse("a join that depends on an outer query or on an unprovable join");
        }
        let rows = lowerer.evaluator.run(&side.relation, &Context::default())?;
        let unused =
            lowerer.attach_table(&rows, &condition, marker, side.left_condition.is_some())?;
        if side.left_condition.is_none() {
            others.extend(
                unused
                    .into_iter()
                    .chain([Scalar::from_column(marker, SqlType::Boolean)]),
            );
            self.conjuncts = others;
        } else if !unused.is_empty() {
            lowerer.joined_domains.pop();
            return refuse("a left join on more than one column of the large table");
        }
        self.sides.remove(index);
        Ok(())
    }

    /// Removes the provable conjuncts, and returns their conjunction, and why the last of the
    /// remaining ones is not provable.
    pub(super) fn take_filter(&mut self, lowerer: &Lowerer) -> (Expr, Option<SqlError>) {
        let (mut predicates, mut failure) = (Vec::new(), None);
        self.conjuncts
            .retain(|conjunct| match lowerer.lower_predicate(conjunct, true) {
                Ok(predicate) => {
                    predicates.push(predicate);
                    false
                }
                Err(error) => {
                    failure = Some(error);
                    true
                }
            });
        (Expr::all(predicates), failure)
    }
}
