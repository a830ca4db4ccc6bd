//! The minor units of currencies, from ISO 4217.

/// The decimal digits of each currency that [`OTHER_MINOR_UNIT_DIGITS`] does not list.
pub const DEFAULT_MINOR_UNIT_DIGITS: u32 = 2;

#[rustfmt::skip]
pub const OTHER_MINOR_UNIT_DIGITS: [(u32, &[&str]); 3] = [
    (0, &["BIF", "CLP", "DJF", "GNF", "ISK", "JPY", "KMF", "KRW", "PYG", "RWF", "UGX", "UYI", "VND",
        "VUV", "XAF", "XOF", "XPF"]),
    (3, &["BHD", "IQD", "JOD", "KWD", "LYD", "OMR", "TND"]),
    (4, &["CLF", "UYW"]),
];

/// Returns the number of decimal digits of an amount of `currency` in major units.
pub fn get_minor_unit_digits(currency: &str) -> u32 {
    let entry = OTHER_MINOR_UNIT_DIGITS.iter().find(|(_, codes)| codes.contains(&currency));
    entry.map_or(DEFAULT_MINOR_UNIT_DIGITS, |(digits, _)| *digits)
}
