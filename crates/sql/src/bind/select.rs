//! One `SELECT`: its select list, grouping and `DISTINCT`.

use std::collections::BTreeMap;

use sqlparser::ast::{
    self, Distinct, Expr, GroupByExpr, SelectItem, SelectItemQualifiedWildcardKind,
};

use super::{Binder, ScopeColumn, Table, function::parse_call, intern, query::to_sort_key};
use crate::{
    SqlType,
    error::{Result, bail},
    logical::{
        ColumnId, ColumnSet, Comparison, Grouping, Node, Operator, Relation, Scalar, SortKey,
    },
    statement::{normalize_identifier, parse_table_name},
};

const MAX_GROUPING_SETS: usize = 64;

type GroupingSets = Vec<Vec<Scalar>>;

impl<'a> Binder<'a> {
    pub(super) fn bind_select(
        &mut self,
        select: &'a ast::Select,
        order: &'a [ast::OrderByExpr],
    ) -> Result<Table> {
        let has_other_clause = select.top.is_some()
            || select.into.is_some()
            || select.qualify.is_some()
            || select.prewhere.is_some()
            || select.exclude.is_some()
            || select.lateral_views.len()
                + select.connect_by.len()
                + select.cluster_by.len()
                + select.distribute_by.len()
                + select.sort_by.len()
                > 0;
        if has_other_clause {
            bail!(
                Unsupported,
                "TOP, INTO, QUALIFY and other non-standard clauses are not supported"
            );
        }
        let Table { relation, columns } = self.bind_from(&select.from)?;
        self.enter_scope(columns, |binder| {
            binder.bind_clauses(relation, select, order)
        })
    }

    fn bind_clauses(
        &mut self,
        mut relation: Relation,
        select: &'a ast::Select,
        order: &'a [ast::OrderByExpr],
    ) -> Result<Table> {
        if let Some(predicate) = &select.selection {
            relation = relation.filter(self.bind_predicate(predicate)?);
        }
        let scope = self.get_scope();
        (scope.allows_aggregates, scope.named_windows) = (true, &select.named_window);
        let having = select
            .having
            .as_ref()
            .map(|predicate| self.bind_predicate(predicate))
            .transpose()?;
        self.get_scope().allows_windows = true;
        let mut columns = self.bind_select_list(&select.projection)?;
        let bind_key = |key: &'a ast::OrderByExpr| {
            to_sort_key(key, self.bind_output_reference(&key.expr, &columns)?)
        };
        let mut sort_keys = order.iter().map(bind_key).collect::<Result<Vec<_>>>()?;
        let mut distinct_keys = match &select.distinct {
            Some(Distinct::On(keys)) => keys
                .iter()
                .map(|key| self.bind_output_reference(key, &columns))
                .collect::<Result<_>>()?,
            _ => Vec::new(),
        };
        let sets = self.bind_group_by(&select.group_by, &columns)?;

        // Untyped literals stay out of the projection, so that a set operation can still type them.
        let mut outputs = Vec::new();
        let mut typed_values = columns
            .iter_mut()
            .map(|column| &mut column.value)
            .filter(|value| value.sql_type != SqlType::Unknown);
        typed_values.try_for_each(|value| self.add_output(value, &mut outputs))?;
        let selected_count = outputs.len();
        for value in sort_keys
            .iter_mut()
            .map(|SortKey { value, .. }| value)
            .chain(&mut distinct_keys)
        {
            if value.as_literal().is_none() {
                self.add_output(value, &mut outputs)?;
            }
        }
        let references = Vec::from_iter(
            outputs
                .iter()
                .map(|(id, value)| (*id, Scalar::from_column(*id, value.sql_type))),
        );

