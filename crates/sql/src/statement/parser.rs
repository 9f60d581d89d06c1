//! Statement syntax, and the limits on its size.

use sqlparser::{
    ast::{self, Ident, ObjectName},
    keywords::Keyword,
    parser::{Parser, ParserError},
    tokenizer::{Location, Token, TokenWithSpan, Tokenizer},
};
use tallyhouse_plan::ViewKind;
use tallyhouse_schema::validate_name;

use super::{
    ColumnChanges, Insert, MutationStatement, Query, ReplicationOptions, Statement, ViewOptions,
    create_table,
    dialect::{StrictDialect, correct_tokens},
    grant,
    noise_options::{MEASURE_NOISE_OPTIONS, NoiseOptions, TABLE_NOISE_OPTIONS},
    options::Options,
    ownership::{DroppedTableSelector, LifetimeOptions, parse_new_owner},
    retention::parse_consent,
};
use crate::{
    SqlState, TableName,
    error::{Result, bail},
    logical::MAX_SCALAR_DEPTH,
};

pub const MAX_STATEMENT_BYTES: usize = 4 << 20;
const MAX_PARSER_DEPTH: usize = 48;
/// `sqlparser` counts each operator, and up to three levels for a pair of parentheses.
const MAX_PARSER_RECURSION: usize = 3 * MAX_PARSER_DEPTH + 2 * MAX_SCALAR_DEPTH;
/// Operator chains and joins nest without recursion in the parser, so their length has its own
/// limit. Comma-separated items are counted separately.
const MAX_CHAIN_TOKENS: usize = 4096;

/// Parses one statement, with an optional trailing semicolon.
pub fn parse_statement(sql: &str) -> Result<Statement> {
    parse_fully(sql, |parser| {
        let statement = parse_any_statement(parser, sql)?;
        while parser.consume_token(&Token::SemiColon) {}
        Ok(statement)
    })
}

/// Parses a query for a caller that interprets it itself.
pub fn parse_query_syntax(sql: &str) -> Result<Box<ast::Query>> {
    match parse_statement(sql)? {
        Statement::Query(query) => Ok(query.syntax),
        _ => bail!(Unsupported, "the statement \"{sql:.40}\" is not a query"),
    }
}

/// Splits a script at its semicolons, and omits statements that have only whitespace and comments.
pub fn split_statements(script: &str) -> Result<Vec<&str>> {
    let mut cursor = TextCursor::new(script);
    let (mut statements, mut start, mut has_content) = (Vec::new(), 0, false);
    for TokenWithSpan { token, span } in tokenize(script)? {
        if token != Token::SemiColon {
            has_content |= !matches!(token, Token::Whitespace(_));
            continue;
        }
        let end = cursor.advance_to(span.start);
        statements.extend(
            script
                .get(start..end)
                .filter(|_| has_content)
                .map(str::trim),
        );
        (start, has_content) = (end + 1, false);
    }
    statements.extend(script.get(start..).filter(|_| has_content).map(str::trim));
    Ok(statements)
}

/// Converts increasing locations in a text to byte offsets.
pub(crate) struct TextCursor<'a> {
    characters: std::str::CharIndices<'a>,
    location: Location,
}

impl<'a> TextCursor<'a> {
    pub fn new(text: &'a str) -> Self {
        Self {
            characters: text.char_indices(),
            location: Location::new(1, 1),
        }
    }

    /// Returns the offset of `target`.
    pub fn advance_to(&mut self, target: Location) -> usize {
        while self.location < target
            && let Some((_, character)) = self.characters.next()
        {
            let Location { line, column } = self.location;
            self.location = match character {
                '\n' => Location::new(line + 1, 1),
                _ => Location::new(line, column + 1),
            };
        }
        self.characters.offset()
    }
}

/// Runs `parse` on `sql` within the size limits, and checks that it consumes every token.
pub(super) fn parse_fully<T>(sql: &str, parse: impl FnOnce(&mut Parser) -> Result<T>) -> Result<T> {
    let tokens = correct_tokens(sql, tokenize(sql)?)?;
    check_chain_length(&tokens)?;
    let dialect = StrictDialect::new(tokens.len());
    let mut parser = Parser::new(&dialect)
        .with_recursion_limit(MAX_PARSER_RECURSION)
        .with_tokens_with_locations(tokens);
    let parsed = parse(&mut parser);
    if dialect.is_budget_exhausted() {
        return Err(ParserError::RecursionLimitExceeded.into());
    }
    let parsed = parsed?;
    if parser.peek_token().token != Token::EOF {
        parser.expected::<()>("the end of the statement", parser.peek_token())?;
    }
    Ok(parsed)
}

