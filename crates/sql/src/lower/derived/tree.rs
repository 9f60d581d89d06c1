//! Filters, projections and joins as one list of inputs.

use std::collections::BTreeMap;

use super::ties::has_shared_ties;
use crate::{
    error::Result,
    local::Evaluator,
    logical::{
        ColumnId, JoinKind, Node, Relation, Scalar, Scan,
        fold::fold_scalar,
        prune::{prune_above_selections, prune_columns},
    },
    lower::source::Side,
};

#[derive(Default)]
pub struct JoinTree {
    /// The condition of a left join reads only its own and earlier sides.
    pub sides: Vec<Side>,
    pub conjuncts: Vec<Scalar>,
    /// The outputs of the projections, as expressions over the sides.
    pub definitions: BTreeMap<ColumnId, Scalar>,
}

/// A stored table with the filters and projections above it.
pub struct FilteredScan {
    pub scan: Scan,
    pub conjuncts: Vec<Scalar>,
    pub definitions: BTreeMap<ColumnId, Scalar>,
}

/// An aggregation whose expressions read the sides of its input.
pub struct FlatAggregation {
    pub tree: JoinTree,
    pub node: Node,
}

pub fn inline_definitions(
    scalar: &mut Scalar,
    definitions: &BTreeMap<ColumnId, Scalar>,
    evaluator: &Evaluator,
) -> Result<()> {
    scalar.substitute(definitions)?;
    fold_scalar(scalar, evaluator)
}

/// Returns the scan of a stored table whose format has joins, if `relation` is one.
pub fn match_stored_scan(relation: &Relation) -> Option<&Scan> {
    match &relation.node {
        Node::Scan(scan) if scan.derivation.is_none() && scan.table.get_rules().has_joins => {
            Some(scan)
        }
        _ => None,
    }
}

impl JoinTree {
    pub fn new(relation: Relation, evaluator: &Evaluator) -> Result<Self> {
        let mut tree = Self::default();
        tree.add_relation(relation, evaluator).map(|()| tree)
    }

    fn add_relation(&mut self, relation: Relation, evaluator: &Evaluator) -> Result<()> {
        if !matches!(
            relation.node,
            Node::Filter(_) | Node::Project(_) | Node::Join(JoinKind::Inner | JoinKind::Left, _)
        ) {
            self.sides.push(Side {
                relation,
                left_condition: None,
            });
            return Ok(());
        }
        let Relation {
            mut node,
            mut inputs,
        } = relation;
        let nullable_side = inputs.pop_if(|_| matches!(node, Node::Join(JoinKind::Left, _)));
        (inputs.into_iter()).try_for_each(|input| self.add_relation(input, evaluator))?;
        (node.list_scalars_mut().into_iter())
            .try_for_each(|scalar| inline_definitions(scalar, &self.definitions, evaluator))?;
        match (node, nullable_side) {
            (Node::Project(outputs), _) => self.definitions.extend(outputs),
            (Node::Join(_, condition), Some(relation)) => self.sides.push(Side {
                relation,
                left_condition: Some(condition),
            }),
            (node, _) => {
                let predicates = node.list_scalars().into_iter().cloned();
                self.conjuncts
                    .extend(predicates.flat_map(Scalar::into_conjuncts));
            }
        }
        Ok(())
    }
}

impl FilteredScan {
    pub fn match_relation(relation: &Relation, evaluator: &Evaluator) -> Result<Option<Self>> {
        let tree = JoinTree::new(relation.clone(), evaluator)?;
        let [side] = &tree.sides[..] else {
            return Ok(None);
        };
        Ok(match_stored_scan(&side.relation).map(|scan| Self {
            scan: scan.clone(),
            conjuncts: tree.conjuncts,
            definitions: tree.definitions,
        }))
    }
}

impl FlatAggregation {
    pub fn new(aggregation: &Relation, evaluator: &Evaluator) -> Result<Self> {
        let tree = JoinTree::new(aggregation.inputs[0].clone(), evaluator)?;
        let mut node = aggregation.node.clone();
        (node.list_scalars_mut().into_iter())
            .try_for_each(|scalar| inline_definitions(scalar, &tree.definitions, evaluator))?;
        Ok(Self { tree, node })
    }

    /// Returns every expression that reads the sides, and whether it is a condition of a filter or join.
    pub fn list_scalars(&mut self) -> Vec<(&mut Scalar, bool)> {
        let conditions = (self.tree.sides.iter_mut())
            .flat_map(|side| side.left_condition.iter_mut().flatten())
            .chain(&mut self.tree.conjuncts);
        let values = self.node.list_scalars_mut().into_iter();
        Vec::from_iter(
            conditions
                .map(|x| (x, true))
                .chain(values.map(|x| (x, false))),
        )
    }

    pub fn remove_sides(&mut self, first_index: usize, second_index: Option<usize>) {
        let mut indexes = 0..;
        (self.tree.sides).retain(|_| ![Some(first_index), second_index].contains(&indexes.next()));
    }

    /// Returns the aggregation of `scan`, joined to the remaining sides.
    pub fn into_relation(self, scan: Scan) -> Relation {
        let join_side = |relation: Relation, side: Side| {
            let kind = side
                .left_condition
                .as_ref()
                .map_or(JoinKind::Inner, |_| JoinKind::Left);
            relation.join(
                kind,
                side.relation,
                Scalar::all(side.left_condition.unwrap_or_default()),
            )
        };
        let prune = match has_shared_ties(&scan.table) {
            true => prune_above_selections,
            false => prune_columns,
        };
        let joined =
            (self.tree.sides.into_iter()).fold(Relation::new(Node::Scan(scan), []), join_side);
        let mut relation = joined
            .filter(Scalar::all(self.tree.conjuncts))
            .apply(self.node);
        prune(&mut relation);
        relation
    }
}
