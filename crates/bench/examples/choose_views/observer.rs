//! Describes queries as a coordinator would, over a sample that stands for a larger table.

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use futures::executor::block_on;
use parking_lot::Mutex;
use rayon::prelude::*;
use tallyhouse_advisor::{ObservedQuery, RowSample, ViewSupport, Window};
use tallyhouse_circuit::{QueryCircuit, split::PartId};
use tallyhouse_plan::{Expr, MAX_SAMPLE_ROWS, QueryPlan, RowFacts, ViewDefinition};
use tallyhouse_primitives::{Geometry, Identity};
use tallyhouse_schema::{EncodedRows, Layout, Role};
use tallyhouse_sql::{Statement, TableInfo, parse_statement, split_statements};
use tallyhouse_testkit::User;
use tallyhouse_views::ViewLayout;

use crate::database::Database;

/// The sample is cut into this many parts, which stand for segments. A few rows of each are tested.
const PART_COUNT: usize = 256;
const ROWS_PER_PART: usize = 32;
const BUYER_COUNT: usize = 32;

type Labels = Vec<(String, usize)>;

pub struct Observer {
    database: Mutex<Database>,
    pub info: Arc<TableInfo>,
    pub sample: RowSample,
    layout: Layout,
    rows: EncodedRows,
    /// Each with whether it is a default index.
    pub indexes: Vec<(ViewLayout, bool)>,
    declared_views: Vec<ViewLayout>,
    windows: Mutex<HashMap<Vec<Expr>, Window>>,
}

/// One plan, and the views that the schema declares.
struct DeclaredViews<'a> {
    circuit: &'a QueryCircuit,
    facts: RowFacts,
    layouts: &'a [ViewLayout],
}

impl DeclaredViews<'_> {
    fn can_answer(&self, circuit: &QueryCircuit) -> bool {
        (self.layouts.iter()).any(|view| view.can_answer(circuit, &self.facts))
    }
}

impl ViewSupport for DeclaredViews<'_> {
    fn has_declared_view(&self, part: Option<&PartId>) -> bool {
        match part {
            Some(id) => (self.circuit.derive_part(id)).is_ok_and(|part| self.can_answer(&part)),
            None => self.can_answer(self.circuit),
        }
    }

    fn accepts_view(&self, _part: Option<&PartId>, _view: QueryPlan) -> bool {
        true
    }
}

impl Observer {
    pub fn load(script: &str, files: &[(String, PathBuf)]) -> anyhow::Result<Self> {
        let (database, batch) = Database::load(script, files, 1)?;
        let (info, mut declared_views) = (database.get_info()?, Vec::new());
        let columns = info.schema.iter_columns().filter(|(_, column)| {
            column.role != Role::Identifier
                && !column.is_hidden()
                && !script.contains(&format!("_{}_default_idx", column.name))
        });
        let mut indexes = Vec::from_iter(columns.filter_map(|(index, _)| {
            let definition = ViewDefinition::for_index(String::new(), vec![Expr::Value(index)]);
            Some((
                ViewLayout::new(Geometry::DEFAULT, &info.schema, &definition).ok()?,
                true,
            ))
        }));
        for sql in split_statements(script)? {
            let definition = match parse_statement(sql) {
                Ok(Statement::CreateView { query, .. }) => {
                    block_on(query.define_view(&database.reference.get_catalog(User::Owner)))?.1
                }
                Ok(Statement::CreateIndex { definition, .. }) => {
                    definition.define_view(&info.schema, sql.into())?
                }
                _ => continue,
            };
            let layout = ViewLayout::new(Geometry::DEFAULT, &info.schema, &definition)?;
            match layout.get_rollup() {
                Some(_) => declared_views.push(layout),
                None => indexes.push((layout, false)),
            }
        }
        let (rows, layout) = (
            batch.encode(&info.schema, &info.dictionaries)?,
            Layout::new(&info.schema),
        );
        let first_row = rows.row_count.saturating_sub(MAX_SAMPLE_ROWS as usize);
        let sample = RowSample::new(&info.schema, rows.row_count - first_row, |column, row| {
            (layout.get_column(column)?).read_row(|x| rows.get_vector(x), first_row + row)
        });
        Ok(Self {
            database: database.into(),
            info,
            sample,
            layout,
            rows,
            indexes,
            declared_views,
            windows: Mutex::default(),
        })
    }

