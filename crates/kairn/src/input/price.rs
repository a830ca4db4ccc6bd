//! Compares a unit price with a trade's quantity and amount.

/// Returns whether `quantity` at `price` costs `amount` minor units of `currency`, but for the
/// rounding of the price.
///
/// A price with decimals is in major units. An integer may also be in minor units, as every amount
/// is. So 100 at `12.50` for 1250 is inconsistent: that amount is in major units, and would settle
/// as a hundredth of itself.
pub(super) fn is_price_consistent(price: &str, quantity: u64, amount: u64, currency: &str) -> bool {
    let (integer, fraction) = price.split_once(['.', ',']).unwrap_or((price, ""));
    let (Ok(digits), Some(denominator)) =
        (format!("{integer}{fraction}").parse::<u128>(), 10u64.checked_pow(fraction.len() as u32))
    else {
        return false;
    };
    let [quantity, amount, denominator] = [quantity, amount, denominator].map(u128::from);
    // Both sides are in minor units times `denominator`.
    let matches_at_scale = |scale: u128| {
        let tolerance = quantity * scale.min(denominator) / 2 + denominator - 1;
        let cost = digits.checked_mul(quantity * scale);
        cost.is_some_and(|cost| cost.abs_diff(amount * denominator) <= tolerance)
    };
    matches_at_scale(count_minor_units(currency)) || (fraction.is_empty() && matches_at_scale(1))
}

/// Returns the number of minor units in a major unit (ISO 4217).
fn count_minor_units(currency: &str) -> u128 {
    match currency {
        "BIF" | "CLP" | "DJF" | "GNF" | "ISK" | "JPY" | "KMF" | "KRW" | "PYG" | "RWF" | "UGX"
        | "VND" | "VUV" | "XAF" | "XOF" | "XPF" => 1,
        "BHD" | "IQD" | "JOD" | "KWD" | "LYD" | "OMR" | "TND" => 1000,
        _ => 100,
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
            assert_eq!(is_price_consistent(price, quantity, amount, currency), expected, "{price}");
        }
    }
}
