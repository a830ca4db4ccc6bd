//! The cash that a distribution pays for each unit, as an exact fraction.

use std::str::FromStr;

use kairn_protocol::limits::MAX_AMOUNT;

/// Minor units of cash for each unit of an instrument. It is above 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate {
    numerator: u64,
    denominator: u64,
}

impl Rate {
    /// Returns `quantity` times the rate, rounded down.
    pub fn compute_product(self, quantity: u64) -> u128 {
        u128::from(quantity) * u128::from(self.numerator) / u128::from(self.denominator)
    }

    /// Like [`Self::compute_product`], unless that exceeds [`MAX_AMOUNT`].
    pub fn compute_amount(self, quantity: u64) -> Option<u64> {
        u64::try_from(self.compute_product(quantity)).ok().filter(|amount| *amount <= MAX_AMOUNT)
    }
}

fn parse_digits(text: &str) -> Option<u64> {
    text.bytes().all(|byte| byte.is_ascii_digit()).then(|| text.parse().ok())?
}

fn parse_fraction(text: &str) -> Option<Rate> {
    let (decimal, divisor) = text.split_once('/').unwrap_or((text, "1"));
    let (whole, fraction) = match decimal.split_once('.') {
        Some(("", _) | (_, "")) => return None,
        parts => parts.unwrap_or((decimal, "")),
    };
    let numerator = parse_digits(&[whole, fraction].concat())?;
    let denominator =
        10u64.checked_pow(fraction.len().try_into().ok()?)?.checked_mul(parse_digits(divisor)?)?;
    (numerator > 0 && denominator > 0).then_some(Rate { numerator, denominator })
}

impl FromStr for Rate {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_fraction(text).ok_or(
            "expected a decimal above 0, such as 2.125, or one divided by a whole number, such as 773.5/365, \
             with at most 19 digits in the numerator and in the denominator",
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amount_is_the_exact_product_rounded_down() {
        for (rate, quantity, expected) in [
            ("0.29", 100, Some(29)),
            ("2.125", 7, Some(14)),
            ("1/3", 3, Some(1)),
            ("1/3", 2, Some(0)),
            ("773.5/365", 730, Some(1547)),
            ("0.9999999999999999999", MAX_AMOUNT, Some(MAX_AMOUNT - 1)),
            ("1", MAX_AMOUNT, Some(MAX_AMOUNT)),
            ("1.000000000000000001", MAX_AMOUNT, None),
            ("18446744073709551615", u64::MAX, None),
        ] {
            assert_eq!(rate.parse::<Rate>().unwrap().compute_amount(quantity), expected, "{rate}");
        }
    }

    #[test]
    fn malformed_rate_is_refused() {
        let texts = [
            "", "0", "0.0", "1/0", "-1", "+1", "1,5", "1.", ".5", "1e3", "2%", " 1", "1/2/3",
            "1/2.5", "1.2.3",
        ];
        for text in texts.into_iter().chain(["0.00000000000000000001", "18446744073709551616"]) {
            assert!(text.parse::<Rate>().is_err(), "{text:?}");
        }
    }
}