    /// Returns the plans that read rows, and the label of each query with its number of those. A repeated query is
    /// cached, and a declared materialized view is cheap, so they have none.
    pub fn observe_file(&self, path: &Path) -> anyhow::Result<(Vec<ObservedQuery>, Labels)> {
        let (text, mut seen) = (fs::read_to_string(path)?, HashSet::new());
        let lines = Vec::from_iter(text.lines().map(|line| (line, seen.insert(line))));
        let observe_line = |(index, (line, is_new)): (usize, (&str, bool))| {
            let (label, sql) = line.split_once('\t').context("a query has no label")?;
            let plans = is_new
                .then(|| self.database.lock().plan_query(sql))
                .transpose();
            let buyer = Identity([(index % BUYER_COUNT) as u8; 32]);
            let plans = plans.with_context(|| sql.to_owned())?.into_iter().flatten();
            let observed = Vec::from_iter(plans.filter_map(|plan| self.observe_plan(buyer, &plan)));
            anyhow::Ok(((label.to_owned(), observed.len()), observed))
        };
        let observed = lines.into_par_iter().enumerate().map(observe_line);
        let (labels, observed): (_, Vec<_>) = observed.collect::<anyhow::Result<_>>()?;
        Ok((observed.concat(), labels))
    }

    fn observe_plan(&self, buyer: Identity, plan: &QueryPlan) -> Option<ObservedQuery> {
        let TableInfo {
            schema,
            dictionaries,
            days,
            ..
        } = &*self.info;
        let get_max_code = |column| dictionaries.get(&column).map_or(0, |x| x.len());
        let circuit =
            QueryCircuit::new(Geometry::DEFAULT, plan, schema, get_max_code, Some(*days)).ok()?;
        let mut facts = RowFacts::default();
        facts.days.extend(self.info.other_days.clone());
        facts
            .days
            .extend(schema.find_time_column().map(|(index, _)| (index, *days)));
        let declared = DeclaredViews {
            circuit: &circuit,
            facts,
            layouts: &self.declared_views,
        };
        let observer = tallyhouse_advisor::Observer {
            sample: &self.sample,
            layouts: self.indexes.iter().map(|(layout, _)| layout).collect(),
        };
        observer.observe_circuit(buyer, &circuit, &self.find_window(plan), &declared)
    }

    fn find_window(&self, plan: &QueryPlan) -> Window {
        let mut conjuncts = plan.filter.clone().into_conjuncts();
        conjuncts.retain(|conjunct| {
            match (conjunct, &Vec::from_iter(conjunct.list_columns())[..]) {
                (Expr::Step(..), [column]) => (self.info.schema.get_column(*column))
                    .is_some_and(|x| x.data_type.ticks_per_day().is_some()),
                _ => false,
            }
        });
        let known = self.windows.lock().get(&conjuncts).cloned();
        known.unwrap_or_else(|| {
            let window = self.evaluate_window(&conjuncts);
            self.windows.lock().insert(conjuncts, window.clone());
            window
        })
    }

    /// Each of `conjuncts` compares one date or timestamp.
    fn evaluate_window(&self, conjuncts: &[Expr]) -> Window {
        let mut parts = vec![Some(Vec::new()); PART_COUNT];
        for conjunct in conjuncts {
            let column = conjunct.list_columns().pop_first().unwrap_or_default();
            for (index, part) in parts.iter_mut().enumerate() {
                let rows = (index * self.rows.row_count / PART_COUNT..).take(ROWS_PER_PART);
                let layout = &self.layout.columns()[usize::from(column)];
                let values =
                    rows.filter_map(|row| layout.read_row(|x| self.rows.get_vector(x), row));
                let outcomes = Vec::from_iter(values.map(|x| conjunct.evaluate(&|_| Some(x)) == 1));
                *part = part.take().filter(|_| outcomes.contains(&true));
                if let Some(columns) = part.as_mut().filter(|_| !outcomes.contains(&false)) {
                    columns.push(column);
                }
            }
        }
        Window::from_segments(&parts)
    }
}
