//! What the caller provides: verified table metadata and verified plan results.

use std::{
    collections::BTreeMap,
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use serde::{Deserialize, Serialize};

use tallyhouse_plan::{
    AggregatePolicy, GrantNoise, QueryPlan, QueryResult, TableBounds, ViewDefinition,
};
use tallyhouse_primitives::Identity;
use tallyhouse_schema::{ColumnIndex, DayRange, Dictionaries, Dictionary, TableSchema};

use crate::{Datum, SqlError, SqlType};

/// The tables of one signed header.
///
/// # Soundness
///
/// Plans embed dictionary codes, calendars and rows of small tables. All calls for one statement
/// must therefore be answered at the same header; at a newer header, run the statement again.
pub trait Catalog: Sync {
    type Error: From<SqlError> + Send;

    /// Returns a table's metadata, or an error if it does not exist.
    fn get_table(
        &self,
        name: &TableName,
    ) -> impl Future<Output = Result<Arc<TableInfo>, Self::Error>> + Send;

    /// Returns what `name` refers to in a `FROM` clause.
    fn get_relation(
        &self,
        name: &TableName,
    ) -> impl Future<Output = Result<NamedRelation, Self::Error>> + Send {
        async { Ok(NamedRelation::Table(self.get_table(name).await?)) }
    }

    /// Returns the schemas that `ALTER TABLE` has replaced in the table `name`, the oldest first.
    fn list_earlier_schemas(
        &self,
        _name: &TableName,
    ) -> impl Future<Output = Result<Vec<TableSchema>, Self::Error>> + Send {
        async { Ok(Vec::new()) }
    }

    /// Returns the same name for all spellings of one table's name.
    fn normalize_name(&self, name: &TableName) -> TableName {
        name.clone()
    }

    /// Returns whether [`Self::execute_plan`] can answer `plan`, which the query can do without.
    fn can_execute_plan(&self, _name: &TableName, _plan: &QueryPlan) -> bool {
        true
    }

    /// Returns whether `plan` needs unlimited use of a dimension that neither the grant nor the statement's
    /// earlier plans have. That choice cannot be undone.
    fn takes_dimension(&self, _name: &TableName, _plan: &QueryPlan) -> bool {
        false
    }

    /// Called when the query does without a plan for which [`Self::can_execute_plan`] is false.
    fn record_missing_plan(&self) {}

    /// Called before a query that has failed runs again. Its result depends only on later plans.
    fn record_failed_run(&self) {}

    /// Returns whether `error` denies an answer because it exceeds the grant's `max_cells`.
    fn is_size_denial(&self, _error: &Self::Error) -> bool {
        false
    }

    /// Returns whether `error` refuses a plan because its proof exceeds a node's memory.
    fn is_memory_refusal(&self, _error: &Self::Error) -> bool {
        false
    }

    /// Returns whether to run the stored text of the view `name`, which gives its stored plan but may
    /// lack quotes of the original text. An answer that an earlier release saved ran that text.
    fn accept_ambiguous_view(&self, _name: &TableName, _definition: &ViewDefinition) -> bool {
        false
    }

    /// Runs planning or local evaluation, which can take seconds of CPU time. By default it runs on
    /// the calling task.
    fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Result<T, Self::Error>> + Send {
        async { Ok(work()) }
    }

    /// Returns the verified result of a plan that is valid and that the table's grant allows.
    /// Independent plans of one statement are executed concurrently.
    fn execute_plan(
        &self,
        name: &TableName,
        plan: &QueryPlan,
    ) -> impl Future<Output = Result<Arc<PlanOutput>, Self::Error>> + Send;
}

#[derive(Debug, Clone, PartialEq)]
pub enum NamedRelation {
    Table(Arc<TableInfo>),
    View(NamedView),
}

/// A materialized view, whose table is in the view's namespace.
#[derive(Debug, Clone, PartialEq)]
pub struct NamedView {
    pub definition: ViewDefinition,
    /// The current name of its table, if that has been renamed. The view's text may have an earlier one.
    pub table_name: Option<String>,
}

impl From<ViewDefinition> for NamedView {
    fn from(definition: ViewDefinition) -> Self {
        Self {
            definition,
            table_name: None,
        }
    }
}

/// `name`, or `"<identity>".name`.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct TableName {
    /// `None` is the caller's default namespace, which `public.name` also refers to.
    pub namespace: Option<Identity>,
    pub name: String,
}

/// A dictionary whose values the catalog has not read. Clones share one flag.
///
/// # Soundness
///
/// Once [`Self::is_needed`] holds, all later plans and results of the statement are void. The catalog
/// reads the dictionary, and runs the statement again.
#[derive(Debug, Clone)]
pub struct UnreadDictionary {
    length: u32,
    is_needed: Arc<AtomicBool>,
}

impl UnreadDictionary {
    pub fn new(length: u32) -> Self {
        let is_needed = Arc::default();
        Self { length, is_needed }
    }

    pub fn is_needed(&self) -> bool {
        self.is_needed.load(Ordering::Acquire)
    }
}

impl PartialEq for UnreadDictionary {
    fn eq(&self, other: &Self) -> bool {
        self.length == other.length
    }
}

