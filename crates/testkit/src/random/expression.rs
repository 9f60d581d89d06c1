//! The grammar of expressions and aggregates.
//!
//! In a template, `<x>` is replaced by an expression of the kind `x`, `<#x>` by a constant of it,
//! and `<a|b>` by one of the alternatives. `T` is one kind throughout a template.

use super::{Kind, Workload};

#[rustfmt::skip]
const BOOLEAN: &[&str] = &[
    "(<T> <cmp> <#T>)", "(<T> <cmp> <#T>)", "(<T> <cmp> <#T>)", "(<#T> <cmp> <T>)", "(<T> <cmp> <T>)", "(<int> <cmp> <dec>)",
    "(<int> <cmp> <#dec>)", "(<time> <cmp> <#date>)", "(<time> >= <#date>)", "(<date> <cmp> <#time>)", "(<T> <|NOT> BETWEEN <#T> AND <#T>)",
    "(<T> <|NOT> IN (<#T>, <#T>, <#T>))", "(<T> <|NOT> IN (<#T>, NULL))", "(<T> IN (<T>, <#T>))", "(<T> IS <|NOT> NULL)",
    "(<T> IS <|NOT> DISTINCT FROM <T>)", "(<bool> AND <bool>)", "(<bool> OR <bool>)", "(<bool> OR <bool>)", "(NOT <bool>)",
    "(<bool> IS <|NOT> <TRUE|FALSE>)", "(<text> <|NOT> <LIKE|ILIKE> '<a%|%b%|_|b\\%|%_c|%ó%>')", "starts_with(<text>, 'a')",
    "(<text> <~|!~|~*> '^[ab]+$')", "(<text> ~* '<\\w\\W|Ż|^.\\y|[[:upper:]]{2}>')",
    "(<|NOT> <int> <+|-|*> <int> <cmp> - <int> <|IS NULL|ISNULL|IS NOT TRUE> <AND|OR> <|NOT> <bool> <AND|OR> <bool>)",
    "(<bool> = <text> <concat> <text> <~|LIKE> 'a')", "(<int> BETWEEN <#int> - 3 AND <int> + 1 AND <bool> = <int> IN (1, 2))",
];
#[rustfmt::skip]
const INTEGER: &[&str] = &[
    "(<int> <+|-|*> <int>)", "(<int> <+|-|*> <#int>)", "(<int> </|%> <2|7|(-3)|60>)", "(<int> / nullif(<int>, 0))", "abs(<int>)",
    "(-<int>)", "(<|-> <int> <+|-|*> <|-> <int> </|%|*> <2|7> <+|-|*> <int>)", "(- <2|3> ^ 2 * <int>)::bigint",
    "(<dec>)::bigint", "(<bool>)::int", "length(<text>)", "strpos(<text>, 'b')", "(<date> - <date>)",
    "extract(<year|month|day|dow|isodow|doy|week|quarter|isoyear> FROM <<date>|<time>>)::int", "extract(<hour|minute> FROM <time>)::int",
];
#[rustfmt::skip]
const DECIMAL: &[&str] = &[
    "(<dec> <+|-|*> <dec>)", "(<dec> <+|-|*> <int>)", "(<dec> * <#dec>)", "(<int>)::numeric", "(<dec> % <2|0.7>)", "<abs|sign|floor|ceil|round|trunc>(<dec>)",
    "<round|trunc>(<dec>, <0|1|3|-1>)", "<floor|ceil|round>(<<int>|<dec>> / <60.0|2.5|3.0>)", "round(<dec> / <7|0.3>, 2)", "(<dec>)::numeric(30,1)",
    "extract(<epoch|second|hour|month> FROM <time>)", "extract(epoch FROM <time> - <time>)",
];
#[rustfmt::skip]
const TEXT: &[&str] = &[
    "<lower|upper|reverse|trim>(<text>)", "<left|right>(<text>, <1|2|-1>)", "substr(<text>, <0|1|2>, 2)", "(<text> <concat> <<text>|<int>|<date>>)",
    "replace(<text>, 'a', 'xy')", "split_part(<text>, ' ', <1|2|-1>)", "concat(<text>, '-', <int>)", "(<<int>|<date>|<bool>>)::text",
    "to_char(<time>, '<YYYY-MM|IYYY-IW|HH24:MI|Dy DD Mon|SSSS|FMDay, Month W|HH12 am|yyyy\"q\"Q|SS.US>')", "CASE WHEN <int> <cmp> <#int> THEN 'low' WHEN <bool> THEN 'mid' <|ELSE 'high'> END",
];
#[rustfmt::skip]
const DATE: &[&str] = &["(<time>)::date", "(<time>)::date", "(<date> <+|-> <1|30>)", "date_trunc('<week|month|year>', <date>)::date"];
#[rustfmt::skip]
const TIMESTAMP: &[&str] = &[
    "date_trunc('<day|day|hour|minute|week|month|month|quarter|year>', <time>)", "(<time> <+|-> INTERVAL '<1 day|90 minutes|1 month|1 year 2 days>')",
    "(<date> + INTERVAL '<12 hours|1 month>')", "(<date>)::timestamp", "(<time> AT TIME ZONE '<zone>')",
    "date_trunc('<day|month>', <time> AT TIME ZONE '<zone>')", "date_trunc('<hour|hour|day|week>', <time>, '<zone>')",
    "date_bin('<15 minutes|7 days>', <time>, <#time>)",
];
#[rustfmt::skip]
const ANY_KIND: &[&str] = &[
    "CASE WHEN <bool> THEN <T> ELSE <T> END", "CASE WHEN <bool> THEN <T> END", "CASE WHEN <bool> THEN <#T> WHEN <bool> THEN <T> ELSE <#T> END",
    "CASE <int> WHEN <#int> THEN <T> ELSE <#T> END", "coalesce(<T>, <T>)", "coalesce(<T>, <#T>)", "nullif(<T>, <#T>)", "<greatest|least>(<T>, <T>)",
];
/// Aggregates whose results are exact numbers, so that they can be compared and sorted.
#[rustfmt::skip]
pub const EXACT_AGGREGATES: &[&str] = &[
    "count(*)", "count(*)", "count(<T>)", "count(DISTINCT <T>)", "sum(<num>)", "sum(<num>)", "<min|max>(<num>)", "sum((<bool>)::int)",
    "sum(CASE WHEN <bool> THEN <num> <|ELSE 0> END)", "sum(CASE WHEN <bool> THEN <1|2> ELSE <0|-1> END)", "count(CASE WHEN <bool> THEN 1 END)",
    "percentile_disc(<0|0.25|0.5|0.875|1>) WITHIN GROUP (ORDER BY <num> <||DESC>)", "sum(DISTINCT <int>)",
];
#[rustfmt::skip]
pub const OTHER_AGGREGATES: &[&str] = &[
    "avg(<num>)", "avg(<num>)", "avg(CASE WHEN <bool> THEN <1|1.0|<num>> ELSE 0 END)", "avg((<bool>)::int)", "<sum|avg>(<num> / <60.0|0.7>)",
    "<sum|avg>((<num>)::float8)", "<min|max>(<<text>|<date>|<time>>)", "<bool_and|bool_or>(<bool>)", "<var_samp|var_pop|stddev|stddev_pop>(<num>)",
    "<variance|avg>(DISTINCT <int>)", "percentile_cont(<0|0.1|0.5|0.9|1>) WITHIN GROUP (ORDER BY <num> <||DESC>)",
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY <<text>|<time>>)", "<covar_pop|covar_samp|corr>(<int> % 100, <int> % 10)", "<sum|min|max>(<time> - <time>)",
];

