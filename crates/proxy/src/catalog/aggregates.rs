//! The aggregate functions of catalog queries.

use std::collections::HashSet;

use sqlparser::ast::{
    self, DuplicateTreatment, Expr, FunctionArgumentClause, FunctionArgumentList,
};
use tallyhouse_client::sql::{Datum, call_function};

use super::{
    Interpreter, Result,
    array::format_array,
    expression::get_last_name,
    from::{Row, Scope},
    report_unsupported,
    syntax::{iter_expressions, list_arguments},
};

/// Some are not implemented, and are refused only if they get a value.
#[rustfmt::skip]
const AGGREGATES: [&str; 16] = [
    "array_agg", "avg", "bit_and", "bit_or", "bool_and", "bool_or", "count", "every", "json_agg", "json_object_agg", "jsonb_agg",
    "jsonb_object_agg", "max", "min", "string_agg", "sum",
];

pub(super) fn is_aggregate(function: &ast::Function) -> bool {
    function.over.is_none() && AGGREGATES.contains(&get_last_name(&function.name).as_str())
}

pub(super) fn has_aggregate(syntax: &Expr) -> bool {
    iter_expressions(syntax).any(|part| matches!(part, Expr::Function(x) if is_aggregate(x)))
}

impl Interpreter<'_> {
    /// Returns the arguments for each of `rows` that the aggregate reads, in its order.
    fn list_inputs(
        &self,
        function: &ast::Function,
        list: &FunctionArgumentList,
        rows: &[Row],
        scope: &Scope,
    ) -> Result<Vec<Vec<Datum>>> {
        let order = match &list.clauses[..] {
            [] => &[][..],
            [FunctionArgumentClause::OrderBy(keys)] => keys,
            _ => return Err(report_unsupported(function)),
        };
        let mut scopes = Vec::new();
        for row in rows {
            let scope = scope.with_row(scope.columns, row);
            if self.accepts(function.filter.as_deref(), &scope)? {
                scopes.push(scope);
            }
        }
        let evaluate_row = |index: usize| match list_arguments(function)[..] {
            [element] if get_last_name(&function.name) == "array_agg" => {
                Ok(vec![self.evaluate_output(element, &scopes[index])?])
            }
            _ => self.evaluate_arguments(&list.args, &scopes[index]),
        };
        let indexes = self.sort_scopes(order, &scopes)?.into_iter();
        let mut inputs = indexes.map(evaluate_row).collect::<Result<Vec<_>>>()?;
        if list.duplicate_treatment == Some(DuplicateTreatment::Distinct) {
            let mut seen = HashSet::new();
            inputs.retain(|arguments| seen.insert(arguments.clone()));
            if order.is_empty() {
                inputs.sort();
            }
        }
        Ok(inputs)
    }

    pub(super) fn evaluate_aggregate(
        &self,
        function: &ast::Function,
        list: &FunctionArgumentList,
        scope: &Scope,
    ) -> Result<Datum> {
        let name = get_last_name(&function.name);
        let argument_count = 1 + usize::from(name == "string_agg" || name.ends_with("object_agg"));
        let Some(rows) = scope.group.filter(|_| list.args.len() == argument_count) else {
            return Err(report_unsupported(function));
        };
        let mut inputs = self.list_inputs(function, list, rows, scope)?;
        inputs.retain(|arguments| name == "array_agg" || !arguments[0].is_null());
        let mut values = inputs.iter().map(|arguments| arguments[0].clone());
        if name == "count" {
            return Ok(Datum::Integer(inputs.len() as i64));
        }
        let Some(first) = values.next() else {
            return Ok(Datum::Null);
        };
        Ok(match (name.as_str(), &first) {
            ("min", _) | ("bool_and" | "every", Datum::Boolean(_)) => values.fold(first, Ord::min),
            ("max", _) | ("bool_or", Datum::Boolean(_)) => values.fold(first, Ord::max),
            ("sum", _) => values.try_fold(first, |sum, value| call_function("+", &[sum, value]))?,
            ("array_agg", _) => format_array([first].into_iter().chain(values)),
            ("string_agg", Datum::Text(_)) => {
                let parts = inputs[1..].iter().flat_map(|x| [&x[1], &x[0]]);
                let parts = [&first].into_iter().chain(parts).filter(|x| !x.is_null());
                String::from_iter(parts.map(Datum::to_string)).into()
            }
            _ => return Err(report_unsupported(function)),
        })
    }
}
