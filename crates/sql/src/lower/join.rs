//! Joins to small tables as look-up tables.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyhouse_plan::{Expr, StepFunction};
use tallyhouse_primitives::I256;

use super::{
    Lowerer,
    domain::{Domain, Key},
};
use crate::{
    Datum,
    error::{Result, bail},
    local::{Context, JoinIndex, Rows},
    logical::{ColumnId, ColumnSet, Comparison, Scalar},
};

const MAX_JOIN_KEYS: usize = 8;
const SEVERAL_MATCHES: &str =
    "a join in which one key matches several rows (unlike IN or EXISTS) cannot be proved";

impl Lowerer<'_> {
    /// Makes the columns of `side` functions of a key of the table, as by a left join, and defines
    /// `marker` as whether a row of `side` matches. Returns the conjuncts that the join does not use.
    pub(super) fn attach_table(
        &mut self,
        side: &Rows,
        conjuncts: &[Scalar],
        marker: ColumnId,
        is_left_join: bool,
    ) -> Result<Vec<Scalar>> {
        let side_columns = ColumnSet::from_iter(side.columns.iter().copied());
        let equalities = Vec::from_iter(
            conjuncts
                .iter()
                .filter_map(|x| x.split_equality(&side_columns)),
        );

        let can_pack = equalities.len() > 1 && self.has_derived_expressions();
        match self.attach_by_one_key(side, conjuncts, marker) {
            result
                if can_pack
                    && result
                        .as_ref()
                        .map_or(true, |unused| is_left_join && !unused.is_empty()) =>
            {
                self.joined_domains.pop_if(|_| result.is_ok());
                let domain = self.build_packed_domain(side, &equalities, marker)?;
                self.joined_domains.push(domain);
                Ok(conjuncts
                    .iter()
                    .filter(|x| x.split_equality(&side_columns).is_none())
                    .cloned()
                    .collect())
            }
            result => result,
        }
    }

    /// Returns the rows of `side` by a mixed-radix key. Each digit is the one-based index of a join
    /// key among its values in `side`, or 0. `equalities` pairs the keys of the table and of `side`.
    fn build_packed_domain(
        &self,
        side: &Rows,
        equalities: &[(&Scalar, &Scalar)],
        marker: ColumnId,
    ) -> Result<Domain> {
        let side_keys = equalities.iter().map(|(_, side_key)| *side_key);
        let side_keys = self
            .evaluator
            .map_rows(side, side_keys, &Context::default())?;
        let (mut input, mut points) = (Expr::Constant(0), vec![I256::ZERO; side.rows.len()]);
        for (key_index, (table_key, _)) in equalities.iter().enumerate() {
            let values = side_keys.iter().map(|keys| &keys[key_index]);
            let labels = Vec::from_iter(BTreeSet::from_iter(
                values.clone().filter(|value| !value.is_null()),
            ));
            let radix = labels.len() as i128 + 1;
            input = input * Expr::Constant(radix) + self.lower_label_index(table_key, &labels)?;
            if !self.bounds.bound_expression(&input)?.fits_bits(i64::BITS)
                || key_index >= MAX_JOIN_KEYS
            {
                bail!(
                    LimitExceeded,
                    "a join has more than {MAX_JOIN_KEYS} keys or 2^64 combinations of them"
                );
            }
            for (point, value) in points.iter_mut().zip(values) {
                *point = *point * radix + find_label_index(&labels, value);
            }
        }
        let mut matches = BTreeMap::new();
        for ((point, keys), row) in points.into_iter().zip(&side_keys).zip(&side.rows) {
            if !keys.iter().any(Datum::is_null) && matches.insert(point, row).is_some() {
                bail!(Unsupported, "{SEVERAL_MATCHES}");
            }
        }
        let add_marker = |row: &[Datum], is_matched| [row, &[Datum::Boolean(is_matched)]].concat();
        let mut rows = vec![add_marker(&vec![Datum::Null; side.columns.len()], false)];
        rows.extend(matches.values().map(|row| add_marker(row, true)));
        let key = Key {
            input,
            validity: Expr::TRUE,
            points: matches.into_keys().collect(),
            is_exhaustive: false,
            is_time: false,
        };
        Ok(Domain {
            key,
            rows: Rows::new([&side.columns[..], &[marker]].concat(), rows).into(),
        })
    }

    /// Lowers [`find_label_index`] of `scalar`.
    fn lower_label_index(&self, scalar: &Scalar, labels: &[&Datum]) -> Result<Expr> {
        if let Some(table) = self.tabulate(scalar).or_else(|| self.tabulate_time(scalar)) {
            return Ok(table?.to_expression(|value| find_label_index(labels, value)));
        }
        let matcher = self.create_matcher(scalar)?;
        let points = labels
            .iter()
            .zip(1..)
            .filter_map(|(label, index)| Some((matcher.encode(label)?, index)));
        let function = StepFunction::from_points(0, points);
        Ok(super::key::zero_if_null(
            matcher.input.apply_step(function),
            &matcher.validity,
        ))
    }

    fn attach_by_one_key(
        &mut self,
        side: &Rows,
        conjuncts: &[Scalar],
        marker: ColumnId,
    ) -> Result<Vec<Scalar>> {
        let side_columns = ColumnSet::from_iter(side.columns.iter().copied());
        let list_other_columns = |conjunct: &Scalar| &conjunct.list_columns() - &side_columns;
        // An equality is the most likely to identify one row.
        let Some(anchor) = conjuncts
            .iter()
            .find(|conjunct| conjunct.split_equality(&side_columns).is_some())
            .or(conjuncts.first())
        else {
            return self.attach_single_row(side, marker).map(|()| Vec::new());
        };
        let (domain, mut used) = match (
            self.find_domain(&list_other_columns(anchor)),
            anchor.split_equality(&side_columns),
        ) {
            (Some(domain), _) => (domain, vec![anchor.clone()]),
            (None, Some((table_key, side_key))) => {
                let (domain, key) = self.build_key_domain(table_key, side, side_key, marker)?;
                (
                    domain,
                    vec![key.compare(Comparison::EQUAL, side_key.clone())],
                )
            }
            (None, None) => bail!(
                Unsupported,
                "a join that has neither an equality nor a condition on one dimension cannot be proved"
            ),
        };
        let others = conjuncts
            .iter()
            .filter(|conjunct| *conjunct != anchor)
            .cloned();
        let (covered, unused): (Vec<_>, Vec<_>) =
            others.partition(|conjunct| domain.covers(&list_other_columns(conjunct)));
        used.extend(covered);
        self.extend_domain(domain, side, &used, marker)
            .map(|()| unused)
    }

    /// Attaches a table without a join condition, which must have at most one row.
    fn attach_single_row(&mut self, side: &Rows, marker: ColumnId) -> Result<()> {
        let key = Key::create_constant();
        self.extend_domain(
            Domain {
                key,
                rows: Rows::new(Vec::new(), vec![Vec::new()]).into(),
            },
            side,
            &[],
            marker,
        )
    }

    /// Returns the domain of the values of `table_key` that occur in `side`. Its one column, which
    /// is also returned, temporarily has the identifier `marker`.
    fn build_key_domain(
        &self,
        table_key: &Scalar,
        side: &Rows,
        side_key: &Scalar,
        marker: ColumnId,
    ) -> Result<(Domain, Scalar)> {
        let matcher = self.create_matcher(table_key)?;
        let keys = self
            .evaluator
            .map_rows(side, [side_key].into_iter(), &Context::default())?;
        let mut entries = Vec::from_iter(
            keys.into_iter()
                .filter_map(|key| Some((matcher.encode(&key[0])?, key))),
        );
        entries.sort_unstable_by_key(|(point, _)| *point);
        entries.dedup_by_key(|(point, _)| *point);
        let points = entries.iter().map(|(point, _)| *point).collect();
        let rows = [vec![Datum::Null]]
            .into_iter()
            .chain(entries.into_iter().map(|(_, key)| key))
            .collect();
        let is_time = self
            .table
            .schema
            .find_time_column()
            .is_some_and(|(index, _)| matcher.input.match_divided_column(index).is_some());
        let input = super::key::zero_if_null(matcher.input, &matcher.validity);
        let key = Key {
            input,
            validity: matcher.validity,
            points,
            is_exhaustive: false,
            is_time,
        };
        Ok((
            Domain {
                key,
                rows: Rows::new(vec![marker], rows).into(),
            },
            Scalar::from_column(marker, side_key.sql_type),
        ))
    }

    fn extend_domain(
        &mut self,
        domain: Domain,
        side: &Rows,
        conjuncts: &[Scalar],
        marker: ColumnId,
    ) -> Result<()> {
        let index = JoinIndex::build(self.evaluator, side, conjuncts)?;
        let (root, nulls) = (Context::default(), vec![Datum::Null; side.columns.len()]);
        let Rows {
            mut columns,
            mut rows,
            ..
        } = Arc::unwrap_or_clone(domain.rows);
        let kept_count = if columns == [marker] {
            0
        } else {
            columns.len()
        };
        for row in &mut rows {
            let matches = index.find_matches(self.evaluator, &root.with_row(&columns, row))?;
            if matches.len() > 1 {
                bail!(Unsupported, "{SEVERAL_MATCHES}");
            }
            row.truncate(kept_count);
            row.extend_from_slice(matches.first().map_or(&nulls, |index| &side.rows[*index]));
            row.push(Datum::Boolean(!matches.is_empty()));
        }
        columns.truncate(kept_count);
        columns.extend(side.columns.iter().chain([&marker]));
        self.joined_domains.push(Domain {
            key: domain.key,
            rows: Rows::new(columns, rows).into(),
        });
        Ok(())
    }
}

/// Returns the one-based index of `value` in the sorted `labels`, or 0.
pub fn find_label_index(labels: &[&Datum], value: &Datum) -> i128 {
    labels
        .binary_search(&value)
        .map_or(0, |index| index as i128 + 1)
}
