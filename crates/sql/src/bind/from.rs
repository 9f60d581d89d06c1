//! `FROM` clauses.

use sqlparser::ast::{self, JoinConstraint, JoinOperator, TableFactor};

use super::{
    Binder, MAX_TABLE_REFERENCES, Qualifier, ScopeColumn, Table, qualifier::check_distinct_names,
};
use crate::{
    Access, TableName,
    error::{Result, bail},
    logical::{ColumnId, JoinKind, ModifierRule, Node, Operator, Relation, Scalar, Scan},
    statement::{normalize_identifier, parse_table_name},
};

impl<'a> Binder<'a> {
    pub(super) fn bind_from(&mut self, items: &'a [ast::TableWithJoins]) -> Result<Table> {
        let tables = items
            .iter()
            .map(|item| self.bind_joins(item))
            .collect::<Result<Vec<_>>>()?;
        for (index, table) in tables.iter().enumerate() {
            tables[..index]
                .iter()
                .try_for_each(|earlier| check_distinct_names(earlier, table))?;
        }
        let cross_join = |mut left: Table, right: Table| {
            left.columns.extend(right.columns);
            Table {
                relation: left.relation.join(
                    JoinKind::Inner,
                    right.relation,
                    Scalar::from_boolean(true),
                ),
                ..left
            }
        };
        Ok(tables.into_iter().reduce(cross_join).unwrap_or(Table {
            relation: Relation::from_empty_row(),
            columns: Vec::new(),
        }))
    }

    fn bind_joins(&mut self, item: &'a ast::TableWithJoins) -> Result<Table> {
        use JoinOperator::*;
        let mut table = self.bind_table(&item.relation)?;
        for join in &item.joins {
            let (kind, constraint) = match &join.join_operator {
                Join(constraint)
                | Inner(constraint)
                | CrossJoin(constraint @ JoinConstraint::None) => (JoinKind::Inner, constraint),
                Left(constraint)
                | LeftOuter(constraint)
                | Right(constraint)
                | RightOuter(constraint) => (JoinKind::Left, constraint),
                FullOuter(constraint) => (JoinKind::Full, constraint),
                _ => bail!(
                    Unsupported,
                    "only inner, outer and cross joins are supported"
                ),
            };
            let is_swapped = matches!(join.join_operator, Right(_) | RightOuter(_));
            let mut right = self.bind_table(&join.relation)?;
            check_distinct_names(&table, &right)?;
            let (mut columns, mut conjuncts) = (Vec::new(), Vec::new());
            for name in list_shared_names(constraint, &table, &right) {
                let values = vec![
                    hide_column(&mut table, &name)?,
                    hide_column(&mut right, &name)?,
                ];
                let types = [values[0].sql_type, values[1].sql_type];
                conjuncts.push(self.build_equality(values[0].clone(), values[1].clone())?);
                let (mut values, sql_type) = self.unify(values)?;
                // An inner join prefers the side that needs no cast.
                let uses_right = is_swapped || kind == JoinKind::Inner && types[0] < types[1];
                let merged = if kind == JoinKind::Full {
                    Scalar::new(Operator::Coalesce, values, sql_type)
                } else {
                    let value = values.remove(uses_right.into());
                    let other = values[0].as_column();
                    value.with_modifier_rule(
                        other.map_or(ModifierRule::Removed, ModifierRule::SharedWith),
                    )
                };
                columns.push(ScopeColumn::new(name, merged));
            }
            columns.extend(table.columns.into_iter().chain(right.columns));
            match constraint {
                JoinConstraint::On(condition) => conjuncts.push(
                    self.enter_scope(columns.clone(), |binder| binder.bind_predicate(condition))?,
                ),
                JoinConstraint::Using(names) if names.iter().any(|name| name.0.len() > 1) => {
                    bail!(Syntax, "USING takes unqualified column names")
                }
                JoinConstraint::None if !matches!(join.join_operator, CrossJoin(_)) => {
                    bail!(Syntax, "a JOIN needs ON or USING")
                }
                _ => {}
            }
            let (left, right) = if is_swapped {
                (right.relation, table.relation)
            } else {
                (table.relation, right.relation)
            };
            table = Table {
                relation: left.join(kind, right, Scalar::all(conjuncts)),
                columns,
            };
        }
        Ok(table)
    }

