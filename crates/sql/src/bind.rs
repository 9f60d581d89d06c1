//! Name resolution and type checking, by PostgreSQL's rules.

mod aggregate;
mod constant_keys;
mod constant_zone;
mod expression;
mod from;
mod function;
mod grouping;
mod key_casts;
mod key_spellings;
mod literal;
mod parameter_only_types;
mod parameters;
mod perturbed;
mod qualifier;
mod query;
mod repeated_subqueries;
mod select;
mod simplified_keys;
mod type_name;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use sqlparser::ast;
use tallyhouse_primitives::{AnswerRules, Identity};
use tallyhouse_schema::{DataType, TableSchema};

pub use constant_zone::{call_uses_zone, cast_uses_zone};
pub use function::call_function;
use parameter_only_types::{CHARACTER_ADVICE, cast_value, erase_types};
use qualifier::Qualifier;
pub use select::derive_column_name;
pub use type_name::{TypeName, bind_type};

use crate::{
    OutputColumn, SqlError, SqlType, TableInfo, TableName,
    error::{Result, bail},
    logical::{
        AggregateCall, ColumnId, MAX_SCALAR_DEPTH, Operator, Relation, Scalar, WindowCall,
        modifiers::{Modifiers, infer_modifiers},
    },
    value::calendar::lacks_zone,
};

/// Bounds the depth of the operator tree, and the expansion of common table expressions.
const MAX_TABLE_REFERENCES: usize = 128;
const MAX_SELECT_ENTRIES: usize = 1024;
/// PostgreSQL truncates longer column names.
const MAX_NAME_BYTES: usize = 63;

pub type Tables = HashMap<TableName, Arc<TableInfo>>;
pub type Views = HashMap<TableName, View>;

pub struct View {
    pub syntax: Box<ast::Query>,
    /// The earlier schema of its table whose column names and positions `syntax` uses, if any.
    pub schema: Option<TableSchema>,
    /// See [`crate::NamedView::table_name`].
    pub table_name: Option<String>,
}

pub struct Binder<'a> {
    tables: &'a Tables,
    pub views: Option<&'a Views>,
    /// The namespace that `public` names outside a view.
    pub default_namespace: Option<Identity>,
    /// The view whose defining query is being bound.
    current_view: Option<&'a TableName>,
    /// Set when binding fails because this table is not in `tables`.
    pub missing_table: Option<TableName>,
    /// Set by a column whose namespace matches no table. Formats before 3 ignore such a namespace.
    namespace_error: Option<SqlError>,
    pub allocator: ColumnId,
    /// Set when a literal without a zone becomes a `timestamptz`.
    has_local_literal: bool,
    parameter_types: Vec<SqlType>,
    parameter_uses: BTreeMap<usize, crate::ParameterUses>,
    /// The enclosing `SELECT`s, innermost last.
    scopes: Vec<Scope<'a>>,
    /// The visible common table expressions, each with the number of scopes that enclose it.
    common_tables: Vec<(&'a ast::Cte, usize)>,
    /// The definition of each `Node::Shared`.
    shared_queries: Vec<&'a ast::Cte>,
    /// Each `WITH` query that has a copy, and the scans of that first copy's selections.
    first_copies: Vec<(&'a ast::Cte, Vec<ColumnId>)>,
    pub selection_origins: crate::lower::SelectionOrigins,
    /// Set while only the types of parameters are inferred.
    inference: Option<parameters::Inference>,
    /// The select list of the outermost query.
    result_items: &'a [ast::SelectItem],
    depth: usize,
    table_reference_count: usize,
}

#[derive(Default)]
struct Scope<'a> {
    columns: Vec<ScopeColumn>,
    allows_aggregates: bool,
    allows_windows: bool,
    /// Set if the `SELECT` has grouping sets, and its format matches their keys by spelling.
    has_spellings: bool,
    /// With `has_spellings`, the precisions and lengths of `columns`.
    input_modifiers: Modifiers,
    aggregates: Vec<(ColumnId, AggregateCall)>,
    windows: Vec<(ColumnId, WindowCall)>,
    /// The arguments of each `GROUPING(...)`, and the column that stands for its result.
    grouping_calls: Vec<(ColumnId, Vec<Scalar>)>,
    /// With grouping sets, the constant select items that are keys, by the column that stands for
    /// each. A set makes such an item NULL, but not an equal constant elsewhere. An item that repeats
    /// another key's expression is a key of its own in the same way.
    constant_keys: Option<BTreeMap<ColumnId, Scalar>>,
    /// The indexes of the select items that are keys.
    key_outputs: BTreeSet<usize>,
    /// Each repeated expression whose first key in `GROUP BY` is not its first select item, and that
    /// key, to which `GROUPING` refers.
    grouping_aliases: Vec<(Scalar, Scalar)>,
    group_key_count: usize,
    /// With grouping sets, each distinct spelling of a key.
    written_keys: Vec<Scalar>,
    /// The constants that are whole keys of a clause. See [`constant_keys`].
    constant_references: Vec<Scalar>,
    /// The canonical form and the first copy of each distinct subquery.
    subqueries: Vec<(Relation, Relation)>,
    named_windows: &'a [ast::NamedWindowDefinition],
    /// The windows that the inference of parameter types binds after all other clauses.
    deferred_windows: Vec<&'a ast::WindowType>,
}