impl Workload {
    /// Returns an expression with at most `depth` levels of operators.
    pub(super) fn generate_expression(&mut self, kind: Kind, depth: usize) -> String {
        if depth == 0 || kind != Kind::Boolean && self.draw(0.45) {
            let mut columns = Vec::from_iter(
                self.scope
                    .iter()
                    .filter(|column| column.kind == kind)
                    .cloned(),
            );
            let is_shared = |role| ["dimensions", "measures", "time_column"].contains(&role);
            if self.is_simple && columns.iter().any(|column| is_shared(column.role)) {
                columns.retain(|column| is_shared(column.role));
            }
            return self.pick(&columns).name;
        }
        let templates = match kind {
            _ if self.draw(0.15) => return self.pick_and_expand(ANY_KIND, kind, depth - 1),
            Kind::Boolean => BOOLEAN,
            Kind::Integer => INTEGER,
            Kind::Decimal => DECIMAL,
            Kind::Text => TEXT,
            Kind::Date => DATE,
            Kind::Timestamp => TIMESTAMP,
        };
        let operand_kind = self.pick(&Kind::ALL);
        self.pick_and_expand(templates, operand_kind, depth - 1)
    }

    /// Returns a call from `templates`, sometimes with a `FILTER` clause.
    pub(super) fn generate_aggregate(&mut self, templates: &[&str]) -> String {
        let (kind, depth) = (self.pick(&Kind::ALL), self.pick_depth());
        let call = self.pick_and_expand(templates, kind, depth);
        if self.draw(0.2) {
            format!("{call} FILTER (WHERE {})", self.generate_predicate())
        } else {
            call
        }
    }

