//! One row of a stored table for each key: `DISTINCT ON`, or a `row_number()` that must be 1.

use std::sync::Arc;

use tallyhouse_plan::Expr;
use tallyhouse_schema::Role;

use super::{
    Derivation, DerivedInput,
    ties::{SharedTies, has_shared_ties},
    tree::{FilteredScan, FlatAggregation, inline_definitions},
};
use crate::{
    Datum, SqlType,
    error::Result,
    local::Evaluator,
    logical::{
        ColumnId, ColumnSet, Comparison, Function, Node, Relation, Scalar, Scan, SortKey,
        WindowFunction,
    },
    lower::{Lowerer, decode::Coding, key::EqualValues, request::find_or_push},
};

/// The first row, by `order`, of those that share `partition`.
pub struct RowSelection {
    pub input: FilteredScan,
    partition: Vec<Scalar>,
    order: Vec<SortKey>,
}

/// Returns whether `conjunct` holds for no value of `row_number` but 1.
fn selects_first_row(conjunct: &Scalar, row_number: ColumnId) -> bool {
    let (comparison, bound) = match conjunct.as_call() {
        Some((Function::Compare(x), [left, right])) if left.as_column() == Some(row_number) => {
            (x, right)
        }
        Some((Function::Compare(x), [left, right])) if right.as_column() == Some(row_number) => {
            (x.swap_operands(), left)
        }
        _ => return false,
    };
    matches!(
        (comparison, bound.as_literal()),
        (
            Comparison::EQUAL | Comparison::AT_MOST,
            Some(Datum::Integer(1))
        ) | (Comparison::LESS, Some(Datum::Integer(2)))
    )
}

impl RowSelection {
    /// Matches a side of a join tree that has `conjuncts`.
    pub fn match_relation(
        relation: &Relation,
        conjuncts: &[Scalar],
        evaluator: &Evaluator,
    ) -> Result<Option<Self>> {
        let (input, partition, order, row_number) = match (&relation.node, &relation.inputs[..]) {
            (Node::DistinctOn(keys), [input]) => match &input.node {
                Node::Sort(order) => (&input.inputs[0], keys, order.clone(), None),
                _ => (input, keys, Vec::new(), None),
            },
            (Node::Window(calls), [input])
                if let [(column, call)] = &calls[..]
                    && call.function == WindowFunction::RowNumber
                    && conjuncts.iter().any(|x| selects_first_row(x, *column)) =>
            {
                (
                    input,
                    &call.window.partition,
                    call.window.order.clone(),
                    Some(*column),
                )
            }
            _ => return Ok(None),
        };
        let input = FilteredScan::match_relation(input, evaluator)?;
        let Some(mut input) = input.filter(|_| !partition.is_empty()) else {
            return Ok(None);
        };
        let one = Scalar::from_datum(Datum::Integer(1), SqlType::BigInt);
        input
            .definitions
            .extend(row_number.map(|column| (column, one)));
        Ok(Some(Self {
            input,
            partition: partition.clone(),
            order,
        }))
    }

    /// Returns the scan of the selected rows, and rewrites `aggregation` over its columns.
    pub fn into_scan(
        mut self,
        aggregation: &mut FlatAggregation,
        ties: &mut SharedTies,
        evaluator: &Evaluator,
    ) -> Result<Scan> {
        let FilteredScan {
            scan,
            conjuncts,
            definitions,
        } = self.input;
        let mut used_columns = ColumnSet::new();
        for (scalar, _) in aggregation.list_scalars() {
            inline_definitions(scalar, &definitions, evaluator)?;
            scalar.collect_columns(&mut used_columns);
        }
        (self
            .partition
            .iter_mut()
            .chain(self.order.iter_mut().map(|x| &mut x.value)))
        .try_for_each(|scalar| inline_definitions(scalar, &definitions, evaluator))?;

        let lowerer = Lowerer::new(&scan.table, &scan.columns, evaluator, true);
        let mut keys = Vec::new();
        let add_key = |keys: &mut Vec<Expr>, key: Expr| {
            if keys.is_empty() || !key.list_columns().is_empty() {
                find_or_push(keys, key);
            }
        };
        for scalar in &self.partition {
            let key = lowerer.lower_key(scalar, EqualValues::Merge)?;
            add_key(&mut keys, key.value);
            if matches!(key.coding, Coding::Number { .. }) {
                add_key(&mut keys, key.validity);
            }
        }
        let key_count = keys.len() as u16;
        for sort_key in self
            .order
            .iter()
            .filter(|x| !self.partition.contains(&x.value))
        {
            let key = lowerer.lower_ordered_key(&sort_key.value, EqualValues::Merge)?;
            for (key, is_negated) in [
                (key.validity, sort_key.has_nulls_first),
                (key.value, !sort_key.is_descending),
            ] {
                add_key(
                    &mut keys,
                    if is_negated {
                        Expr::Constant(0) - key
                    } else {
                        key
                    },
                );
            }
        }
        let filter = lowerer.lower_filter(&Scalar::all(conjuncts))?;

        // The columns that are read also break ties. Dimensions come last, so that fewer copies need them.
        let order_end = keys.len();
        let mut columns =
            Vec::from_iter((used_columns.into_iter()).filter_map(|id| lowerer.find_column(id)));
        if has_shared_ties(&scan.table) {
            columns.sort_by_key(|(_, column)| column.role == Role::Dimension);
        }
        for (index, _) in columns {
            add_key(&mut keys, Expr::Value(index));
            add_key(&mut keys, lowerer.get_validity(index));
        }
        let read_keys = keys.split_off(order_end);
        let tie_keys = ties.extend_keys(&scan, &read_keys);
        let has_inherited_dimension = (tie_keys.iter())
            .filter(|key| !read_keys.contains(key))
            .flat_map(Expr::list_columns)
            .any(|index| scan.table.schema.columns()[usize::from(index)].role == Role::Dimension);
        tie_keys.into_iter().for_each(|key| add_key(&mut keys, key));
        let derivation = Derivation::LastRows {
            input: DerivedInput::new(&scan, filter, keys),
            key_count,
            has_inherited_dimension,
        };
        Ok(Scan {
            derivation: Some(Arc::new(derivation)),
            ..scan
        })
    }
}