#[derive(Clone)]
struct ScopeColumn {
    table: Option<Qualifier>,
    name: String,
    value: Scalar,
    /// Set for the two columns that `USING` merges into a third.
    needs_qualifier: bool,
    perturbed_columns: Vec<perturbed::PerturbedColumn>,
}

/// A relation with named expressions over it, which may still have the type `Unknown`.
struct Table {
    relation: Relation,
    columns: Vec<ScopeColumn>,
}

impl ScopeColumn {
    fn new(name: String, value: Scalar) -> Self {
        Self {
            table: None,
            name,
            value,
            needs_qualifier: false,
            perturbed_columns: Vec::new(),
        }
    }
}

impl<'a> Binder<'a> {
    pub fn new(tables: &'a Tables, declared_types: &[Option<SqlType>]) -> Self {
        Self {
            tables,
            views: None,
            default_namespace: None,
            current_view: None,
            missing_table: None,
            namespace_error: None,
            has_local_literal: false,
            parameter_uses: BTreeMap::new(),
            allocator: ColumnId::default(),
            parameter_types: declared_types
                .iter()
                .map(|declared| declared.unwrap_or(SqlType::Unknown))
                .collect(),
            scopes: vec![Scope::default()],
            common_tables: Vec::new(),
            shared_queries: Vec::new(),
            first_copies: Vec::new(),
            selection_origins: BTreeMap::new(),
            inference: None,
            result_items: &[],
            depth: 0,
            table_reference_count: 0,
        }
    }

    /// Returns a relation whose columns are those of the result.
    pub fn bind_statement(
        &mut self,
        query: &'a ast::Query,
    ) -> Result<(Relation, Vec<OutputColumn>)> {
        self.result_items = query
            .body
            .as_select()
            .map_or(&[], |select| &select.projection);
        let table = self.bind_query(query);
        self.check_namespaces()?;
        let table = self.materialize(table?)?;
        let Table { relation, columns } = self.erase_statement_types(table)?;
        let modifiers = infer_modifiers(&relation);
        let describe = |column: ScopeColumn| OutputColumn {
            is_array: false,
            name: column.name[..column.name.floor_char_boundary(MAX_NAME_BYTES)].into(),
            sql_type: column.value.sql_type,
            numeric_modifier: column
                .value
                .as_column()
                .filter(|_| column.value.sql_type != SqlType::Text)
                .and_then(|id| modifiers.get(&id).copied()),
        };
        Ok((relation, columns.into_iter().map(describe).collect()))
    }

