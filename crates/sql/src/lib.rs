//! SQL with PostgreSQL's semantics over provable plans.
//!
//! A query is parsed (`statement`), bound to a tree of relational operators (`bind`), and split
//! (`lower`) into plans that a [`Catalog`] executes and a remainder that runs over their verified
//! results (`local`). This crate performs no I/O.

mod array_parameters;
mod bind;
mod cancellation;
mod catalog;
mod client_error;
mod error;
mod explain;
mod local;
mod logical;
mod lower;
mod output;
mod query;
mod statement;
mod value;

pub use array_parameters::ArrayParameters;
pub use bind::{
    TypeName, bind_type, call_function, call_uses_zone, cast_uses_zone, derive_column_name,
};
pub use cancellation::{CancellationGuard, check_cancellation};
pub use catalog::{
    Access, Bindings, Catalog, NamedRelation, NamedView, PlanOutput, TableInfo, TableName,
    UnreadDictionary, WindowScope,
};
pub use error::{SqlError, SqlState};
pub use local::PartialOperation;
pub use lower::MAX_FULL_READ_ROWS;
pub use output::{Description, Explanation, OutputColumn, ParameterUses, QueryOutput};
pub use query::AssumedResult;
pub use statement::{
    ColumnChanges, ConflictAction, ConflictUpdate, DroppedTableSelector, GrantStatement,
    IndexDefinition, Insert, LifetimeOptions, MAX_STATEMENT_BYTES, MutationStatement, NoiseOptions,
    Query, ReplicationOptions, Statement, ViewOptions, advise_row_noise, check_column_value,
    describe_options, describe_row_noise, format_noise_options, list_noise_warnings,
    normalize_identifier, parse_query_syntax, parse_statement, quote_identifier, split_statements,
    tokenize,
};
pub use value::{Datum, SqlType, TimeInterval, format_array, parse_array};
