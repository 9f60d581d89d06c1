//! Parsing of statements.

mod alter_columns;
mod conflict;
mod constraints;
mod create_table;
mod dialect;
mod grant;
mod index;
mod insert;
mod mutation;
mod noise_options;
mod options;
mod ownership;
mod parser;
mod replication;
mod retention;

use sqlparser::ast;
use tallyhouse_ledger_types::{Grantee, Privilege};
use tallyhouse_plan::ViewKind;
use tallyhouse_primitives::Identity;
use tallyhouse_schema::TableSchema;

pub use alter_columns::ColumnChanges;
pub use conflict::{ConflictAction, ConflictUpdate};
pub use constraints::check_column_value;
pub use grant::{GrantStatement, describe_options, describe_row_noise, list_noise_warnings};
pub use index::IndexDefinition;
pub use insert::Insert;
pub use mutation::{MutationStatement, quote_identifier};
pub(crate) use noise_options::convert_threshold;
pub use noise_options::{NoiseOptions, advise_row_noise, format_noise_options};
pub use ownership::{DroppedTableSelector, LifetimeOptions};
pub use parser::{
    MAX_STATEMENT_BYTES, normalize_identifier, parse_query_syntax, parse_statement,
    split_statements, tokenize,
};
pub(crate) use parser::{TextCursor, parse_table_name};
pub use replication::ReplicationOptions;

use crate::TableName;

#[derive(Debug, Clone, PartialEq)]
pub enum Statement {
    Query(Query),
    Explain(Query),
    /// `EXPLAIN ANALYZE`, which also runs the query.
    Analyze(Query),
    CreateTable {
        table: TableName,
        schema: TableSchema,
        is_mutable: bool,
        lifetime: LifetimeOptions,
        replication: ReplicationOptions,
        if_not_exists: bool,
    },
    DropTable {
        table: TableName,
        if_exists: bool,
    },
    UndropTable(DroppedTableSelector),
    PurgeTable(DroppedTableSelector),
    /// `VACUUM table`.
    Vacuum(TableName),
    /// `ALTER TABLE table OWNER TO owner`. `None` is `CURRENT_USER`.
    SetOwner {
        table: TableName,
        owner: Option<Identity>,
    },
    /// `ALTER TABLE table SET (option = value, ...)`.
    AlterTable {
        table: TableName,
        lifetime: LifetimeOptions,
        replication: ReplicationOptions,
    },
    /// `ALTER TABLE table RENAME TO name`.
    RenameTable {
        table: TableName,
        name: String,
    },
    /// `ALTER TABLE table SET (noise = true, ...)`.
    AddRowNoise {
        table: TableName,
        options: NoiseOptions,
    },
    /// `ALTER TABLE table CONSENT TO (retention_days = days)`, by a writer.
    ConsentToRetention {
        table: TableName,
        retention_days: u16,
    },
    AlterColumns {
        table: TableName,
        changes: ColumnChanges,
    },
    Insert(Insert),
    Mutation(MutationStatement),
    Grant(GrantStatement),
    Revoke {
        table: TableName,
        privileges: Vec<Privilege>,
        grantees: Vec<Grantee>,
    },
    /// [`Query::define_view`] returns the view's table and definition.
    CreateView {
        view: TableName,
        query: Query,
        options: ViewOptions,
        if_not_exists: bool,
    },
    /// `CREATE INDEX [IF NOT EXISTS] [name] ON table (key, ...)`.
    CreateIndex {
        index: TableName,
        /// Unset if the name of `index` is generated.
        has_name: bool,
        table: TableName,
        definition: IndexDefinition,
        if_not_exists: bool,
    },
    /// `DROP MATERIALIZED VIEW` or `DROP INDEX`. An index is a kind of view.
    DropView {
        kind: ViewKind,
        view: TableName,
        if_exists: bool,
    },
    ShowTables,
    ShowDroppedTables,
    /// `SHOW OWNER ON table`.
    ShowOwner(TableName),
    Describe(TableName),
    /// `SHOW GRANTS [ON table]`.
    ShowGrants(Option<TableName>),
    /// `SHOW VIEWS ON table`, which lists its indexes too.
    ShowViews(TableName),
    /// `SHOW USAGE ON table`.
    ShowUsage(TableName),
    /// `SHOW REPLICATION ON table`.
    ShowReplication(TableName),
    /// `SHOW RETENTION ON table`.
    ShowRetention(TableName),
    /// `SHOW QUOTAS ON table`.
    ShowQuotas(TableName),
    /// `SHOW LOADS ON table`.
    ShowLoads(TableName),
    /// `SHOW FEEDS ON table`.
    ShowFeeds(TableName),
    /// `AUDIT [MATERIALIZED] VIEW name` or `AUDIT INDEX name`.
    AuditView(TableName),
    /// `AUDIT NOISE ON table`.
    AuditNoise(TableName),
}

/// The `WITH` clause of `CREATE MATERIALIZED VIEW`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ViewOptions {
    pub is_merged: bool,
    /// `inclusive_ranges`: see [`tallyhouse_plan::QueryPlan::add_edge_aggregates`].
    pub has_edge_sums: bool,
}

/// A parsed `SELECT`, `VALUES` or set operation. It can be executed any number of times.
#[derive(Debug, Clone)]
pub struct Query {
    pub(crate) syntax: Box<ast::Query>,
    /// The text that `syntax` was parsed from. Printing `syntax` can change its meaning.
    pub(crate) sql: String,
}

impl PartialEq for Query {
    fn eq(&self, other: &Self) -> bool {
        self.syntax == other.syntax
    }
}