    /// Converts a value that is assigned to a column of type `data_type`.
    pub fn bind_assignment(&mut self, value: Scalar, data_type: DataType) -> Result<Scalar> {
        let target = SqlType::from(data_type);
        self.check_assignment(&value, target)?;
        let mut value = self.convert(value, target)?;
        erase_types(&mut value)?;
        Ok(value)
    }

    /// Binds an expression over one row of a table, and returns the identifiers of its columns.
    pub fn bind_row_expression(
        &mut self,
        syntax: &'a ast::Expr,
        schema: &TableSchema,
    ) -> Result<(Scalar, Vec<ColumnId>)> {
        let (ids, columns) = self.define_columns(schema);
        self.get_scope().columns = columns;
        let value = self.bind_expression(syntax)?;
        self.check_namespaces()?;
        Ok((value, ids))
    }

    /// Makes one row of `schema` visible under each of `aliases`, and returns the identifiers of all columns.
    pub fn define_rows(&mut self, schema: &TableSchema, aliases: &[&ast::Ident]) -> Vec<ColumnId> {
        let mut all_ids = Vec::new();
        for alias in aliases {
            let (ids, mut columns) = self.define_columns(schema);
            columns
                .iter_mut()
                .for_each(|x| x.table = Some(Qualifier::from_alias(alias)));
            self.get_scope().columns.extend(columns);
            all_ids.extend(ids);
        }
        all_ids
    }

    fn check_namespaces(&mut self) -> Result<()> {
        let error = self.namespace_error.take();
        error
            .filter(|_| self.get_rules().has_postgres_binding)
            .map_or(Ok(()), Err)
    }

    /// Returns the parameter types. A parameter that nothing constrains is `text`.
    pub fn list_parameter_types(&self) -> Vec<SqlType> {
        self.parameter_types
            .iter()
            .copied()
            .map(resolve_unknown)
            .collect()
    }

    /// Returns the rules of the oldest format among `tables`.
    pub fn get_rules(&self) -> AnswerRules {
        let versions = self.tables.values().map(|table| table.format_version);
        versions.min().map_or(AnswerRules::LATEST, AnswerRules::new)
    }

    fn define_columns(&mut self, schema: &TableSchema) -> (Vec<ColumnId>, Vec<ScopeColumn>) {
        let define = |column: &tallyhouse_schema::Column| {
            let id = self.allocator.allocate();
            (
                id,
                ScopeColumn::new(
                    column.name.clone(),
                    Scalar::from_column(id, column.data_type.into()),
                ),
            )
        };
        let (ids, columns): (Vec<_>, Vec<_>) = schema.columns().iter().map(define).unzip();
        let visible = (columns.into_iter().zip(schema.columns())).filter(|(_, x)| x.is_visible());
        (ids, visible.map(|(column, _)| column).collect())
    }