/// Returns the tokens of `sql`, including whitespace and comments.
pub fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>> {
    if sql.len() > MAX_STATEMENT_BYTES {
        bail!(
            LimitExceeded,
            "the statement has {} bytes; the limit is {MAX_STATEMENT_BYTES}",
            sql.len()
        );
    }
    let run_tokenizer =
        |text| Tokenizer::new(&StrictDialect::new(0), text).tokenize_with_location();
    if !sql.contains("||/*") {
        return Ok(run_tokenizer(sql)?);
    }
    // `sqlparser` reads `||/` as a cube root. The first pass finds the occurrences outside quotes.
    let (mut cursor, mut text) = (TextCursor::new(sql), sql.to_owned());
    let (masked, mut operator_indexes) = (sql.replace("||/*", "| /*"), Vec::new());
    for (index, token) in run_tokenizer(&masked)?.iter().enumerate() {
        if token.token == Token::Pipe
            && let offset = cursor.advance_to(token.span.start)
            && sql[offset..].starts_with("||/*")
        {
            text.replace_range(offset..offset + 2, "| ");
            operator_indexes.push(index);
        }
    }
    let mut tokens = run_tokenizer(&text)?;
    for (index, token) in tokens.iter_mut().enumerate() {
        if operator_indexes.binary_search(&index).is_ok() {
            token.token = Token::StringConcat;
        }
    }
    Ok(tokens)
}

/// Bounds the depth of the syntax tree, which is dropped, cloned and printed recursively.
fn check_chain_length(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut level, mut enclosing) = (NestingLevel::default(), Vec::new());
    for token in tokens {
        match &token.token {
            Token::LParen | Token::LBracket => enclosing.push(std::mem::take(&mut level)),
            Token::RParen | Token::RBracket => {
                let inner_depth = level.get_depth();
                level = enclosing.pop().unwrap_or_default();
                level.inner_depth = level.inner_depth.max(inner_depth);
                level.item_length += 1;
            }
            Token::Comma => {
                (level.longest_item, level.item_length) =
                    (level.longest_item.max(level.item_length), 0)
            }
            Token::Word(word)
                if matches!(
                    word.keyword,
                    Keyword::UNION | Keyword::INTERSECT | Keyword::EXCEPT
                ) =>
            {
                level.set_operation_count += 1
            }
            _ => level.item_length += 1,
        }
        if enclosing.len() > MAX_PARSER_DEPTH {
            bail!(
                LimitExceeded,
                "parentheses are nested more than {MAX_PARSER_DEPTH} deep"
            );
        }
        if level.get_depth() > MAX_CHAIN_TOKENS {
            bail!(
                LimitExceeded,
                "an expression or chain of queries has more than {MAX_CHAIN_TOKENS} tokens"
            );
        }
    }
    Ok(())
}

/// The token counts within one pair of parentheses.
#[derive(Default)]
struct NestingLevel {
    set_operation_count: usize,
    item_length: usize,
    longest_item: usize,
    inner_depth: usize,
}

impl NestingLevel {
    fn get_depth(&self) -> usize {
        self.set_operation_count + self.item_length.max(self.longest_item) + self.inner_depth
    }
}