    fn bind_table(&mut self, factor: &'a TableFactor) -> Result<Table> {
        self.table_reference_count += 1;
        if self.table_reference_count > MAX_TABLE_REFERENCES {
            bail!(
                LimitExceeded,
                "the statement expands to more than {MAX_TABLE_REFERENCES} table references"
            );
        }
        let (mut table, alias) = match factor {
            TableFactor::Table {
                name,
                alias,
                args: None,
                sample: None,
                version: None,
                with_hints,
                with_ordinality: false,
                json_path: None,
                partitions,
                index_hints,
            } if with_hints.is_empty() && partitions.is_empty() && index_hints.is_empty() => {
                (self.bind_named_table(name)?, alias)
            }
            TableFactor::Derived {
                lateral: false,
                subquery,
                alias,
                sample: None,
            } => {
                let table = self.bind_query(subquery)?;
                (self.materialize(table)?, alias)
            }
            TableFactor::NestedJoin {
                table_with_joins,
                alias,
            } => (self.bind_joins(table_with_joins)?, alias),
            _ => bail!(
                Unsupported,
                "LATERAL, TABLESAMPLE and table functions are not supported: {:.60}",
                factor.to_string()
            ),
        };
        if let Some(alias) = alias {
            apply_alias(&mut table, alias)?;
        }
        Ok(table)
    }

    fn bind_named_table(&mut self, syntax: &ast::ObjectName) -> Result<Table> {
        let mut name = parse_table_name(syntax)?;
        let has_name = |(table, _): &(&ast::Cte, usize)| {
            syntax.0.len() == 1 && normalize_identifier(&table.alias.name) == name.name
        };
        if let Some(index) = self.common_tables.iter().rposition(has_name) {
            return match &self.inference {
                Some(inference) => Ok(Table {
                    relation: Relation::from_empty_row(),
                    columns: inference.common_columns[index].clone(),
                }),
                None => self.bind_common_table(index),
            };
        }
        name.namespace = name
            .namespace
            .or(self.current_view.and_then(|view| view.namespace));
        let (view, qualifier) = (
            self.current_view.and_then(|name| self.views?.get(name)),
            self.qualify_table(&name),
        );
        if let Some(table_name) = view.and_then(|view| view.table_name.as_ref()) {
            name.name.clone_from(table_name);
        }
        if let Some((name, view)) = self.views.and_then(|views| views.get_key_value(&name)) {
            return self.bind_view(name, &view.syntax);
        }
        let Some(table) = self.tables.get(&name).cloned() else {
            if self.views.is_none() {
                bail!(
                    Unsupported,
                    "a subquery in this statement cannot read a table, such as {name}"
                );
            }
            self.missing_table = Some(name.clone());
            bail!(UndefinedTable, "relation {name} does not exist");
        };
        if table.access == Access::None {
            bail!(
                Denied,
                "permission denied for table {name}; the owner would have to grant SELECT or AGGREGATE"
            );
        }
        let schema = view.and_then(|view| view.schema.as_ref());
        let (mut ids, mut columns) = self.define_columns(schema.unwrap_or(&table.schema));
        ids.resize_with(table.schema.columns().len(), || self.allocator.allocate());
        if table.access == Access::Select && table.schema.row_noise().is_some() {
            super::perturbed::attach_perturbed_columns(&mut columns, &table.schema, &ids);
        }
        columns
            .iter_mut()
            .for_each(|column| column.table = Some(qualifier.clone()));
        Ok(Table {
            relation: Relation::new(
                Node::Scan(Scan {
                    columns: ids,
                    derivation: None,
                    name,
                    table,
                }),
                [],
            ),
            columns,
        })
    }

    /// Binds the defining query of a view, which sees none of the enclosing query's names.
    fn bind_view(&mut self, name: &'a TableName, definition: &'a ast::Query) -> Result<Table> {
        if let Some(outer) = self.current_view.replace(name) {
            bail!(
                Unsupported,
                "view {outer} reads view {name}, expected a table"
            );
        }
        let (common_tables, scopes) = (self.common_tables.split_off(0), self.scopes.split_off(1));
        let inference = self.inference.take();
        let table = self.bind_query(definition);
        self.inference = inference;
        self.scopes.extend(scopes);
        (self.common_tables, self.current_view) = (common_tables, None);
        let mut table = self.materialize(table?)?;
        for column in &mut table.columns {
            column.table = Some(self.qualify_table(name));
        }
        Ok(table)
    }

