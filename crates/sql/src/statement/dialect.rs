//! Corrections to `sqlparser`'s PostgreSQL dialect, where it reads a statement differently from
//! PostgreSQL.

use std::{
    any::TypeId,
    cell::{Cell, LazyCell},
    collections::BTreeMap,
};

use sqlparser::{
    ast::{BinaryOperator, Expr, UnaryOperator},
    dialect::{Dialect, PostgreSqlDialect, Precedence},
    keywords::Keyword,
    parser::{Parser, ParserError},
    tokenizer::{Token, TokenWithSpan, Whitespace},
};

use crate::error::{Result, bail};

const BASE: PostgreSqlDialect = PostgreSqlDialect {};

const MIN_OPERAND_BUDGET: usize = 1 << 16;
const OPERANDS_PER_TOKEN: usize = 4;
const MAX_NESTABLE_JOINS: usize = 128;
/// The words that can follow a parenthesized query inside a larger one.
const QUERY_CONTINUATIONS: [&str; 8] = [
    "except",
    "fetch",
    "for",
    "intersect",
    "limit",
    "offset",
    "order",
    "union",
];

type Parsed<T> = Option<std::result::Result<T, ParserError>>;

#[derive(Debug)]
pub struct StrictDialect {
    /// The number of operands that may still be parsed. `sqlparser` backtracks, which nesting can
    /// make exponential.
    remaining_operands: Cell<usize>,
    join_count: Cell<usize>,
}

impl StrictDialect {
    pub fn new(token_count: usize) -> Self {
        Self {
            remaining_operands: Cell::new(MIN_OPERAND_BUDGET + OPERANDS_PER_TOKEN * token_count),
            join_count: Cell::new(0),
        }
    }

    pub fn is_budget_exhausted(&self) -> bool {
        self.remaining_operands.get() == 0
    }
}

macro_rules! enable_features {
    ($($name:ident),* $(,)?) => {
        $(fn $name(&self) -> bool { true })*
    };
}

impl Dialect for StrictDialect {
    enable_features!(
        allow_extract_custom,
        allow_extract_single_quotes,
        supports_array_typedef_with_brackets,
        supports_bitwise_shift_operators,
        supports_comment_on,
        supports_empty_projections,
        supports_filter_during_aggregation,
        supports_group_by_expr,
        supports_interval_options,
        supports_listen_notify,
        supports_nested_comments,
        supports_notnull_operator,
        supports_numeric_literal_underscores,
        supports_order_by_using_operator,
        supports_select_wildcard_with_alias,
        supports_string_escape_constant,
        supports_unicode_string_literal,
    );

    fn dialect(&self) -> TypeId {
        BASE.dialect()
    }

    /// `false` allows `a JOIN b JOIN c ON ... ON ...`. `sqlparser` asks once for each join, and does not
    /// count that nesting against its recursion limit.
    fn supports_left_associative_joins_without_parens(&self) -> bool {
        self.join_count.update(|count| count + 1);
        self.join_count.get() > MAX_NESTABLE_JOINS
    }

