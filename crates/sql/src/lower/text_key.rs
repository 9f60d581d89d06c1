//! Text keys over several columns. With `SELECT` access, a plan groups by the columns instead.

use std::collections::BTreeSet;

use tallyhouse_plan::Expr;

use super::{
    Lowerer, algebra::select_value, join::find_label_index, key::Key, request::RequestBuilder,
};
use crate::{
    Datum, SqlType,
    logical::{Function, Operator, Scalar},
};

impl Lowerer<'_> {
    /// Lowers a `CASE` or `coalesce` whose results are constants or functions of one dimension.
    pub(super) fn lower_text_choice(&self, scalar: &Scalar) -> Option<Key> {
        let mut branches = Vec::new();
        match scalar.operator {
            Operator::Case => {
                let (pairs, default) = scalar.operands.as_chunks::<2>();
                for [condition, result] in pairs {
                    branches.push((self.lower_predicate(condition, true).ok()?, result));
                }
                branches.push((Expr::TRUE, &default[0]));
            }
            Operator::Coalesce => {
                for result in &scalar.operands {
                    branches.push((self.lower_validity(result).ok()?, result));
                }
            }
            _ => return None,
        }
        let tables = branches
            .iter()
            .map(|(_, result)| self.tabulate_text(result));
        let tables = tables.collect::<Option<Vec<_>>>()?;
        let values = tables.iter().flat_map(|table| &table.values);
        let labels = Vec::from_iter(BTreeSet::from_iter(values.filter(|value| !value.is_null())));
        let mut index = Expr::Constant(0);
        for ((condition, _), table) in branches.into_iter().zip(&tables).rev() {
            index = select_value(
                condition,
                table.to_expression(|value| find_label_index(&labels, value)),
                index,
            );
        }
        self.count_steps(&index).ok()?;
        Some(Key::from_labels(
            index,
            labels.into_iter().cloned().collect(),
        ))
    }
}

impl RequestBuilder<'_> {
    /// Groups by the parts of a concatenation such as `origin || '-' || destination`, if distinct
    /// parts give distinct texts. Returns the concatenation of the keys.
    pub(super) fn add_concatenated_key(&mut self, scalar: &Scalar) -> Option<Scalar> {
        let parts = list_parts(scalar);
        for (index, part) in parts.iter().enumerate() {
            let rest = &parts[index + 1..];
            let separator = String::from_iter(
                rest.iter()
                    .map_while(|x| x.as_literal())
                    .map(Datum::to_string),
            );
            let values = self
                .lowerer
                .tabulate_text(part)?
                .values
                .into_iter()
                .filter(|value| !value.is_null());
            let texts = Vec::from_iter(BTreeSet::from_iter(
                values.map(|value| format!("{value}{separator}")),
            ));
            let is_delimited =
                rest.is_empty() || texts.windows(2).all(|pair| !pair[1].starts_with(&pair[0]));
            if parts.len() < 2 || !is_delimited || !self.is_never_null(part) {
                return None;
            }
        }
        let add_part = |part: &Scalar| match part.as_literal() {
            Some(_) => Some(part.clone()),
            None => self.add_key(part).ok(),
        };
        let keys = parts
            .into_iter()
            .map(add_part)
            .collect::<Option<Vec<_>>>()?;
        Some(Scalar::call(Function::Concatenate, keys, SqlType::Text))
    }
}

fn list_parts(scalar: &Scalar) -> Vec<&Scalar> {
    match scalar.as_call() {
        Some((Function::Concatenate, operands)) => operands.iter().flat_map(list_parts).collect(),
        _ => vec![scalar],
    }
}
