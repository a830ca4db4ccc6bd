//! Compares a unit price with a trade's quantity and amount.

use kairn_protocol::get_minor_unit_digits;

/// The exact value `digits / denominator`, whose denominator shows how it was rounded.
pub(super) struct Price {
    digits: u128,
    denominator: u64,
}

impl Price {
    /// Parses `12.50`, `12,50` or `1.250E+01`.
    pub(super) fn parse(text: &str) -> Option<Self> {
        let (mantissa, exponent) = text.split_once(['E', 'e']).unwrap_or((text, "0"));
        let (integer, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
        let digits = format!("{integer}{fraction}").parse::<u128>().ok()?;
        let exponent =
            exponent.parse::<i32>().ok()?.checked_sub(fraction.len().try_into().ok()?)?;
        let power = 10u64.checked_pow(exponent.unsigned_abs())?;
        let (factor, denominator) = if exponent < 0 { (1, power) } else { (power, 1) };
        Some(Self { digits: digits.checked_mul(factor.into())?, denominator })
    }

    /// Returns whether `quantity` costs `amount` minor units of `currency`, but for rounding.
    ///
    /// A price with decimals is in major units. An integer may also be in minor units, as every
    /// amount is. So 100 at `12.50` for 1250 is inconsistent: that amount is in major units, and
    /// would settle as a hundredth of itself.
    pub(super) fn is_consistent(&self, quantity: u64, amount: u64, currency: &str) -> bool {
        let [quantity, amount, denominator] = [quantity, amount, self.denominator].map(u128::from);
        // Both sides are in minor units times `denominator`.
        let matches_at_scale = |scale: u128| {
            let tolerance = quantity * scale.min(denominator) / 2 + denominator - 1;
            let cost = self.digits.checked_mul(quantity * scale);
            cost.is_some_and(|cost| cost.abs_diff(amount * denominator) <= tolerance)
        };
        matches_at_scale(10u128.pow(get_minor_unit_digits(currency)))
            || (denominator == 1 && matches_at_scale(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn price_matches_only_within_its_rounding() {
        for (price, quantity, amount, currency, expected) in [
            ("12.50", 100, 125_000, "EUR", true),
            ("12,5", 100, 125_000, "EUR", true),
            ("1.250E+01", 100, 125_000, "EUR", true),
            ("2e3", 1, 200_000, "EUR", true),
            ("1250", 100, 125_000, "EUR", true),
            ("125", 10, 125_000, "EUR", true),
            ("3.33", 3_000, 1_000_000, "EUR", true),
            ("3.3333", 3_000, 1_000_000, "EUR", true),
            ("12.5", 100, 1_250, "JPY", true),
            ("12.5", 100, 1_250, "EUR", false),
            ("3.3330", 3_000, 1_000_000, "EUR", false),
            ("12.51", 100, 125_000, "EUR", false),
            ("12", 100, 125_000, "EUR", false),
            ("-12.50", 100, 125_000, "EUR", false),
            ("$12.50", 100, 125_000, "EUR", false),
            (&"9".repeat(38), u64::MAX, u64::MAX, "EUR", false),
        ] {
            let actual =
                Price::parse(price).is_some_and(|it| it.is_consistent(quantity, amount, currency));
            assert_eq!(actual, expected, "{price}");
        }
    }
}