    /// Binds a common table expression again for each use, so that each has its own columns.
    pub(super) fn bind_common_table(&mut self, index: usize) -> Result<Table> {
        let (definition, scope_count) = self.common_tables[index];
        let (later_tables, inner_scopes) = (
            self.common_tables.split_off(index),
            self.scopes.split_off(scope_count),
        );
        let table = self.bind_query(&definition.query);
        self.common_tables.extend(later_tables);
        self.scopes.extend(inner_scopes);
        let mut table = self.materialize(table?)?;
        apply_alias(&mut table, &definition.alias)?;
        if definition.materialized != Some(ast::CteAsMaterialized::NotMaterialized) {
            self.record_selections(definition, table.relation.list_selection_scans());
        }
        if table.relation.depends_on_row_order() {
            let queries = &mut self.shared_queries;
            let index = (queries
                .iter()
                .position(|other| std::ptr::eq(*other, definition)))
            .unwrap_or(queries.len());
            queries.push(definition);
            table.relation = table.relation.apply(Node::Shared(index));
        }
        Ok(table)
    }

    /// Links `scans`, those of the selections in a copy of `definition`, to the first copy's.
    fn record_selections(&mut self, definition: &'a ast::Cte, scans: Vec<ColumnId>) {
        let mut copies = self.first_copies.iter();
        let Some((_, first_scans)) = copies.find(|(x, _)| std::ptr::eq(*x, definition)) else {
            return self.first_copies.push((definition, scans));
        };
        for (scan, first_scan) in scans.into_iter().zip(first_scans) {
            let origins = &mut self.selection_origins;
            let origin = *origins.entry(*first_scan).or_insert(*first_scan);
            origins.insert(scan, origin);
        }
    }
}

fn apply_alias(table: &mut Table, alias: &ast::TableAlias) -> Result<()> {
    let has_string = [&alias.name]
        .into_iter()
        .chain(alias.columns.iter().map(|column| &column.name))
        .any(|name| name.quote_style == Some('\''));
    if has_string
        || alias.at.is_some()
        || alias
            .columns
            .iter()
            .any(|column| column.data_type.is_some())
    {
        bail!(Syntax, "syntax error in the alias {alias}");
    }
    table.columns.retain(|column| !column.needs_qualifier);
    if alias.columns.len() > table.columns.len() {
        bail!(
            Syntax,
            "{} has {} columns, but {} are named",
            alias.name,
            table.columns.len(),
            alias.columns.len()
        );
    }
    for (index, column) in table.columns.iter_mut().enumerate() {
        column.table = Some(Qualifier::from_alias(&alias.name));
        if let Some(definition) = alias.columns.get(index) {
            column.name = normalize_identifier(&definition.name);
        }
    }
    Ok(())
}

/// Returns the column names of `USING` or `NATURAL`.
fn list_shared_names(constraint: &JoinConstraint, left: &Table, right: &Table) -> Vec<String> {
    match constraint {
        JoinConstraint::Using(names) => names
            .iter()
            .filter_map(|name| name.0.last()?.as_ident())
            .map(normalize_identifier)
            .collect(),
        JoinConstraint::Natural => {
            let is_shared = |column: &&ScopeColumn| {
                !column.needs_qualifier
                    && right.columns.iter().any(|other| other.name == column.name)
            };
            left.columns
                .iter()
                .filter(is_shared)
                .map(|column| column.name.clone())
                .collect()
        }
        _ => Vec::new(),
    }
}

fn hide_column(table: &mut Table, name: &str) -> Result<Scalar> {
    let mut matches = table
        .columns
        .iter_mut()
        .filter(|column| column.name == name && !column.needs_qualifier);
    let (Some(column), None) = (matches.next(), matches.next()) else {
        bail!(
            UndefinedColumn,
            "column {name:?} of USING must occur exactly once in each table"
        );
    };
    column.needs_qualifier = true;
    Ok(column.value.clone())
}