        let scope = self.get_scope();
        let is_grouped = sets.is_some()
            || having.is_some()
            || !scope.aggregates.is_empty()
            || !scope.grouping_calls.is_empty();
        let mut nodes = Vec::from_iter(having.map(|predicate| Node::Filter(vec![predicate])));
        if !scope.windows.is_empty() {
            nodes.push(Node::Window(std::mem::take(&mut scope.windows)));
        }
        nodes.push(Node::Project(outputs));
        if is_grouped {
            let grouping =
                self.build_grouping(sets.unwrap_or(vec![Vec::new()]), &relation, &mut nodes)?;
            nodes.insert(0, Node::Aggregate(grouping));
        }
        if select.distinct == Some(Distinct::Distinct) {
            if references.len() > selected_count {
                bail!(
                    Syntax,
                    "for SELECT DISTINCT, ORDER BY expressions must appear in the select list"
                );
            }
            nodes.push(Node::Aggregate(Grouping::from_keys(
                references,
                Vec::new(),
                &mut self.allocator,
            )));
        }
        nodes.extend((!sort_keys.is_empty()).then_some(Node::Sort(sort_keys)));
        nodes.extend((!distinct_keys.is_empty()).then_some(Node::DistinctOn(distinct_keys)));
        Ok(Table {
            relation: nodes.into_iter().fold(relation, Relation::apply),
            columns,
        })
    }

    /// Moves `value` to `outputs`, and leaves a reference to it.
    fn add_output(
        &mut self,
        value: &mut Scalar,
        outputs: &mut Vec<(ColumnId, Scalar)>,
    ) -> Result<()> {
        *value = Scalar::from_column(
            intern(outputs, value.clone(), &mut self.allocator)?,
            value.sql_type,
        );
        Ok(())
    }

    fn bind_select_list(&mut self, items: &'a [SelectItem]) -> Result<Vec<ScopeColumn>> {
        let mut outputs = Vec::new();
        for item in items {
            let qualifier = match item {
                SelectItem::UnnamedExpr(syntax) => {
                    outputs.push(ScopeColumn::new(
                        derive_name(syntax),
                        self.bind_expression(syntax)?,
                    ));
                    continue;
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    outputs.push(ScopeColumn::new(
                        normalize_identifier(alias),
                        self.bind_expression(expr)?,
                    ));
                    continue;
                }
                SelectItem::Wildcard(_) => None,
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    _,
                ) => Some(parse_table_name(name)?.name),
                _ => bail!(Unsupported, "the select item {item} is not supported"),
            };
            let is_selected = |column: &&ScopeColumn| {
                if qualifier.is_some() {
                    column.table == qualifier
                } else {
                    !column.needs_qualifier
                }
            };
            let previous_count = outputs.len();
            outputs.extend(
                self.get_scope()
                    .columns
                    .iter()
                    .filter(is_selected)
                    .map(|column| ScopeColumn::new(column.name.clone(), column.value.clone())),
            );
            if outputs.len() == previous_count {
                bail!(UndefinedTable, "{item} matches no table of the FROM clause");
            }
            if outputs.len() > super::MAX_SELECT_ENTRIES {
                bail!(
                    LimitExceeded,
                    "a SELECT has more than {} columns",
                    super::MAX_SELECT_ENTRIES
                );
            }
        }
        Ok(outputs)
    }

    fn bind_group_by(
        &mut self,
        syntax: &'a GroupByExpr,
        outputs: &[ScopeColumn],
    ) -> Result<Option<GroupingSets>> {
        let items = match syntax {
            GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => items,
            _ => bail!(Unsupported, "{syntax} is not supported"),
        };
        let mut sets = vec![Vec::new()];
        for item in items {
            let factor = self.bind_grouping_item(item, outputs)?;
            check_set_count(sets.len() * factor.len())?;
            sets = sets
                .iter()
                .flat_map(|set| {
                    factor
                        .iter()
                        .map(move |more| [set.as_slice(), more].concat())
                })
                .collect();
        }
        let scope = self.get_scope();
        let ids = scope
            .aggregates
            .iter()
            .map(|entry| entry.0)
            .chain(scope.windows.iter().map(|entry| entry.0));
        let computed =
            ColumnSet::from_iter(ids.chain(scope.grouping_calls.iter().map(|entry| entry.0)));
        if sets
            .iter()
            .flatten()
            .any(|key| !key.list_columns().is_disjoint(&computed))
        {
            bail!(
                Grouping,
                "aggregate and window functions are not allowed in GROUP BY"
            );
        }
        Ok((!items.is_empty()).then_some(sets))
    }

    fn bind_grouping_item(
        &mut self,
        item: &'a Expr,
        outputs: &[ScopeColumn],
    ) -> Result<GroupingSets> {
        let mut bind_list = |keys: &'a [Expr]| {
            keys.iter()
                .map(|key| self.bind_group_key(key, outputs))
                .collect::<Result<Vec<_>>>()
        };
        let list_keys = |item: &'a Expr| {
            if let Expr::Tuple(keys) = item {
                keys
            } else {
                std::slice::from_ref(item)
            }
        };
        match item {
            Expr::GroupingSets(lists) => {
                check_set_count(lists.len())?;
                lists.iter().map(|keys| bind_list(keys)).collect()
            }
            Expr::Function(function)
                if let call = parse_call(function)?
                    && matches!(call.name.as_str(), "rollup" | "cube") =>
            {
                let count = call.arguments.len();
                check_set_count(if call.name == "cube" {
                    2usize.saturating_pow(count as u32)
                } else {
                    count + 1
                })?;
                let lists = call
                    .arguments
                    .iter()
                    .map(|item| bind_list(list_keys(item)))
                    .collect::<Result<Vec<_>>>()?;
                if call.name == "rollup" {
                    return Ok((0..=count)
                        .rev()
                        .map(|length| lists[..length].concat())
                        .collect());
                }
                let select = |mask: usize| (0..count).filter(move |index| mask >> index & 1 == 0);
                Ok((0..1 << count)
                    .map(|mask| {
                        select(mask)
                            .flat_map(|index| lists[index].clone())
                            .collect()
                    })
                    .collect())
            }
            _ => Ok(vec![bind_list(list_keys(item))?]),
        }
    }

    /// Unlike in `ORDER BY`, an input column takes precedence over an output column.
    fn bind_group_key(&mut self, key: &'a Expr, outputs: &[ScopeColumn]) -> Result<Scalar> {
        let is_input = matches!(key, Expr::Identifier(name) if self.get_scope().columns.iter().any(|column| column.name == normalize_identifier(name)));
        self.bind_output_reference(key, if is_input { &[] } else { outputs })
    }

    /// Builds the aggregation, and makes `later_nodes` read its output instead of its input.
    fn build_grouping(
        &mut self,
        sets: GroupingSets,
        input: &Relation,
        later_nodes: &mut [Node],
    ) -> Result<Grouping> {
        let mut ungrouped = ColumnSet::from_iter(input.list_columns());
        let mut keys = Vec::new();
        for key in sets.iter().flatten() {
            // A key that is a column keeps its identifier, which correlated subqueries refer to.
            match key.as_column() {
                Some(column) if ungrouped.remove(&column) => keys.push((column, key.clone())),
                _ => drop(intern(&mut keys, key.clone(), &mut self.allocator)?),
            }
        }
        let set_column = self.allocator.allocate();
        let scope = self.get_scope();
        let define_call = |(column, arguments): &(ColumnId, Vec<Scalar>)| {
            Ok((*column, define_grouping_call(arguments, &sets, set_column)?))
        };
        let grouping_calls: BTreeMap<_, _> = scope
            .grouping_calls
            .iter()
            .map(define_call)
            .collect::<Result<_>>()?;
        for scalar in later_nodes.iter_mut().flat_map(Node::list_scalars_mut) {
            replace_keys(scalar, &keys);
            scalar.substitute(&grouping_calls)?;
            if let Some(id) = scalar.list_columns().intersection(&ungrouped).next() {
                let name = scope
                    .columns
                    .iter()
                    .find(|column| column.value.as_column() == Some(*id))
                    .map_or("", |column| &column.name);
                bail!(
                    Grouping,
                    "column {name:?} must appear in the GROUP BY clause or be used in an aggregate function"
                );
            }
        }
        let sets = sets
            .iter()
            .map(|set| keys.iter().map(|(_, key)| set.contains(key)).collect())
            .collect();
        Ok(Grouping {
            keys,
            sets,
            set_column,
            calls: std::mem::take(&mut scope.aggregates),
        })
    }
}