    fn get_scope(&mut self) -> &mut Scope<'a> {
        self.scopes
            .last_mut()
            .expect("the outermost scope is never removed")
    }

    /// Returns whether the current expression gets a spelling. Arguments of aggregates are never keys.
    fn records_spellings(&mut self) -> bool {
        let scope = self.get_scope();
        scope.has_spellings && scope.allows_aggregates
    }

    /// Runs `bind` in a new scope that has `columns`.
    fn enter_scope<T>(
        &mut self,
        columns: Vec<ScopeColumn>,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.scopes.push(Scope {
            columns,
            ..Scope::default()
        });
        let result = bind(self);
        self.scopes.pop();
        result
    }

    /// Runs `bind` one level deeper, within the nesting limit.
    fn descend<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        // The outermost query and the innermost operand are no operators.
        if self.depth >= MAX_SCALAR_DEPTH + 2 {
            bail!(
                LimitExceeded,
                "the statement has more than {MAX_SCALAR_DEPTH} levels of operators and subqueries"
            );
        }
        self.depth += 1;
        let result = bind(self);
        self.depth -= 1;
        result
    }

    /// Casts explicitly. An untyped literal is parsed, and an untyped parameter takes the type.
    fn convert(&mut self, mut value: Scalar, target: SqlType) -> Result<Scalar> {
        if value.sql_type == SqlType::Unknown {
            match &mut value.operator {
                Operator::Literal(datum) => {
                    self.has_local_literal |= lacks_zone(datum, target);
                    value.sql_type = match target {
                        // Parsing it as a `double precision` would round twice.
                        SqlType::Real => SqlType::Numeric,
                        _ => target,
                    };
                    *datum = datum.cast(value.sql_type.get_datum_type())?;
                }
                Operator::Parameter(index) => {
                    let inferred = &mut self.parameter_types[*index];
                    if *inferred == SqlType::Unknown {
                        *inferred = target;
                    }
                    value.sql_type = *inferred;
                }
                _ => {}
            }
        }
        self.count_conversion(&value, target);
        if !value.sql_type.can_cast_to(target) {
            bail!(
                TypeMismatch,
                "cannot cast type {} to {target}",
                value.sql_type
            );
        }
        Ok(cast_value(value, target))
    }

    /// Casts implicitly.
    fn coerce(&mut self, value: Scalar, target: SqlType) -> Result<Scalar> {
        if value.sql_type.unify(target) != Some(target) {
            bail!(
                TypeMismatch,
                "expected an expression of type {target}, not {}",
                value.sql_type
            );
        }
        self.convert(value, target)
    }

    /// Casts `values` to their common type, and returns it.
    fn unify(&mut self, values: Vec<Scalar>) -> Result<(Vec<Scalar>, SqlType)> {
        let common = find_common_type(values.iter().map(|value| value.sql_type))?;
        Ok((
            values
                .into_iter()
                .map(|value| self.convert(value, common))
                .collect::<Result<_>>()?,
            common,
        ))
    }

    /// Gives an untyped literal or parameter the type `text`.
    fn resolve_type(&mut self, value: Scalar) -> Result<Scalar> {
        let target = resolve_unknown(value.sql_type);
        self.convert(value, target)
    }
}

fn resolve_unknown(sql_type: SqlType) -> SqlType {
    if sql_type == SqlType::Unknown {
        SqlType::Text
    } else {
        sql_type
    }
}

fn find_common_type(types: impl IntoIterator<Item = SqlType>) -> Result<SqlType> {
    let types = Vec::from_iter(types);
    // Each `char(n)` expression then has one value, so grouping and sorting need not ignore padding.
    if types.len() > 1 && types.contains(&SqlType::Character) {
        bail!(
            Unsupported,
            "a choice between a char(n) and other values is not supported; {CHARACTER_ADVICE}"
        );
    }
    let unify = |common: SqlType, next| match common.unify(next) {
        Some(common) => Ok(common),
        None => bail!(
            TypeMismatch,
            "the types {common} and {next} cannot be matched; add an explicit cast"
        ),
    };
    types
        .into_iter()
        .try_fold(SqlType::Unknown, unify)
        .map(resolve_unknown)
}

/// Returns the column of `value` in `list`, after appending it if it is new.
fn intern<T: PartialEq>(
    list: &mut Vec<(ColumnId, T)>,
    value: T,
    allocator: &mut ColumnId,
) -> Result<ColumnId> {
    if let Some((column, _)) = list.iter().find(|(_, other)| *other == value) {
        return Ok(*column);
    }
    if list.len() >= MAX_SELECT_ENTRIES {
        bail!(
            LimitExceeded,
            "a SELECT has more than {MAX_SELECT_ENTRIES} columns, aggregates or window functions"
        );
    }
    let column = allocator.allocate();
    list.push((column, value));
    Ok(column)
}