    pub(super) fn generate_predicate(&mut self) -> String {
        let depth = self.pick_depth() + 1;
        self.generate_expression(Kind::Boolean, depth)
    }

    pub(super) fn pick_depth(&mut self) -> usize {
        self.pick(if self.is_simple {
            &[0, 0, 0, 1]
        } else {
            &[0, 1, 1, 2]
        })
    }

    pub(super) fn pick_and_expand(
        &mut self,
        templates: &[&str],
        kind: Kind,
        depth: usize,
    ) -> String {
        let template = self.pick(templates);
        self.expand_template(template, kind, depth)
    }

    pub(super) fn expand_template(
        &mut self,
        mut template: &str,
        kind: Kind,
        depth: usize,
    ) -> String {
        let mut output = String::new();
        while let Some((text, rest)) = template.split_once('<') {
            let (alternatives, rest) = split_alternatives(rest);
            output += text;
            output += &match alternatives.as_slice() {
                [name] => self.expand_placeholder(name, kind, depth),
                _ => self.pick_and_expand(&alternatives, kind, depth),
            };
            template = rest;
        }
        output + template
    }

    fn expand_placeholder(&mut self, name: &str, template_kind: Kind, depth: usize) -> String {
        let kind = match name.trim_start_matches('#') {
            "cmp" => return self.pick(&["=", "<>", "<", "<=", ">", ">="]).into(),
            "concat" => return "||".into(),
            "zone" => {
                return self
                    .pick(&[
                        "Europe/Amsterdam",
                        "America/New_York",
                        "UTC",
                        "CET",
                        "Asia/Kathmandu",
                        "Australia/Lord_Howe",
                    ])
                    .into();
            }
            "T" => template_kind,
            "bool" => Kind::Boolean,
            "int" => Kind::Integer,
            "dec" => Kind::Decimal,
            "num" => self.pick(&[Kind::Integer, Kind::Decimal]),
            "text" => Kind::Text,
            "date" => Kind::Date,
            "time" => Kind::Timestamp,
            _ => panic!("the template has the unknown placeholder {name:?}"),
        };
        match kind {
            _ if name.starts_with('#') => self.generate_constant(kind),
            Kind::Boolean if depth == 0 && self.draw(0.6) => self.generate_expression(kind, 1),
            _ => self.generate_expression(kind, depth),
        }
    }
}

/// Splits the text after a `<` into its alternatives, and what follows the matching `>`.
fn split_alternatives(text: &str) -> (Vec<&str>, &str) {
    let (mut alternatives, mut start, mut nesting) = (Vec::new(), 0, 0);
    for (offset, character) in text.char_indices() {
        match (character, nesting) {
            ('|' | '>', 0) => {
                alternatives.push(&text[start..offset]);
                start = offset + 1;
                if character == '>' {
                    break;
                }
            }
            ('<', _) => nesting += 1,
            ('>', _) => nesting -= 1,
            _ => {}
        }
    }
    (alternatives, &text[start..])
}