fn parse_any_statement(parser: &mut Parser, sql: &str) -> Result<Statement> {
    use Keyword::*;
    let parse_query = |parser: &mut Parser| -> Result<Query> {
        let mut cursor = TextCursor::new(sql);
        let start = cursor.advance_to(parser.peek_token_ref().span.start);
        let syntax = parser.parse_query()?;
        let end = cursor.advance_to(parser.get_current_token().span.end);
        Ok(Query {
            syntax,
            sql: sql[start..end].into(),
        })
    };
    Ok(if parser.parse_keyword(EXPLAIN) {
        let parse_option = |parser: &mut Parser| {
            parser.expect_token(&Token::LParen)?;
            parser.expect_keyword_is(ANALYZE)?;
            parser.expect_token(&Token::RParen)
        };
        match parser.parse_keyword(ANALYZE) || parser.maybe_parse(parse_option)?.is_some() {
            true => Statement::Analyze(parse_query(parser)?),
            false => Statement::Explain(parse_query(parser)?),
        }
    } else if parser.parse_keywords(&[CREATE, TABLE]) {
        let if_not_exists = parser.parse_keywords(&[IF, NOT, EXISTS]);
        let table = parse_name(parser)?;
        let (schema, options) = create_table::parse_definition(parser)?;
        let is_mutable = create_table::check_mutable(&schema, &options)?;
        Statement::CreateTable {
            table,
            is_mutable,
            schema: super::noise_options::apply_noise_options(&schema, &options, is_mutable)?,
            lifetime: LifetimeOptions::from_options(&options)?,
            replication: ReplicationOptions::from_options(&options)?,
            if_not_exists,
        }
    } else if parser.parse_keywords(&[ALTER, TABLE]) {
        parse_alter_table(parser)?
    } else if parser.parse_keywords(&[DROP, TABLE]) {
        let if_exists = parser.parse_keywords(&[IF, EXISTS]);
        Statement::DropTable {
            table: parse_name(parser)?,
            if_exists,
        }
    } else if parse_words(parser, &["undrop", "table"]) {
        Statement::UndropTable(DroppedTableSelector::parse(parser)?)
    } else if parse_words(parser, &["purge", "table"]) {
        Statement::PurgeTable(DroppedTableSelector::parse(parser)?)
    } else if parser.parse_keyword(VACUUM) {
        Statement::Vacuum(parse_name(parser)?)
    } else if parse_words(parser, &["show", "dropped", "tables"]) {
        Statement::ShowDroppedTables
    } else if parse_words(parser, &["show", "owner", "on"]) {
        Statement::ShowOwner(parse_name(parser)?)
    } else if parser.parse_keywords(&[CREATE, MATERIALIZED, VIEW]) {
        let if_not_exists = parser.parse_keywords(&[IF, NOT, EXISTS]);
        let view = parse_name(parser)?;
        let options = Options::parse(parser, &["merged", "inclusive_ranges"])?;
        let options = ViewOptions {
            is_merged: options.get_value("merged")?.unwrap_or(true),
            has_edge_sums: options.get_value("inclusive_ranges")?.unwrap_or(false),
        };
        parser.expect_keyword(AS)?;
        Statement::CreateView {
            view,
            options,
            query: parse_query(parser)?,
            if_not_exists,
        }
    } else if parser.parse_keywords(&[DROP, MATERIALIZED, VIEW]) {
        parse_drop_view(parser, ViewKind::Materialized)?
    } else if parser.parse_keywords(&[CREATE, INDEX]) {
        super::index::parse_create_index(parser)?
    } else if parser.parse_keywords(&[DROP, INDEX]) {
        parse_drop_view(parser, ViewKind::Index)?
    } else if parser.parse_keywords(&[INSERT, INTO]) {
        Statement::Insert(Insert::parse(parser)?)
    } else if parser.parse_keywords(&[DELETE, FROM]) {
        Statement::Mutation(MutationStatement::parse(parser, sql, false)?)
    } else if parser.parse_keyword(UPDATE) {
        Statement::Mutation(MutationStatement::parse(parser, sql, true)?)
    } else if parser.parse_keyword(GRANT) {
        Statement::Grant(grant::parse_grant(parser)?)
    } else if parser.parse_keyword(REVOKE) {
        let (privileges, table, grantees) = grant::parse_target(parser, FROM)?;
        Statement::Revoke {
            table,
            privileges,
            grantees,
        }
    } else if parser.parse_keywords(&[SHOW, TABLES]) {
        Statement::ShowTables
    } else if parser.parse_keywords(&[SHOW, GRANTS]) {
        Statement::ShowGrants(
            parser
                .parse_keyword(ON)
                .then(|| parse_name(parser))
                .transpose()?,
        )
    } else if parser.parse_keywords(&[SHOW, VIEWS, ON]) {
        Statement::ShowViews(parse_name(parser)?)
    } else if parser.parse_keywords(&[SHOW, USAGE, ON]) {
        Statement::ShowUsage(parse_name(parser)?)
    } else if parser.parse_keywords(&[SHOW, REPLICATION, ON]) {
        Statement::ShowReplication(parse_name(parser)?)
    } else if parse_words(parser, &["show", "retention", "on"]) {
        Statement::ShowRetention(parse_name(parser)?)
    } else if parse_words(parser, &["show", "quotas", "on"]) {
        Statement::ShowQuotas(parse_name(parser)?)
    } else if parse_words(parser, &["show", "loads", "on"]) {
        Statement::ShowLoads(parse_name(parser)?)
    } else if parse_words(parser, &["show", "feeds", "on"]) {
        Statement::ShowFeeds(parse_name(parser)?)
    } else if parse_words(parser, &["audit", "noise", "on"]) {
        Statement::AuditNoise(parse_name(parser)?)
    } else if parse_words(parser, &["audit"]) {
        if !parser.parse_keywords(&[MATERIALIZED, VIEW]) {
            parser.expect_one_of_keywords(&[VIEW, INDEX])?;
        }
        Statement::AuditView(parse_name(parser)?)
    } else if parser.parse_keyword(DESCRIBE) {
        Statement::Describe(parse_name(parser)?)
    } else {
        match parser.parse_statement()? {
            ast::Statement::Query(syntax) => Statement::Query(Query {
                syntax,
                sql: sql.into(),
            }),
            ast::Statement::Truncate(_) => {
                bail!(
                    Unsupported,
                    "TRUNCATE is not supported; use DROP TABLE, or DELETE on a mutable table"
                )
            }
            other => bail!(
                Unsupported,
                "the statement \"{:.40}\" is not supported",
                other.to_string()
            ),
        }
    })
}

