//! `GRANT` and `REVOKE`.

use std::collections::BTreeSet;

use sqlparser::{keywords::Keyword, parser::Parser, tokenizer::Token};
use tallyhouse_ledger::{AggregateTerms, Grant, Grantee, Privilege};
use tallyhouse_plan::{AggregatePolicy, ContributorMinimum, Suppression};
use tallyhouse_schema::TableSchema;

use super::{
    options::{Options, resolve_columns},
    parser::{parse_fully, parse_name},
};
use crate::{
    SqlState, TableName, TimeInterval,
    error::{Result, bail},
    explain::describe_expression,
};

const OPTION_NAMES: [&str; 13] = [
    "min_group_size",
    "min_contributors",
    "contributor_column",
    "dimension_sets",
    "time_granularity",
    "max_cells",
    "distinct_counts",
    "percentiles",
    "min_max",
    "measure_thresholds",
    "expressions",
    "price",
    "query_budget",
];

/// `GRANT privileges ON table TO grantees [WITH (options)]`.
#[derive(Debug, Clone, PartialEq)]
pub struct GrantStatement {
    pub table: TableName,
    pub grantees: Vec<Grantee>,
    privileges: Vec<Privilege>,
    options: Options,
}

impl GrantStatement {
    /// Returns one grant for each privilege, with the options resolved against the table's schema.
    pub fn to_grants(&self, schema: &TableSchema) -> Result<Vec<Grant>> {
        let to_grant = |privilege: &Privilege| {
            Ok(match privilege {
                Privilege::Insert => Grant::Insert,
                Privilege::Select => Grant::Select,
                Privilege::Aggregate => Grant::Aggregate(AggregateTerms {
                    policy: build_policy(&self.options, schema)?,
                    price: self.options.get_value("price")?.unwrap_or(0),
                    query_budget: self.options.get_value("query_budget")?,
                }),
            })
        };
        self.privileges.iter().map(to_grant).collect()
    }
}

pub(super) fn parse_grant(parser: &mut Parser) -> Result<GrantStatement> {
    let (privileges, table, grantees) = parse_target(parser, Keyword::TO)?;
    let options = Options::parse(parser, &OPTION_NAMES)?;
    if !options.is_empty() && privileges != [Privilege::Aggregate] {
        bail!(
            InvalidParameter,
            "WITH options apply only to a grant of AGGREGATE alone"
        );
    }
    Ok(GrantStatement {
        table,
        grantees,
        privileges,
        options,
    })
}

/// Parses `privileges ON [TABLE] table <preposition> grantees`.
pub(super) fn parse_target(
    parser: &mut Parser,
    preposition: Keyword,
) -> Result<(Vec<Privilege>, TableName, Vec<Grantee>)> {
    let mut privileges = BTreeSet::new();
    for word in parser.parse_comma_separated(Parser::parse_identifier)? {
        match word.value.to_ascii_uppercase().as_str() {
            "INSERT" => privileges.extend([Privilege::Insert]),
            "SELECT" => privileges.extend([Privilege::Select]),
            "AGGREGATE" => privileges.extend([Privilege::Aggregate]),
            "ALL" if preposition == Keyword::FROM => {
                let _ = parser.parse_keyword(Keyword::PRIVILEGES);
                privileges.extend([Privilege::Insert, Privilege::Select, Privilege::Aggregate]);
            }
            _ => bail!(
                Unsupported,
                "the privilege {word} is not supported; expected INSERT, SELECT or AGGREGATE"
            ),
        }
    }
    parser.expect_keyword(Keyword::ON)?;
    let _ = parser.parse_keyword(Keyword::TABLE);
    let table = parse_name(parser)?;
    parser.expect_keyword(preposition)?;
    let parse_grantee = |token: Token| match &token {
        Token::Word(word) if word.keyword == Keyword::PUBLIC => Ok(Grantee::Public),
        _ => match token.to_string().trim_matches(['\'', '"']).parse() {
            Ok(identity) => Ok(Grantee::Key(identity)),
            Err(_) => bail!(
                InvalidParameter,
                "the grantee {token} is neither PUBLIC nor a quoted identity of 64 hexadecimal digits"
            ),
        },
    };
    let tokens = parser.parse_comma_separated(|parser| Ok(parser.next_token().token))?;
    Ok((
        Vec::from_iter(privileges),
        table,
        tokens
            .into_iter()
            .map(parse_grantee)
            .collect::<Result<_>>()?,
    ))
}