fn check_set_count(count: usize) -> Result<()> {
    if count > MAX_GROUPING_SETS {
        bail!(
            LimitExceeded,
            "GROUP BY has more than {MAX_GROUPING_SETS} grouping sets"
        );
    }
    Ok(())
}

fn replace_keys(scalar: &mut Scalar, keys: &[(ColumnId, Scalar)]) {
    match keys
        .iter()
        .find(|(_, key)| key == scalar && key.as_literal().is_none())
    {
        Some((column, key)) => *scalar = Scalar::from_column(*column, key.sql_type),
        None => scalar
            .operands
            .iter_mut()
            .for_each(|operand| replace_keys(operand, keys)),
    }
}

/// Returns `GROUPING(arguments)` as a function of the index of the grouping set.
fn define_grouping_call(
    arguments: &[Scalar],
    sets: &GroupingSets,
    set_column: ColumnId,
) -> Result<Scalar> {
    if arguments.len() > 31
        || !arguments
            .iter()
            .all(|argument| sets.iter().any(|set| set.contains(argument)))
    {
        bail!(
            Grouping,
            "GROUPING takes at most 31 arguments, and each must be a grouping expression"
        );
    }
    let mut operands = Vec::new();
    for (index, set) in (0..).zip(sets) {
        let mask = arguments.iter().fold(0, |mask, argument| {
            2 * mask + i64::from(!set.contains(argument))
        });
        let is_set = Scalar::from_column(set_column, SqlType::Integer)
            .compare(Comparison::EQUAL, Scalar::from_integer(index));
        operands.extend([is_set, Scalar::from_integer(mask)]);
    }
    operands.push(Scalar::from_integer(0));
    Ok(Scalar::new(Operator::Case, operands, SqlType::Integer))
}