    /// A sign or a comment after an operator is no part of it, as in `x>-1`.
    fn is_custom_operator_part(&self, character: char) -> bool {
        BASE.is_custom_operator_part(character) && !matches!(character, '+' | '-' | '/')
    }

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        BASE.is_delimited_identifier_start(character)
    }

    fn is_identifier_start(&self, character: char) -> bool {
        BASE.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        BASE.is_identifier_part(character)
    }

    fn is_reserved_for_identifier(&self, keyword: Keyword) -> bool {
        BASE.is_reserved_for_identifier(keyword)
    }

    fn is_table_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        BASE.is_table_alias(keyword, parser)
    }

    fn prec_value(&self, precedence: Precedence) -> u8 {
        BASE.prec_value(precedence)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Parsed<u8> {
        use Token::*;
        let precedence = match &parser.peek_token_ref().token {
            Tilde | TildeAsterisk | ExclamationMarkTilde | ExclamationMarkTildeAsterisk => {
                Precedence::PgOther
            }
            token if is_word(token, "isnull") => Precedence::Is,
            _ => return BASE.get_next_precedence(parser),
        };
        Some(Ok(self.prec_value(precedence)))
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Parsed<Expr> {
        if self.is_budget_exhausted() {
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        self.remaining_operands.update(|count| count - 1);
        let [first, second] = parser.peek_tokens_ref().map(|token| &token.token);
        let operator = match first {
            Token::Minus => UnaryOperator::Minus,
            Token::Plus => UnaryOperator::Plus,
            // `sqlparser` reads these two words as one operator.
            _ if is_word(first, "not") && is_word(second, "exists") => UnaryOperator::Not,
            Token::LBracket | Token::LBrace => {
                return Some(parser.expected("an expression", parser.peek_token()));
            }
            // Without a string after it, the word is a column name.
            _ if is_word(first, "interval") && !is_string(second) => {
                return Some(match second {
                    Token::LParen => parse_typed_string(parser),
                    _ => parser.parse_identifier().map(Expr::Identifier),
                });
            }
            _ if is_word(first, "trim") && *second == Token::LParen => {
                return Some(parse_trim(parser));
            }
            _ if is_word(first, "position") && *second == Token::LParen => {
                return Some(parse_position(parser));
            }
            _ => return None,
        };
        parser.advance_token();
        let operand = parser.parse_subexpr(match operator {
            UnaryOperator::Not => self.prec_value(Precedence::UnaryNot),
            // Only casts bind tighter than a sign.
            _ => self.prec_value(Precedence::DoubleColon) - 1,
        });
        Some(operand.map(|operand| Expr::UnaryOp {
            op: operator,
            expr: operand.into(),
        }))
    }

    fn parse_infix(&self, parser: &mut Parser, left: &Expr, precedence: u8) -> Parsed<Expr> {
        let [first, second] = parser.peek_tokens_ref().map(|token| &token.token);
        let is_chained = find_nonassociative_level(left)
            .is_some_and(|level| self.prec_value(level) == precedence);
        if is_chained
            || *first == Token::DoubleEq
            || is_word(first, "not") && is_word(second, "null")
        {
            return Some(parser.expected("the end of the expression", parser.peek_token()));
        }
        let is_negated = is_word(first, "not");
        let in_index = parser.index() + usize::from(is_negated);
        if is_word(&parser.token_at(in_index).token, "in") && is_nested_list(parser, in_index + 1) {
            return Some(parse_in_list(parser, left));
        }
        is_word(first, "isnull").then(|| {
            parser.advance_token();
            Ok(Expr::IsNull(left.clone().into()))
        })
    }
}

/// Returns whether the tokens from `start` are `((...)`, followed by what cannot continue a query.
/// `sqlparser` takes such a list for a query if its first operand is one.
fn is_nested_list(parser: &Parser, start: usize) -> bool {
    let get_token = |index| &parser.token_at(index).token;
    if [start, start + 1].map(get_token) != [&Token::LParen; 2] {
        return false;
    }
    let (mut index, mut depth) = (start + 2, 1);
    while depth > 0 {
        match get_token(index) {
            Token::LParen => depth += 1,
            Token::RParen => depth -= 1,
            Token::EOF => return false,
            _ => {}
        }
        index += 1;
    }
    let next = get_token(index);
    *next != Token::RParen && !QUERY_CONTINUATIONS.iter().any(|word| is_word(next, word))
}

/// Parses `[NOT] IN (value, ...)`.
fn parse_in_list(parser: &mut Parser, left: &Expr) -> std::result::Result<Expr, ParserError> {
    let negated = parser.parse_keyword(Keyword::NOT);
    parser.expect_keyword(Keyword::IN)?;
    parser.expect_token(&Token::LParen)?;
    let list = parser.parse_comma_separated(Parser::parse_expr)?;
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::InList {
        expr: left.clone().into(),
        list,
        negated,
    })
}

/// Parses `trim([side] [[characters] FROM] text [, characters])`.
fn parse_trim(parser: &mut Parser) -> std::result::Result<Expr, ParserError> {
    parser.expect_keyword(Keyword::TRIM)?;
    parser.expect_token(&Token::LParen)?;
    let trim_where = parser.maybe_parse(|parser| parser.parse_trim_where())?;
    let is_text_next = parser.parse_keyword(Keyword::FROM);
    let (mut expr, mut trim_what) = (Box::new(parser.parse_expr()?), None);
    if !is_text_next && parser.parse_keyword(Keyword::FROM) {
        trim_what = Some(std::mem::replace(&mut expr, parser.parse_expr()?.into()));
    } else if parser.consume_token(&Token::Comma) {
        trim_what = Some(parser.parse_expr()?.into());
    }
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::Trim {
        expr,
        trim_where,
        trim_what,
        trim_characters: None,
    })
}

