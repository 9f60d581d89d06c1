//! `GRANT` and `REVOKE`.

use std::collections::BTreeSet;

use sqlparser::{keywords::Keyword, parser::Parser, tokenizer::Token};
use tallyhouse_ledger_types::{AggregateTerms, Grant, Grantee, Privilege};
use tallyhouse_plan::{AggregatePolicy, ContributorMinimum, GrantNoise, format_column_sets};
use tallyhouse_schema::{NoiseMode, Role, TableSchema};

use super::{
    options::{Options, resolve_columns},
    parser::{parse_fully, parse_name},
};
use crate::{
    SqlState, TableName, TimeInterval,
    error::{Result, bail},
    explain::describe_expression,
};

const OPTION_NAMES: [&str; 20] = [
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
    "all_time_columns",
    "arithmetic",
    "identifier_counts",
    "weight_columns",
    "join_columns",
    "exact",
    "all_options",
    "price",
    "query_budget",
];

/// The `max_cells` of `all_options`: the most values that a client holds.
const LARGEST_MAX_CELLS: u32 = 1 << 25;

/// The name of a boolean option, its field, and what it exposes.
type Flag = (
    &'static str,
    fn(&mut AggregatePolicy) -> &mut bool,
    &'static str,
);

const FLAGS: [Flag; 7] = [
    ("distinct_counts", |x| &mut x.allows_distinct_counts, ""),
    (
        "percentiles",
        |x| &mut x.allows_percentiles,
        "the measures of single rows, as percentiles",
    ),
    (
        "min_max",
        |x| &mut x.allows_min_max,
        "the measures and exact times of single rows, as minimums and maximums",
    ),
    (
        "measure_thresholds",
        |x| &mut x.allows_measure_thresholds,
        "the exact measures of single rows, by a search over thresholds",
    ),
    ("arithmetic", |x| &mut x.extensions.allows_arithmetic, ""),
    (
        "identifier_counts",
        |x| &mut x.extensions.allows_identifier_counts,
        "whether sets of rows share an identifier, but not its value",
    ),
    (
        "all_time_columns",
        |x| &mut x.extensions.allows_all_time_columns,
        "",
    ),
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
    /// An omitted option keeps its value in `current`, the grantee's aggregate grant so far.
    pub fn to_grants(
        &self,
        schema: &TableSchema,
        current: Option<&AggregateTerms>,
    ) -> Result<Vec<Grant>> {
        let to_grant = |privilege: &Privilege| {
            Ok(match privilege {
                Privilege::Insert => Grant::Insert,
                Privilege::Select => Grant::Select,
                Privilege::Delete => Grant::Delete,
                Privilege::Update => Grant::Update,
                Privilege::Aggregate => {
                    let terms = match current {
                        Some(terms) => terms.clone(),
                        None => create_default_terms(&self.options, schema)?,
                    };
                    Grant::Aggregate(apply_options(terms, &self.options, schema)?)
                }
            })
        };
        self.privileges.iter().map(to_grant).collect()
    }

    /// Returns whether the statement resets the claims of a grantee with the terms `current`: it has
    /// no options, or widens one. A statement that changes nothing may be a repeated narrowing.
    pub fn resets_claims(&self, schema: &TableSchema, current: Option<&AggregateTerms>) -> bool {
        let is_widened = |previous: &AggregateTerms| {
            apply_options(previous.clone(), &self.options, schema)
                .is_ok_and(|terms| terms.policy.has_wider_option(&previous.policy))
        };
        self.options.is_empty() || current.is_some_and(is_widened)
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
            "DELETE" => privileges.extend([Privilege::Delete]),
            "UPDATE" => privileges.extend([Privilege::Update]),
            "AGGREGATE" => privileges.extend([Privilege::Aggregate]),
            "ALL" if preposition == Keyword::FROM => {
                let _ = parser.parse_keyword(Keyword::PRIVILEGES);
                privileges.extend([
                    Privilege::Insert,
                    Privilege::Select,
                    Privilege::Aggregate,
                    Privilege::Delete,
                    Privilege::Update,
                ]);
            }
            _ => bail!(
                Unsupported,
                "the privilege {word} is not supported; expected INSERT, UPDATE, DELETE, SELECT or AGGREGATE"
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

fn has_default_noise(schema: &TableSchema) -> bool {
    schema.noise_mode() != NoiseMode::Disabled
}

/// Returns the terms of a new grant, before `options` apply.
fn create_default_terms(options: &Options, schema: &TableSchema) -> Result<AggregateTerms> {
    let mut policy = AggregatePolicy::default();
    policy.suppression.is_perturbed = has_default_noise(schema);
    policy.extensions.allows_all_time_columns =
        options.get_value("exact")? == Some(true) || schema.find_duration_columns().is_none();
    Ok(AggregateTerms {
        policy,
        price: 0,
        query_budget: None,
    })
}

/// Turns every opt-in on or off. `join_columns`, `weight_columns` and `expressions` are never turned on.
fn set_all_options(policy: &mut AggregatePolicy, is_enabled: bool, schema: &TableSchema) {
    if !is_enabled {
        // This option is on by default, so it is no opt-in. It must not be turned on either.
        let allows_all_time_columns = policy.extensions.allows_all_time_columns;
        *policy = AggregatePolicy {
            suppression: policy.suppression,
            max_cells: policy.max_cells.min(AggregatePolicy::default().max_cells),
            ..AggregatePolicy::default()
        };
        policy.extensions.allows_all_time_columns = allows_all_time_columns;
        return;
    }
    let dimensions = schema
        .iter_columns()
        .filter(|(_, column)| column.role == Role::Dimension);
    policy.dimension_sets = vec![dimensions.map(|(index, _)| index).collect()];
    (policy.time_granularity_seconds, policy.max_cells) = (1, LARGEST_MAX_CELLS);
    for (_, get_field, _) in FLAGS {
        *get_field(policy) = true;
    }
}

fn apply_options(
    mut terms: AggregateTerms,
    options: &Options,
    schema: &TableSchema,
) -> Result<AggregateTerms> {
    let policy = &mut terms.policy;
    let find_columns = |list| resolve_columns(list, |name| schema.find_column(name));
    let find_set = |list| find_columns(list).map(BTreeSet::from_iter);
    let split_list = |name| {
        Some(
            options
                .get_text(name)?
                .split(';')
                .filter(|item| !item.trim().is_empty()),
        )
    };
    if let Some(is_enabled) = options.get_value("all_options")? {
        set_all_options(policy, is_enabled, schema);
        policy.suppression.is_perturbed = has_default_noise(schema) && !is_enabled;
        policy.extensions.allows_all_time_columns &= is_enabled
            || options.get_value("exact")? == Some(true)
            || schema.find_duration_columns().is_none();
    }
    for (name, get_field, _) in FLAGS {
        options.update_value(name, get_field(policy))?;
    }
    if let Some(is_exact) = options.get_value::<bool>("exact")? {
        policy.suppression.is_perturbed = !is_exact;
    }
    options.update_value("min_group_size", &mut policy.suppression.min_group_size)?;
    options.update_value("max_cells", &mut policy.max_cells)?;
    options.update_value("price", &mut terms.price)?;
    match options.get_text("query_budget") {
        Some(text) if text.eq_ignore_ascii_case("none") => terms.query_budget = None,
        _ => terms.query_budget = options.get_value("query_budget")?.or(terms.query_budget),
    }
    let current = policy.suppression.contributors;
    let columns = match options.get_text("contributor_column") {
        Some(list) => find_columns(list)?,
        None => Vec::from_iter(current.map(|minimum| minimum.column)),
    };
    let min_count = options
        .get_value("min_contributors")?
        .or(current.map(|minimum| minimum.min_count));
    policy.suppression.contributors = match (&columns[..], min_count) {
        ([], None) | (_, Some(0)) => None,
        (&[column], Some(min_count)) => Some(ContributorMinimum { column, min_count }),
        _ => bail!(
            InvalidParameter,
            "min_contributors and one contributor_column must be given together"
        ),
    };
    if let Some(sets) = split_list("dimension_sets") {
        policy.dimension_sets = sets.map(find_set).collect::<Result<_>>()?;
    }
    if let Some(list) = options.get_text("weight_columns") {
        policy.extensions.weight_columns = find_set(list)?;
    }
    if let Some(list) = options.get_text("join_columns") {
        policy.extensions.join_columns = find_set(list)?;
    }
    if let Some(text) = options.get_text("time_granularity") {
        policy.time_granularity_seconds = parse_granularity(text)?;
    }
    if let Some(expressions) = split_list("expressions") {
        let lower_expression = |sql| {
            crate::lower::lower_named_expression(
                &parse_fully(sql, |parser| Ok(parser.parse_expr()?))?,
                schema,
            )
        };
        policy.expressions = expressions.map(lower_expression).collect::<Result<_>>()?;
        check_listed_expressions(policy, schema)?;
    }
    policy
        .validate(schema)
        .map_err(|reason| SqlState::InvalidParameter.with_message(reason))?;
    Ok(terms)
}

/// Refuses a listed expression that no query could use under row noise.
fn check_listed_expressions(policy: &AggregatePolicy, schema: &TableSchema) -> Result<()> {
    let has_only_sums =
        policy.get_noise(schema) == GrantNoise::Rows && policy.list_true_value_options().is_empty();
    match (policy.expressions.iter()).find(|x| has_only_sums && !x.has_estimated_sum(schema)) {
        Some(expression) => bail!(
            InvalidParameter,
            "a grant with noise cannot sum the expression {}, which is no polynomial of degree 2 in measures; store it in a measure column of its own, or grant it WITH (exact = true)",
            describe_expression(expression, schema)
        ),
        None => Ok(()),
    }
}

/// Returns what a grant with noise guarantees on a table with row noise, and its unlimited dimension.
pub fn describe_row_noise(schema: &TableSchema) -> Option<String> {
    let noise = schema.row_noise()?;
    let unlimited = BTreeSet::from_iter(noise.unlimited_dimension);
    let name = format_column_sets([&unlimited], schema);
    let parts = [
        schema.iter_perturbations().next().map(|_| {
            format!(
                "under a grant with noise, counts are exact, and buyers learn at most which bucket holds each version of a measure (buckets span a ratio of {}, and more near zero){}",
                noise.ratio.get_value(),
                match schema.iter_perturbations().any(|(_, x)| x.threshold.is_some()) {
                    true => ", and odds of about 2 to 1 for its side of the listed thresholds",
                    false => "",
                }
            )
        }),
        (!name.is_empty()).then(|| format!("the table's unlimited dimension is {name}")),
    ];
    (parts.into_iter().flatten()).reduce(|first, second| format!("{first}; {second}"))
}

/// Returns the warnings for the terms of `policy` that weaken the guarantee of row noise.
pub fn list_noise_warnings(policy: &AggregatePolicy, schema: &TableSchema) -> Vec<String> {
    let mut warnings = Vec::new();
    let options = policy.list_true_value_options();
    let has_measures = schema.iter_perturbations().next().is_some();
    if has_measures && !options.is_empty() {
        warnings.push(format!(
            "this grant voids that guarantee, because it reads true values through {}",
            options.join(", ")
        ));
    }
    if let Some(times) = schema.find_duration_columns()
        && policy.extensions.allows_all_time_columns
    {
        warnings.push(format!(
            "buyers can recover each row's {} to {} s, and so any measure that is a duration between them, unless the grant has all_time_columns = false",
            format_column_sets([&times], schema),
            policy.time_granularity_seconds
        ));
    }
    let mut others = policy.list_unlimited_dimensions(schema);
    let mut columns = others.iter().filter_map(|x| schema.get_column(*x));
    if let Some(column) = columns.find(|x| x.data_type.ticks_per_day().is_some())
        && let Some((_, time_column)) = schema.find_time_column().filter(|_| has_measures)
    {
        warnings.push(format!(
            "buyers can recover each row's {} and {}, and so any measure that is a duration between them",
            column.name, time_column.name
        ));
    }
    others.retain(|x| Some(*x) != schema.row_noise().and_then(|x| x.unlimited_dimension));
    let names = format_column_sets([&others], schema);
    warnings.extend((!names.is_empty()).then(|| {
        format!(
            "this grant makes {names} unlimited, and a second unlimited dimension lets buyers join single rows on their perturbed values"
        )
    }));
    warnings
}

impl GrantStatement {
    /// Returns the notice of a grant: its guarantee under row noise, and what it exposes.
    pub fn describe_grant(policy: &AggregatePolicy, schema: &TableSchema) -> Option<String> {
        let mut parts = Vec::new();
        if policy.get_noise(schema) == GrantNoise::Rows {
            parts.extend(describe_row_noise(schema));
            parts.extend(list_noise_warnings(policy, schema));
        }
        parts.extend(Self::describe_exposure(policy, schema));
        (!parts.is_empty()).then(|| parts.join("; "))
    }

    /// Returns what the opt-ins of `policy` let a buyer learn about single rows, if anything.
    fn describe_exposure(policy: &AggregatePolicy, schema: &TableSchema) -> Option<String> {
        let mut policy = policy.clone();
        let dimensions = BTreeSet::from_iter(policy.dimension_sets.iter().flatten().copied());
        let (seconds, names) = (
            policy.time_granularity_seconds,
            format_column_sets([&dimensions], schema),
        );
        let parts = [
            (!policy.suppression.is_perturbed).then(|| "measures".to_owned()),
            (dimensions.len() > 1).then(|| format!("times to {seconds} s, and {names}")),
        ];
        let parts = Vec::from_iter(parts.into_iter().flatten()).join(", ");
        let mut items = Vec::new();
        if !parts.is_empty() {
            items.push(format!(
                "a single row's {parts}, from the difference of two answers"
            ));
        }
        for (_, get_field, exposure) in FLAGS {
            items.extend(
                (*get_field(&mut policy) && !exposure.is_empty()).then(|| exposure.to_owned()),
            );
        }
        let weights = format_column_sets([&policy.extensions.weight_columns], schema);
        items.extend((!weights.is_empty()).then(|| {
            format!("the sums by {weights} within a shown group, however few rows they cover")
        }));
        let keys = format_column_sets([&policy.extensions.join_columns], schema);
        items.extend((!keys.is_empty()).then(|| {
            format!(
                "which rows have a value of {keys} that the buyer knows, by a join to its own table"
            )
        }));
        (!items.is_empty()).then(|| format!("this grant exposes: {}", items.join("; ")))
    }
}

/// Returns the options of `policy` that differ from the defaults, besides `min_group_size`.
pub fn describe_options(policy: &AggregatePolicy, schema: &TableSchema) -> String {
    let (default, mut flags) = (AggregatePolicy::default(), policy.clone());
    let get_name = |index: &u16| schema.get_column(*index).map_or("?", |column| &column.name);

    let expressions = (policy.expressions.iter()).map(|x| describe_expression(x, schema));
    let mut options = Vec::from_iter(policy.suppression.contributors.map(|minimum| {
        let (count, name) = (minimum.min_count, get_name(&minimum.column));
        format!("min_contributors = {count}, contributor_column = '{name}'")
    }));
    for (name, text) in [
        (
            "dimension_sets",
            format_column_sets(&policy.dimension_sets, schema),
        ),
        (
            "join_columns",
            format_column_sets([&policy.extensions.join_columns], schema),
        ),
        ("expressions", Vec::from_iter(expressions).join("; ")),
        (
            "weight_columns",
            format_column_sets([&policy.extensions.weight_columns], schema),
        ),
    ] {
        options.extend((!text.is_empty()).then(|| format!("{name} = '{text}'")));
    }
    if policy.time_granularity_seconds != default.time_granularity_seconds {
        let seconds = policy.time_granularity_seconds;
        options.push(format!("time_granularity = '{seconds} seconds'"));
    }
    if policy.max_cells != default.max_cells {
        options.push(format!("max_cells = {}", policy.max_cells));
    }
    for (name, get_field, _) in FLAGS {
        options.extend(get_field(&mut flags).then(|| format!("{name} = true")));
    }
    options.extend((policy.suppression.is_perturbed).then(|| "exact = false".to_owned()));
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
