//! The decimal forms of a `real`, which exists only as the operand of a cast.

/// The significant digits of a `real` that is cast to `numeric`.
pub const NUMERIC_DIGITS: u8 = 6;
/// This many significant digits identify any `real`.
pub const TEXT_DIGITS: u8 = 9;

/// Returns the shortest text that identifies `number`, or else that with `max_digits` significant
/// digits. As in PostgreSQL, the midpoint of two adjacent values identifies neither.
pub fn format_real(number: f32, max_digits: u8) -> String {
    let [low, high] =
        [number.next_down(), number.next_up()].map(|adjacent| match adjacent.is_finite() {
            true => f64::from(adjacent).midpoint(number.into()),
            false => f64::from(number) * (1.0 + f64::from(f32::EPSILON) / 4.0),
        });
    let round = |digit_count: u8| {
        let text = format!("{number:.*e}", usize::from(digit_count - 1));
        text.parse().unwrap_or(f64::from(number))
    };
    let shortest = (1..max_digits)
        .map(round)
        .find(|value| low < *value && *value < high);
    let value = shortest.unwrap_or_else(|| round(max_digits));
    let scientific = format!("{value:e}");
    match scientific.split_once('e') {
        Some((mantissa, exponent)) if let Ok(exponent @ (..-4 | 6..)) = exponent.parse::<i32>() => {
            format!("{mantissa}e{exponent:+03}")
        }
        _ => value.to_string(),
    }
}