/// Parses `position(pattern IN text)`.
fn parse_position(parser: &mut Parser) -> std::result::Result<Expr, ParserError> {
    parser.expect_keyword(Keyword::POSITION)?;
    parser.expect_token(&Token::LParen)?;
    let pattern = parser.parse_subexpr(BASE.prec_value(Precedence::Between))?;
    parser.expect_keyword(Keyword::IN)?;
    let text = parser.parse_expr()?;
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::Position {
        expr: pattern.into(),
        r#in: text.into(),
    })
}

fn parse_typed_string(parser: &mut Parser) -> std::result::Result<Expr, ParserError> {
    Ok(Expr::TypedString(sqlparser::ast::TypedString {
        data_type: parser.parse_data_type()?,
        value: parser.parse_value()?,
        uses_odbc_syntax: false,
    }))
}

/// Returns the precedence of the operator at the root of `syntax`, if it cannot be chained.
fn find_nonassociative_level(syntax: &Expr) -> Option<Precedence> {
    use BinaryOperator::*;
    match syntax {
        Expr::BinaryOp {
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq,
            ..
        } => Some(Precedence::Eq),
        Expr::Between { .. } | Expr::Like { .. } | Expr::ILike { .. } => Some(Precedence::Like),
        Expr::IsDistinctFrom(..) | Expr::IsNotDistinctFrom(..) => Some(Precedence::Is),
        _ => None,
    }
}

fn is_word(token: &Token, expected: &str) -> bool {
    matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(expected))
}

fn is_string(token: &Token) -> bool {
    use Token::*;
    matches!(
        token,
        SingleQuotedString(_)
            | EscapedStringLiteral(_)
            | UnicodeStringLiteral(_)
            | DollarQuotedString(_)
    )
}

