//! The columns that equalities bind to a constant, as `a.x = b.x AND b.x = 1` does with `a.x`.

use std::collections::BTreeMap;

use super::{ColumnId, Comparison, Function, JoinKind, Node, Relation, Scalar};
use crate::SqlType;

/// For each column, an expression without columns that equals it in every row.
type Constants = BTreeMap<ColumnId, Scalar>;

/// Returns the conjuncts of a filter, an inner join or a left join, other than constant ones.
pub(super) fn list_conjuncts(node: &Node) -> Vec<Scalar> {
    let (Node::Filter(conjuncts) | Node::Join(JoinKind::Inner | JoinKind::Left, conjuncts)) = node
    else {
        return Vec::new();
    };
    let mut conjuncts = Scalar::all(conjuncts.clone()).into_conjuncts();
    conjuncts
        .retain(|conjunct| matches!(node, Node::Filter(_)) || !conjunct.list_columns().is_empty());
    conjuncts
}

/// Returns the constants of the output of `relation`, and the equalities with a constant that its
/// own condition implies.
pub(super) fn infer_constants(relation: &Relation) -> (Constants, Vec<Scalar>) {
    let infer_input = |index: usize| infer_constants(&relation.inputs[index]).0;
    let mut constants = match &relation.node {
        Node::Filter(_) | Node::Sort(_) | Node::Join(JoinKind::Left, _) => infer_input(0),
        Node::Join(JoinKind::Inner, _) => [0, 1].into_iter().flat_map(infer_input).collect(),
        Node::Project(outputs) => {
            let input = infer_input(0);
            let evaluate = |(column, value): &(ColumnId, Scalar)| {
                Some((*column, substitute_constants(value, &input)?))
            };
            outputs.iter().filter_map(evaluate).collect()
        }
        _ => Constants::new(),
    };
    // The condition of a left join does not hold for its unmatched rows.
    let preserved =
        matches!(relation.node, Node::Join(JoinKind::Left, _)).then(|| constants.clone());
    let (mut pending, mut implied) = (list_conjuncts(&relation.node), Vec::new());
    loop {
        let pending_count = pending.len();
        pending.retain(|conjunct| {
            let Some((Function::Compare(Comparison::EQUAL), [left, right])) = conjunct.as_call()
            else {
                return false;
            };
            let match_side = |(side, other): (&Scalar, &Scalar)| {
                Some((side.clone(), substitute_constants(other, &constants)?))
            };
            let mut sides = [(left, right), (right, left)]
                .into_iter()
                .filter(|(side, _)| !side.list_columns().is_empty());
            let Some((side, constant)) = sides.find_map(match_side) else {
                return true;
            };
            if let Some(column) = side.as_column() {
                constants.entry(column).or_insert(constant.clone());
            }
            implied.push(side.compare(Comparison::EQUAL, constant));
            false
        });
        if pending.len() == pending_count {
            break;
        }
    }
    let written = list_conjuncts(&relation.node);
    implied.retain(|equality| !written.contains(equality));
    (preserved.unwrap_or(constants), implied)
}

/// Returns a constant that equals `scalar`. Most functions can tell equal values apart, such as `1.0`
/// and `1.00`, so only casts between numbers are looked through.
fn substitute_constants(scalar: &Scalar, constants: &Constants) -> Option<Scalar> {
    match scalar.as_call() {
        _ if scalar.list_columns().is_empty() => Some(scalar.clone()),
        Some((Function::Cast, [operand])) if is_number_cast(operand.sql_type, scalar.sql_type) => {
            Some(substitute_constants(operand, constants)?.cast(scalar.sql_type))
        }
        _ => constants.get(&scalar.as_column()?).cloned(),
    }
}

fn is_number_cast(source: SqlType, target: SqlType) -> bool {
    source.is_number() && target.is_number() && source < target
}
