//! Provable query plans and the grant policy.

mod allowance;
mod bounds;
mod code_limits;
mod expression;
mod facts;
mod policy;
mod query;
pub mod reference;
mod result;
mod sample;
mod step;

pub use allowance::{DimensionAllowance, DimensionUse, SMALL_TABLE_ROW_LIMIT, allows_breakdown};
pub use bounds::{Interval, TableBounds};
pub use code_limits::CodeLimits;
pub use expression::{Expr, MAX_EXPRESSION_DEPTH, Operand};
pub use facts::{ColumnDays, FilterOutcome, RowFacts, RowSet};
pub use policy::{AggregatePolicy, PolicyExtensions, PolicyViolation, format_column_sets};
pub use query::{
    Aggregate, AggregateFunction, ContributorMinimum, Fraction, PlanError, QueryPlan, Suppression,
    ViewDefinition, ViewKind,
};
pub use result::{Cell, QueryResult, ResultRow};
pub use sample::{MAX_SAMPLE_ROWS, round_sample_size};
pub use step::StepFunction;
