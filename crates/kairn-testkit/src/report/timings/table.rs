//! Markdown tables, and the figures in their cells.

pub(super) const ABSENT: &str = "-";

/// A column whose header starts with `>` is right-aligned.
pub(super) fn format_table(
    headers: &[&str],
    rows: impl IntoIterator<Item = Vec<String>>,
) -> String {
    let names = Vec::from_iter(headers.iter().map(|it| it.trim_start_matches('>')));
    let rules =
        Vec::from_iter(headers.iter().map(|it| if it.starts_with('>') { "--:" } else { "---" }));
    let body: String = rows.into_iter().map(|row| format!("| {} |\n", row.join(" | "))).collect();
    format!("| {} |\n|{}|\n{body}", names.join(" | "), rules.join("|"))
}

pub(super) fn format_ms(time_ms: impl Into<Option<f64>>) -> String {
    let format = |time_ms: f64| format!("{time_ms:.*}", if time_ms < 1.0 { 2 } else { 1 });
    time_ms.into().map_or_else(|| ABSENT.to_owned(), format)
}

pub(super) fn format_share(share: impl Into<Option<f64>>) -> String {
    share.into().map_or_else(|| ABSENT.to_owned(), |share| format!("{:.0}%", 100.0 * share))
}

pub(super) fn to_milliseconds(time_us: u64) -> f64 {
    time_us as f64 / 1000.0
}

/// The values that half, 90% and all of some machines or batches did not exceed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Spread {
    pub p50: f64,
    pub p90: f64,
    pub max: f64,
}

impl Spread {
    pub fn from_values(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values = Vec::from_iter(values);
        values.sort_unstable_by(f64::total_cmp);
        let max = *values.last()?;
        let [p50, p90] = [50, 90].map(|percent| values[(values.len() * percent).div_ceil(100) - 1]);
        Some(Self { p50, p90, max })
    }
}

pub(super) fn compute_median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    Spread::from_values(values).map(|spread| spread.p50)
}

#[test]
fn spread_uses_the_nearest_rank() {
    let spread = Spread::from_values((1..=20).rev().map(f64::from));
    assert_eq!(spread, Some(Spread { p50: 10.0, p90: 18.0, max: 20.0 }));
    assert_eq!(Spread::from_values([]), None);
}
