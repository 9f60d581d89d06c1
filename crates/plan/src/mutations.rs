//! The plans that are specific to mutable tables.

use tallyhouse_primitives::{I256, Identity};
use tallyhouse_schema::{ColumnIndex, Dictionaries, TableSchema, Value};

use crate::{Aggregate, AggregateFunction, Expr, Fraction, QueryPlan, StepFunction};

impl Expr {
    /// Returns the predicate of the rows of `writer`, or `None` if the writer column has never named it.
    pub fn match_writer(
        schema: &TableSchema,
        dictionaries: &Dictionaries,
        writer: Identity,
    ) -> Option<Self> {
        let (column, _) = schema.find_writer_column()?;
        let code = dictionaries
            .get(&column)?
            .get_code(&Value::Text(writer.to_string()))?;
        Some(Self::Value(column).apply_step(StepFunction::from_points(0, [(I256::from(code), 1)])))
    }
}

impl QueryPlan {
    /// Returns the plan by which a writer counts those of its rows that pass `filter`. `writer_filter` is
    /// a result of [`Expr::match_writer`].
    pub fn for_writer_count(writer_filter: Expr, filter: Expr) -> Self {
        Self {
            // `Expr::all` could merge `writer_filter` with another conjunct.
            filter: Expr::And(vec![writer_filter.clone().into(), filter.into()]),
            aggregates: vec![Aggregate {
                filter: writer_filter,
                ..Aggregate::COUNT_ROWS
            }],
            ..Self::for_row_count(Expr::TRUE)
        }
    }

    pub fn for_row_count(filter: Expr) -> Self {
        Self {
            filter,
            group_keys: Vec::new(),
            aggregates: vec![Aggregate::COUNT_ROWS],
            outer: None,
            suppression: None,
        }
    }

    /// Returns the `writer_filter` of a plan that has the form of [`Self::for_writer_count`].
    pub fn find_writer_filter(&self, writer_column: ColumnIndex) -> Option<&Expr> {
        let [writer_filter @ Expr::Step(input, _), filter] = *self.filter.list_operands() else {
            return None;
        };
        let is_match = **input == Expr::Value(writer_column)
            && *self == Self::for_writer_count(writer_filter.clone(), filter.clone());
        is_match.then_some(writer_filter)
    }

    /// Returns an equivalent plan with percentiles in place of MIN and MAX. Their histograms can be
    /// subtracted, and extremes cannot.
    pub fn replace_extremes(&self) -> Self {
        let mut plan = self.clone();
        for Aggregate { function, .. } in &mut plan.aggregates {
            if let AggregateFunction::Min | AggregateFunction::Max = function {
                *function = AggregateFunction::PercentileDiscrete(Fraction {
                    numerator: (*function == AggregateFunction::Max).into(),
                    denominator: 1,
                });
            }
        }
        plan
    }
}
