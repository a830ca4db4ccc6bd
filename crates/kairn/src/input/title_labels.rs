//! Finds the labels and values in a title row that has several, such as `Desk:,Rates,Status:,New`.

const LABEL_SEPARATORS: [char; 2] = [':', '='];
const ITEM_SEPARATORS: [char; 4] = [',', ';', '|', '\t'];
/// As in `valid from`, or in `settlement date` after any other words.
const MAX_LABEL_WORDS: usize = 2;
/// As in `1.2.27`. A shorter number may be a count or a page.
const MIN_DATE_LENGTH: usize = 6;

/// Returns each label that ends with `:` or `=`, and its value, which may be in the next field.
pub(super) fn list_labelled_values(fields: &[String]) -> Vec<(&str, &str)> {
    let items = fields.iter().flat_map(|field| field.split(ITEM_SEPARATORS));
    let mut items = items.map(str::trim).filter(|item| !item.is_empty()).peekable();
    let mut pairs = Vec::new();
    while let Some(item) = items.next() {
        let Some((label, value)) = item.split_once(LABEL_SEPARATORS) else { continue };
        let value = match value.trim() {
            "" => items.next_if(|next| !has_label(next)),
            value => Some(value),
        };
        pairs.extend(value.map(|value| (label.trim(), value)));
    }
    pairs
}

/// A time such as `12:30` has none.
fn has_label(item: &str) -> bool {
    item.split_once(LABEL_SEPARATORS).is_some_and(|(label, _)| !label.ends_with(char::is_numeric))
}

/// Returns the words on both sides of each separator in `value`, as in `Rates Side=sell`.
pub(super) fn list_inner_values(value: &str) -> Vec<(&str, &str)> {
    let parts: Vec<_> = value.split(LABEL_SEPARATORS).collect();
    let pairs = parts.windows(2).filter_map(|pair| {
        Some((pair[0].split_whitespace().next_back()?, pair[1].split_whitespace().next()?))
    });
    pairs.collect()
}

/// Returns each date that starts with a digit or `T+`, with the text since the previous separator or
/// number, if the last words of that text satisfy `is_label`.
pub(super) fn list_labelled_dates(
    fields: &[String],
    is_label: impl Fn(&str) -> bool,
) -> Vec<(String, &str)> {
    let (mut label, mut dates) = (Vec::<&str>::new(), Vec::new());
    let items = fields.iter().flat_map(|field| field.split(ITEM_SEPARATORS));
    for part in items.flat_map(|item| item.split(LABEL_SEPARATORS)) {
        let words = part.split_whitespace().flat_map(|it| it.split(['(', ')', '[', ']']));
        let words = words.map(|it| it.trim_matches(['-', '.']));
        for (index, word) in words.filter(|word| !word.is_empty()).enumerate() {
            if word.starts_with(char::is_numeric) || word.starts_with("T+") {
                let mut starts = label.len().saturating_sub(MAX_LABEL_WORDS)..label.len();
                let is_date = word.len() >= MIN_DATE_LENGTH || word.starts_with("T+");
                if is_date && starts.any(|start| is_label(&label[start..].join(" "))) {
                    dates.push((label.join(" "), word));
                }
                label.clear();
            } else {
                if index == 0 {
                    label.clear();
                }
                label.push(word);
            }
        }
    }
    dates
}
