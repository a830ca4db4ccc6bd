//! Exact conversion between decimal text and integers. Nothing is rounded.

use kairn_protocol::limits::MAX_AMOUNT;

/// It reads as a predicate, so that the caller can put the field and its value before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecimalError {
    #[error("is not a decimal number without a minus sign, exponent or thousands separator")]
    Syntax,
    #[error("has a non-zero digit beyond {0} decimal places, and Kairn does not round")]
    Fraction(u32),
    #[error("exceeds 2^63 - 1 of its smallest unit")]
    Overflow,
}

/// Returns `text` times 10^`scale`. With `scale` 2, `20000`, `020000.0` and `20000.00000` are all
/// 2,000,000.
pub fn parse_scaled(text: &str, scale: u32) -> Result<u64, DecimalError> {
    let text = text.strip_prefix('+').unwrap_or(text);
    let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
    let is_digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
    if integer.len() + fraction.len() == 0 || !is_digits(integer) || !is_digits(fraction) {
        return Err(DecimalError::Syntax);
    }
    let fraction = fraction.trim_end_matches('0');
    let padding = (scale as usize).checked_sub(fraction.len());
    let padding = std::iter::repeat_n(b'0', padding.ok_or(DecimalError::Fraction(scale))?);
    (integer.bytes().chain(fraction.bytes()).chain(padding))
        .try_fold(0u64, |value, digit| value.checked_mul(10)?.checked_add(u64::from(digit - b'0')))
        .filter(|value| *value <= MAX_AMOUNT)
        .ok_or(DecimalError::Overflow)
}

/// Returns `value` divided by 10^`scale`, with exactly `scale` decimal places.
pub fn format_scaled(value: u128, scale: u32) -> String {
    let (divisor, width) = (10u128.pow(scale), scale as usize);
    match scale {
        0 => value.to_string(),
        _ => format!("{}.{:0width$}", value / divisor, value % divisor),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_every_decimal_form_exactly() {
        for text in ["20000", "020000.0", "20000.00000", "+20000.", "000000000000000000000020000"] {
            assert_eq!(parse_scaled(text, 2), Ok(2_000_000), "{text}");
        }
        assert_eq!(parse_scaled("536.30", 2), Ok(53_630));
        assert_eq!(parse_scaled(".5", 3), Ok(500));
        assert_eq!(parse_scaled("92233720368547758.07", 2), Ok(MAX_AMOUNT));
    }

    #[test]
    fn rejects_what_it_cannot_convert_exactly() {
        for text in ["", ".", "+", "-1", "1e3", "1,000", "1.2.3", " 1", "١"] {
            assert_eq!(parse_scaled(text, 2), Err(DecimalError::Syntax), "{text}");
        }
        assert_eq!(parse_scaled("1.005", 2), Err(DecimalError::Fraction(2)));
        assert_eq!(parse_scaled("10.5", 0), Err(DecimalError::Fraction(0)));
        for text in ["92233720368547758.08", "99999999999999999999999"] {
            assert_eq!(parse_scaled(text, 2), Err(DecimalError::Overflow), "{text}");
        }
    }

    #[test]
    fn formats_with_the_decimal_places_of_the_scale() {
        assert_eq!(format_scaled(5, 2), "0.05");
        assert_eq!(format_scaled(2_000_000, 3), "2000.000");
        assert_eq!(format_scaled(7, 0), "7");
    }
}
