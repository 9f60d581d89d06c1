//! Conjunctions, and their placement next to the tables that they read.

use super::{
    ColumnSet, Comparison, Function, JoinKind, Node, Operator, Relation, Scalar, SubqueryKind,
};
use crate::SqlType;

impl Scalar {
    pub fn all(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::connect(Operator::And, operands)
    }

    pub fn any(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::connect(Operator::Or, operands)
    }

    fn connect(operator: Operator, operands: impl IntoIterator<Item = Self>) -> Self {
        let identity = Self::from_boolean(operator == Operator::And);
        let flatten = |operand: Self| {
            if operand.operator == operator {
                operand.operands
            } else {
                vec![operand]
            }
        };
        let mut operands = Vec::from_iter(
            operands
                .into_iter()
                .flat_map(flatten)
                .filter(|operand| *operand != identity),
        );
        match operands.len() {
            0 | 1 => operands.pop().unwrap_or(identity),
            _ => Self::new(operator, operands, SqlType::Boolean),
        }
    }

    /// Splits a predicate at `AND`, and factors out what all branches of an `OR` have in common.
    pub fn into_conjuncts(self) -> Vec<Self> {
        match self.operator {
            Operator::And => self
                .operands
                .into_iter()
                .flat_map(Self::into_conjuncts)
                .collect(),
            Operator::Or => {
                let (mut common, branches) = factor_branches(
                    self.operands
                        .into_iter()
                        .map(Self::into_conjuncts)
                        .collect(),
                );
                common.push(Self::any(branches.into_iter().map(Self::all)));
                common
            }
            _ if self == Self::from_boolean(true) => Vec::new(),
            _ => vec![self],
        }
    }

    /// Splits an equality into an operand that reads none of `columns` and one that reads only them.
    pub fn split_equality(&self, columns: &ColumnSet) -> Option<(&Self, &Self)> {
        let (Function::Compare(Comparison::EQUAL), [left, right]) = self.as_call()? else {
            return None;
        };
        [(left, right), (right, left)]
            .into_iter()
            .find(|(other, own)| {
                let own_columns = own.list_columns();
                !own_columns.is_empty()
                    && own_columns.is_subset(columns)
                    && other.list_columns().is_disjoint(columns)
            })
    }
}

/// Returns the conjuncts that every branch has, and the branches without them.
pub fn factor_branches<T: Clone + PartialEq>(mut branches: Vec<Vec<T>>) -> (Vec<T>, Vec<Vec<T>>) {
    let mut common = branches.first().cloned().unwrap_or_default();
    common.retain(|conjunct| branches.iter().all(|branch| branch.contains(conjunct)));
    for branch in &mut branches {
        branch.retain(|conjunct| !common.contains(conjunct));
    }
    (common, branches)
}

impl Relation {
    /// Applies `predicate`, each conjunct below as many joins as possible.
    pub fn filter(mut self, predicate: Scalar) -> Self {
        for conjunct in predicate.into_conjuncts() {
            self.push_conjunct(conjunct);
        }
        self
    }

    pub fn join(self, kind: JoinKind, mut right: Self, condition: Scalar) -> Self {
        if kind == JoinKind::Inner {
            return Self::new(Node::Join(kind, Vec::new()), [self, right]).filter(condition);
        }
        let (left_columns, mut conjuncts) = (ColumnSet::from_iter(self.list_columns()), Vec::new());
        for conjunct in condition.into_conjuncts() {
            if kind == JoinKind::Left && conjunct.list_columns().is_disjoint(&left_columns) {
                right.push_conjunct(conjunct);
            } else {
                conjuncts.push(conjunct);
            }
        }
        Self::new(Node::Join(kind, conjuncts), [self, right])
    }

    fn push_conjunct(&mut self, conjunct: Scalar) {
        let columns = conjunct.list_columns();
        let is_unread = |input: &Self| {
            !input
                .list_columns()
                .iter()
                .any(|column| columns.contains(column))
        };
        match &mut self.node {
            Node::Join(JoinKind::Inner | JoinKind::Left, _) if is_unread(&self.inputs[1]) => {
                self.inputs[0].push_conjunct(conjunct)
            }
            Node::Join(JoinKind::Inner, _) if is_unread(&self.inputs[0]) => {
                self.inputs[1].push_conjunct(conjunct)
            }
            Node::Join(JoinKind::Inner, conjuncts) => {
                self.inputs
                    .iter_mut()
                    .for_each(|input| input.push_implied_conjunct(&conjunct));
                conjuncts.push(conjunct);
            }
            Node::Filter(_)
                if matches!(self.inputs[0].node, Node::Join(JoinKind::Left, _))
                    && is_unread(&self.inputs[0].inputs[1]) =>
            {
                self.inputs[0].push_conjunct(conjunct);
            }
            Node::Filter(conjuncts) => conjuncts.push(conjunct),
            _ => *self = self.take().apply(Node::Filter(vec![conjunct])),
        }
    }

    /// Filters by what a disjunction over several tables implies for this one. For example,
    /// `(a.x = 1 AND b.y = 2) OR (a.x = 3 AND b.y = 4)` implies `a.x = 1 OR a.x = 3`.
    fn push_implied_conjunct(&mut self, disjunction: &Scalar) {
        if disjunction.operator != Operator::Or {
            return;
        }
        let columns = ColumnSet::from_iter(self.list_columns());
        let restrict_branch = |branch: &Scalar| {
            let mut conjuncts = branch.clone().into_conjuncts();
            conjuncts.retain(|conjunct| conjunct.list_columns().is_subset(&columns));
            (!conjuncts.is_empty()).then(|| Scalar::all(conjuncts))
        };
        if let Some(branches) = disjunction
            .operands
            .iter()
            .map(restrict_branch)
            .collect::<Option<Vec<_>>>()
        {
            *self = self.take().filter(Scalar::any(branches));
        }
    }

    /// Returns `EXISTS (self)`. If the only correlation is one equality, this is an uncorrelated
    /// `IN`, which is evaluated once instead of once for each row.
    pub fn into_exists(mut self, allocator: &mut super::ColumnId) -> Scalar {
        while let Node::Project(_) = self.node {
            self = self.inputs.remove(0);
        }
        let outer_columns = self.list_outer_columns();
        if let Node::Filter(conjuncts) = &self.node {
            let (correlated, others): (Vec<_>, Vec<_>) = conjuncts
                .iter()
                .cloned()
                .partition(|conjunct| !conjunct.list_columns().is_disjoint(&outer_columns));
            if let [equality] = correlated.as_slice()
                && let Some((inner, outer)) = equality.split_equality(&outer_columns)
            {
                let keys = self.inputs.remove(0).filter(Scalar::all(others));
                let keys = keys.apply(Node::Project(vec![(allocator.allocate(), inner.clone())]));
                return outer
                    .clone()
                    .test(Operator::Subquery(SubqueryKind::In, keys.into()))
                    .test(Operator::IsTrue);
            }
        }
        let rows = self.apply(Node::Project(Vec::new()));
        Scalar::new(
            Operator::Subquery(SubqueryKind::Exists, rows.into()),
            [],
            SqlType::Boolean,
        )
    }
}