/// Returns the name that PostgreSQL gives to a column without an alias.
fn derive_name(syntax: &Expr) -> String {
    find_strong_name(syntax).unwrap_or_else(|| match syntax {
        Expr::Nested(inner) => derive_name(inner),
        Expr::Cast { data_type, .. } | Expr::TypedString(ast::TypedString { data_type, .. }) => {
            super::type_name::get_internal_name(data_type).into()
        }
        Expr::Interval(_) => "interval".into(),
        Expr::Case { .. } => "case".into(),
        _ => "?column?".into(),
    })
}

/// Returns a name that takes precedence over the name of an enclosing cast or `CASE`.
fn find_strong_name(syntax: &Expr) -> Option<String> {
    let name = match syntax {
        Expr::Identifier(identifier) => return Some(normalize_identifier(identifier)),
        Expr::CompoundIdentifier(parts) => return parts.last().map(normalize_identifier),
        Expr::Function(function) => {
            return function.name.0.last()?.as_ident().map(normalize_identifier);
        }
        Expr::Nested(inner)
        | Expr::Cast { expr: inner, .. }
        | Expr::Collate { expr: inner, .. }
        | Expr::Case {
            else_result: Some(inner),
            ..
        } => {
            return find_strong_name(inner);
        }
        Expr::Subquery(query) => {
            return match query.body.as_select()?.projection.first()? {
                SelectItem::UnnamedExpr(inner) => Some(derive_name(inner)),
                SelectItem::ExprWithAlias { alias, .. } => Some(normalize_identifier(alias)),
                _ => None,
            };
        }
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Extract { .. } => "extract",
        Expr::Floor { .. } => "floor",
        Expr::Ceil { .. } => "ceil",
        Expr::Position { .. } => "position",
        Expr::AtTimeZone { .. } => "timezone",
        Expr::Substring { shorthand, .. } => {
            if *shorthand {
                "substr"
            } else {
                "substring"
            }
        }
        Expr::Trim { trim_where, .. } => super::expression::get_trim_name(trim_where.as_ref()),
        _ => return None,
    };
    Some(name.into())
}