fn build_policy(options: &Options, schema: &TableSchema) -> Result<AggregatePolicy> {
    let default = AggregatePolicy::default();
    let find_columns = |list| resolve_columns(list, |name| schema.find_column(name));
    let contributor_columns = find_columns(options.get_text("contributor_column").unwrap_or(""))?;
    let contributors = match (
        contributor_columns.as_slice(),
        options.get_value("min_contributors")?,
    ) {
        ([], None) => None,
        ([column], Some(min_count)) => Some(ContributorMinimum {
            column: *column,
            min_count,
        }),
        _ => bail!(
            InvalidParameter,
            "min_contributors and one contributor_column must be given together"
        ),
    };
    let split_list = |name| {
        options
            .get_text(name)
            .unwrap_or("")
            .split(';')
            .filter(|item| !item.trim().is_empty())
    };
    let lower_expression = |sql| {
        crate::lower::lower_named_expression(
            &parse_fully(sql, |parser| Ok(parser.parse_expr()?))?,
            schema,
        )
    };
    let is_enabled = |name| options.get_value(name).map(|value| value == Some(true));
    let policy = AggregatePolicy {
        suppression: Suppression {
            min_group_size: options
                .get_value("min_group_size")?
                .unwrap_or(default.suppression.min_group_size),
            contributors,
        },
        dimension_sets: split_list("dimension_sets")
            .map(|set| Ok(BTreeSet::from_iter(find_columns(set)?)))
            .collect::<Result<_>>()?,
        time_granularity_seconds: options
            .get_text("time_granularity")
            .map_or(Ok(default.time_granularity_seconds), parse_granularity)?,
        max_cells: options.get_value("max_cells")?.unwrap_or(default.max_cells),
        allows_distinct_counts: is_enabled("distinct_counts")?,
        allows_percentiles: is_enabled("percentiles")?,
        allows_min_max: is_enabled("min_max")?,
        allows_measure_thresholds: is_enabled("measure_thresholds")?,
        expressions: split_list("expressions")
            .map(lower_expression)
            .collect::<Result<_>>()?,
    };
    policy
        .validate(schema)
        .map_err(|reason| SqlState::InvalidParameter.with_message(reason))?;
    Ok(policy)
}

/// Returns the options of `policy` that differ from the defaults, besides `min_group_size`.
pub fn describe_options(policy: &AggregatePolicy, schema: &TableSchema) -> String {
    let default = AggregatePolicy::default();
    let get_name = |index: &u16| schema.get_column(*index).map_or("?", |column| &column.name);
    let format_set = |set: &BTreeSet<_>| Vec::from_iter(set.iter().map(get_name)).join(", ");
    let sets = Vec::from_iter(policy.dimension_sets.iter().map(format_set));
    let expressions = (policy.expressions.iter()).map(|x| describe_expression(x, schema));
    let mut options = Vec::from_iter(policy.suppression.contributors.map(|minimum| {
        let (count, name) = (minimum.min_count, get_name(&minimum.column));
        format!("min_contributors = {count}, contributor_column = '{name}'")
    }));
    for (name, items) in [
        ("dimension_sets", sets),
        ("expressions", expressions.collect()),
    ] {
        options.extend((!items.is_empty()).then(|| format!("{name} = '{}'", items.join("; "))));
    }
    if policy.time_granularity_seconds != default.time_granularity_seconds {
        let seconds = policy.time_granularity_seconds;
        options.push(format!("time_granularity = '{seconds} seconds'"));
    }
    if policy.max_cells != default.max_cells {
        options.push(format!("max_cells = {}", policy.max_cells));
    }
    for (name, is_enabled) in [
        ("distinct_counts", policy.allows_distinct_counts),
        ("percentiles", policy.allows_percentiles),
        ("min_max", policy.allows_min_max),
        ("measure_thresholds", policy.allows_measure_thresholds),
    ] {
        options.extend(is_enabled.then(|| format!("{name} = true")));
    }
    options.join(", ")
}

/// Parses a unit such as `hour`, or an interval such as `15 minutes`, to seconds.
fn parse_granularity(text: &str) -> Result<u32> {
    let interval = TimeInterval::parse(text).or_else(|| TimeInterval::parse(&format!("1 {text}")));
    let microseconds = interval
        .map(TimeInterval::to_microseconds)
        .filter(|microseconds| microseconds % 1_000_000 == 0);
    match microseconds.and_then(|microseconds| u32::try_from(microseconds / 1_000_000).ok()) {
        Some(seconds) => Ok(seconds),
        None => bail!(
            InvalidParameter,
            "invalid time_granularity {text:?}; expected whole seconds, such as 'hour' or '15 minutes'"
        ),
    }
}