/// As [`Parser::parse_keywords`], for words that need not be keywords of `sqlparser`.
pub(super) fn parse_words(parser: &mut Parser, words: &[&str]) -> bool {
    let is_match = words.iter().enumerate().all(|(index, word)| {
        let token = &parser.peek_nth_token_ref(index).token;
        matches!(token, Token::Word(x) if x.quote_style.is_none() && x.value.eq_ignore_ascii_case(word))
    });
    if is_match {
        words.iter().for_each(|_| parser.advance_token());
    }
    is_match
}

fn parse_alter_table(parser: &mut Parser) -> Result<Statement> {
    let table = parse_name(parser)?;
    if parse_words(parser, &["consent"]) {
        return parse_consent(parser, table);
    }
    if parse_words(parser, &["owner", "to"]) {
        return parse_new_owner(parser, table);
    }
    if parser.parse_keywords(&[Keyword::RENAME, Keyword::TO]) {
        let name = normalize_identifier(&parser.parse_identifier()?);
        return Ok(Statement::RenameTable { table, name });
    }
    if !parser.peek_keyword(Keyword::SET) {
        let changes = ColumnChanges::parse(parser, &table.name)?;
        return Ok(Statement::AlterColumns { table, changes });
    }
    let other_names = [
        &ReplicationOptions::NAMES[..],
        &LifetimeOptions::NAMES,
        &[create_table::MUTABLE_OPTION],
    ]
    .concat();
    let names = [
        &other_names[..],
        &TABLE_NOISE_OPTIONS,
        &MEASURE_NOISE_OPTIONS,
    ]
    .concat();
    let options = Options::parse_after(parser, Keyword::SET, &names)?;
    if options.get_text(create_table::MUTABLE_OPTION).is_some() {
        bail!(
            Unsupported,
            "only CREATE TABLE can set mutable, so that writers know of it before they save rows"
        );
    }
    if let Some(options) = NoiseOptions::from_options(&options, &other_names)? {
        return Ok(Statement::AddRowNoise { table, options });
    }
    Ok(Statement::AlterTable {
        table,
        lifetime: LifetimeOptions::from_options(&options)?,
        replication: ReplicationOptions::from_options(&options)?,
    })
}

fn parse_drop_view(parser: &mut Parser, kind: ViewKind) -> Result<Statement> {
    let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    Ok(Statement::DropView {
        kind,
        view: parse_name(parser)?,
        if_exists,
    })
}

pub(super) fn parse_name(parser: &mut Parser) -> Result<TableName> {
    parse_table_name(&parser.parse_object_name(false)?)
}

/// Folds an unquoted identifier to lower case.
pub fn normalize_identifier(identifier: &Ident) -> String {
    match identifier.quote_style {
        Some(_) => identifier.value.clone(),
        None => identifier.value.to_ascii_lowercase(),
    }
}

/// The first part of a table name of three parts.
const DATABASE_NAME: &str = "tallyhouse";

pub(crate) fn parse_table_name(name: &ObjectName) -> Result<TableName> {
    let parts = Vec::from_iter(
        name.0
            .iter()
            .filter_map(|part| part.as_ident())
            .map(normalize_identifier),
    );
    let parts = match parts.as_slice() {
        [database, rest @ ..] if rest.len() == 2 && database == DATABASE_NAME => rest,
        [_, _, _] => bail!(
            Unsupported,
            "cross-database references are not implemented: {name}; the database is {DATABASE_NAME}"
        ),
        parts => parts,
    };
    let (namespace, name) = match parts {
        _ if name.to_string().ends_with('\'') => {
            bail!(Syntax, "expected a table name, not the string {name}")
        }
        [name] => (None, name),
        [namespace, name] if namespace == "public" => (None, name),
        [namespace, name] if let Ok(identity) = namespace.parse() => (Some(identity), name),
        _ => bail!(
            UndefinedTable,
            "relation {name} does not exist: expected name or \"<identity>\".name"
        ),
    };
    validate_name(name).map_err(|error| SqlState::Syntax.with_message(error.to_string()))?;
    Ok(TableName {
        namespace,
        name: name.clone(),
    })
}
