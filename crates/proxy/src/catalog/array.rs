//! One-dimensional arrays, which catalog queries hold in their text format.

use std::sync::LazyLock;

use regex::Regex;
use tallyhouse_client::{ClientError, sql::Datum};

use super::Result;

static ELEMENT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?s)"(?<quoted>(?:[^"\\]|\\.)*)"|[^,\s][^,]*"#).expect("the pattern is valid")
});
static ESCAPE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?s)\\(.)").expect("the pattern is valid"));

pub(super) fn format_array(elements: impl IntoIterator<Item = Datum>) -> Datum {
    let format_element = |element: Datum| {
        let text = element.to_string();
        let is_special =
            |character: char| character.is_whitespace() || r#"{},"\"#.contains(character);
        if !element.is_null()
            && (text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special))
        {
            format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\""))
        } else {
            text
        }
    };
    format!(
        "{{{}}}",
        Vec::from_iter(elements.into_iter().map(format_element)).join(",")
    )
    .into()
}

/// Returns whether `text` is an `int2vector` or an `oidvector`, as in `pg_index`.
fn is_vector(text: &str) -> bool {
    text.split(' ').all(|word| word.parse::<u32>().is_ok())
}

/// Returns the subscript of the first element.
pub(super) fn get_lower_bound(array: &Datum) -> i64 {
    i64::from(!is_vector(&array.to_string()))
}

/// Returns the elements as texts. NULL has none.
pub(crate) fn parse_array(array: &Datum) -> Result<Vec<Datum>> {
    if array.is_null() {
        return Ok(Vec::new());
    }
    let text = array.to_string();
    if is_vector(&text) {
        return Ok(text.split(' ').map(Datum::from).collect());
    }
    let Some(list) = text
        .strip_prefix('{')
        .and_then(|rest| rest.strip_suffix('}'))
    else {
        return Err(
            ClientError::invalid(format!("malformed array literal: {text:?}"))
                .with_sqlstate("22P02"),
        );
    };
    let elements = ELEMENT.captures_iter(list).map(|element| {
        match (element.name("quoted"), element[0].trim()) {
            (Some(quoted), _) => ESCAPE.replace_all(quoted.as_str(), "$1").as_ref().into(),
            (None, text) if text.eq_ignore_ascii_case("null") => Datum::Null,
            (None, text) => text.into(),
        }
    });
    Ok(elements.collect())
}