/// Joins strings that continue on the next line, removes whitespace, and rejects the token
/// sequences that `sqlparser` would take for a value and an alias.
pub fn correct_tokens(sql: &str, tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    use Token::*;
    let mut corrected = Vec::<TokenWithSpan>::with_capacity(tokens.len());
    let mut follows_block_comment = false;
    let has_vertical_tab = LazyCell::new(|| sql.replace(r"\\", "").contains(r"\v"));
    let starts_sets = |x: &TokenWithSpan| {
        ["cube", "rollup", "sets"]
            .iter()
            .any(|word| is_word(&x.token, word))
    };
    let may_have_grouping_sets = tokens.iter().any(starts_sets);
    for mut next in tokens {
        if let Token::Whitespace(space) = &next.token {
            follows_block_comment |= matches!(space, self::Whitespace::MultiLineComment(_));
            continue;
        }
        let can_continue = !std::mem::take(&mut follows_block_comment);
        // This removes only repeated grouping sets.
        if let [.., first, second] = &corrected[..]
            && is_word(&next.token, "distinct")
            && is_word(&first.token, "group")
            && is_word(&second.token, "by")
        {
            if may_have_grouping_sets {
                bail!(
                    Unsupported,
                    "GROUP BY DISTINCT is not supported with grouping sets"
                );
            }
            continue;
        }
        if let Some(previous) = corrected.last_mut() {
            match (&mut previous.token, &next.token) {
                (SingleQuotedString(text), SingleQuotedString(more))
                    if can_continue && previous.span.end.line < next.span.start.line =>
                {
                    text.push_str(more);
                    previous.span.end = next.span.end;
                    continue;
                }
                (first, second)
                    if is_string(second) && (is_string(first) || is_word(first, "as")) =>
                {
                    bail!(
                        Syntax,
                        "syntax error: unexpected string {second} after {first}"
                    )
                }
                (number @ (Number(..) | Placeholder(_)), Word(word))
                    if word.quote_style.is_none() && previous.span.end == next.span.start =>
                {
                    bail!(
                        Syntax,
                        "syntax error: {number}{word} is not a decimal number"
                    )
                }
                // In PostgreSQL, an operator with one of these characters does include a sign.
                (operator @ (Mod | StringConcat), sign @ (Plus | Minus))
                    if previous.span.end == next.span.start =>
                {
                    bail!(
                        UndefinedFunction,
                        "the operator {operator}{sign} does not exist; add a space before the sign"
                    )
                }
                _ => {}
            }
        }
        match &mut next.token {
            EscapedStringLiteral(text) if text.contains('v') && *has_vertical_tab => {
                bail!(Unsupported, r"the escape \v is not supported; write \x0B")
            }
            SingleQuotedString(text) | UnicodeStringLiteral(text) if text.contains('\0') => {
                bail!(Syntax, "a string cannot contain the character U+0000")
            }
            Word(word) if word.value.is_empty() => bail!(Syntax, "an identifier cannot be empty"),
            number @ Number(_, true) => {
                bail!(Syntax, "syntax error: {number} is not a decimal number")
            }
            // The parser takes a leading parenthesis in `ROLLUP ((a + b) * c)` for the start of a
            // list. As ordinary words, `ROLLUP` and `CUBE` are parsed as function calls instead.
            Word(word) if matches!(word.keyword, Keyword::ROLLUP | Keyword::CUBE) => {
                word.keyword = Keyword::NoKeyword
            }
            // These start clauses only in other dialects.
            Word(word)
                if matches!(
                    word.keyword,
                    Keyword::MINUS | Keyword::TOP | Keyword::GLOBAL
                ) =>
            {
                word.keyword = Keyword::NoKeyword
            }
            _ => {}
        }
        corrected.push(next);
    }
    Ok(enclose_grouping_expressions(corrected))
}

/// Encloses each member of `GROUPING SETS` that only starts with a parenthesis, as `(a + b) * c` does.
/// The parser takes that parenthesis for the start of a list.
fn enclose_grouping_expressions(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Token::{Comma, LParen, RParen};
    // For each open parenthesis of `GROUPING SETS`, the index at which its current member starts.
    let mut member_starts = Vec::<Option<usize>>::new();
    let (mut insertions, mut first_close) = (BTreeMap::new(), BTreeMap::new());
    for (index, next) in tokens.iter().enumerate() {
        if matches!(next.token, Comma | RParen)
            && let Some(Some(start)) = member_starts.last_mut()
        {
            if tokens[*start].token == LParen && first_close.get(start) != Some(&(index - 1)) {
                insertions.extend([(*start, LParen), (index, RParen)]);
            }
            *start = index + 1;
        }
        match (&next.token, &tokens[..index]) {
            (LParen, [.., first, second])
                if is_word(&first.token, "grouping") && is_word(&second.token, "sets") =>
            {
                member_starts.push(Some(index + 1))
            }
            (LParen | Token::LBracket, _) => member_starts.push(None),
            (RParen | Token::RBracket, _) => {
                member_starts.pop();
                if let Some(Some(start)) = member_starts.last() {
                    first_close.entry(*start).or_insert(index);
                }
            }
            _ => {}
        }
    }
    let expand = |(index, next): (usize, TokenWithSpan)| {
        let inserted = insertions.remove(&index);
        let inserted = inserted.map(|token| TokenWithSpan::new(token, next.span));
        inserted.into_iter().chain([next])
    };
    tokens.into_iter().enumerate().flat_map(expand).collect()
}