impl Eq for UnreadDictionary {}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TableInfo {
    pub schema: TableSchema,
    /// The planner reads it only through [`Self::read_dictionary`].
    pub dictionaries: Dictionaries,
    /// The dictionaries of texts that `dictionaries` lacks, although they have entries.
    pub unread_dictionaries: BTreeMap<ColumnIndex, UnreadDictionary>,
    /// Contains the day of every non-NULL value of the time column.
    pub days: DayRange,
    /// The same for those other date and timestamp columns whose range is known.
    pub other_days: BTreeMap<ColumnIndex, DayRange>,
    pub row_count: u64,
    /// Whether the table stores retractions, so that no subset of its units is a sample of its rows.
    pub has_retractions: bool,
    /// The format by whose rules the table is queried. A saved answer verifies only against the plan
    /// that its format prescribes.
    pub format_version: u16,
    pub access: Access,
    /// The grantee of the aggregate grant in SQL, for the statement that a denial proposes.
    pub grantee: String,
}

/// What the caller may read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Access {
    /// Nothing: a query is denied, but an `INSERT` can be converted.
    None,
    Select,
    Aggregate(AggregatePolicy),
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PlanOutput {
    pub result: QueryResult,
    /// The strings whose digests are among the result's keys. They need not be trusted.
    pub long_texts: Vec<String>,
}

/// The values that a statement depends on, besides its tables.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Bindings {
    /// The value of `now()`, in microseconds since 1970-01-01 UTC.
    pub now_microseconds: i64,
    /// The values of `$1`, `$2`, ... Each is cast to its parameter's type, so a value in
    /// PostgreSQL's text format can be passed as [`Datum::Text`].
    pub parameters: Vec<Datum>,
    /// The declared parameter types. A missing or `None` entry is inferred from the statement.
    pub parameter_types: Vec<Option<SqlType>>,
    pub window_scope: WindowScope,
}

/// What a window aggregate covers when an aggregate grant withholds some of its input.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum WindowScope {
    /// The total of a partition is proved by one more answer, and any other frame that contains a
    /// withheld value is withheld.
    #[default]
    AllRows,
    /// Only the shown groups and values, which makes the result partial. This saves the answer for
    /// each total, and is off by default because a share then differs from the true one. Use it to
    /// compare with a reference that drops small groups first. See `journal/withheld-data.md`.
    ShownData,
}

impl std::str::FromStr for WindowScope {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Self, SqlError> {
        match text {
            "all" => Ok(Self::AllRows),
            "shown" => Ok(Self::ShownData),
            _ => crate::error::bail!(
                InvalidParameter,
                "window_scope is {text:?}, expected \"all\" or \"shown\""
            ),
        }
    }
}

impl fmt::Display for WindowScope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::AllRows => "all",
            Self::ShownData => "shown",
        })
    }
}

impl TableInfo {
    /// Returns an empty table, as its owner sees it.
    pub fn new(schema: TableSchema) -> Self {
        Self {
            schema,
            dictionaries: Dictionaries::new(),
            unread_dictionaries: BTreeMap::new(),
            days: DayRange::EMPTY,
            other_days: BTreeMap::new(),
            row_count: 0,
            has_retractions: false,
            format_version: tallyhouse_ledger_types::FORMAT_VERSION,
            access: Access::Select,
            grantee: "PUBLIC".into(),
        }
    }

    pub(crate) fn get_rules(&self) -> tallyhouse_primitives::AnswerRules {
        tallyhouse_primitives::AnswerRules::new(self.format_version)
    }

    pub(crate) fn get_noise(&self) -> GrantNoise {
        match &self.access {
            Access::Aggregate(policy) => policy.get_noise(&self.schema),
            Access::None | Access::Select => GrantNoise::None,
        }
    }

    /// Every read of a dictionary's values uses this. See [`UnreadDictionary`].
    pub(crate) fn read_dictionary(&self, column: ColumnIndex) -> Option<&Dictionary> {
        if let Some(unread) = self.unread_dictionaries.get(&column) {
            unread.is_needed.store(true, Ordering::Release);
        }
        self.dictionaries.get(&column)
    }

    pub(crate) fn get_dictionary_length(&self, column: ColumnIndex) -> Option<u32> {
        let unread_length = self.unread_dictionaries.get(&column).map(|x| x.length);
        unread_length.or(self.dictionaries.get(&column).map(Dictionary::len))
    }

    pub(crate) fn compute_bounds(&self) -> TableBounds {
        let get_max_code = |column| self.get_dictionary_length(column).unwrap_or(0);
        TableBounds::new(&self.schema, get_max_code, None)
    }
}

impl TableName {
    /// Returns the name of the right table of `join`.
    pub fn from_join(join: &tallyhouse_plan::Join) -> Self {
        Self {
            namespace: join.namespace,
            name: join.table_name.clone(),
        }
    }
}

impl fmt::Display for TableName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.namespace {
            Some(namespace) => write!(formatter, "\"{namespace}\".{}", self.name),
            None => formatter.write_str(&self.name),
        }
    }
}
