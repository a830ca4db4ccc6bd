//! The rows above the header. Sorting a spreadsheet can move data rows there.

use kairn_protocol::{is_valid_bic, is_valid_isin};

use crate::{
    error::InputError,
    layout::Layout,
    quotes::check_quotes,
    row::{Row, RowBlock},
};

/// Returns whether a row above the header may be data, given its [`TitleRow::required_texts`].
///
/// It need not recognise a row with an ISIN or a BIC that has a value for every required column.
pub type DataRowPredicate = fn(&[String]) -> bool;

/// A row above the header.
#[derive(Clone)]
pub struct TitleRow {
    pub line: u64,
    /// The non-empty fields. A separator that a space follows is punctuation, as in `Trades, January`.
    pub fields: Vec<String>,
    /// The field, or else an empty text, above each required column.
    pub required_texts: Vec<String>,
}

/// A row that was read before the header, and is not checked yet.
pub(crate) struct RawTitleRow {
    line: u64,
    texts: Vec<String>,
    fields: Vec<String>,
    record: Vec<u8>,
}

impl RawTitleRow {
    pub fn new(block: &RowBlock) -> Self {
        let (line, record) = (Row(block).get_line(), block.get_raw_record().to_vec());
        let mut fields = Vec::<String>::new();
        for (raw_field, text) in block.record.iter().zip(block.iter_texts()) {
            match fields.last_mut() {
                _ if text.is_empty() => {}
                Some(last) if raw_field.starts_with(b" ") => *last += &format!(", {text}"),
                _ => fields.push(text),
            }
        }
        Self { line, texts: block.iter_texts().collect(), fields, record }
    }

    pub fn into_title(
        self,
        layout: &Layout,
        required_count: usize,
        is_data_row: DataRowPredicate,
    ) -> Result<TitleRow, InputError> {
        let Self { line, mut texts, fields, record } = self;
        let build_error = |cause: &str| InputError::new(&layout.name, Some(line), cause);
        // Within one line, no quote can hide a row.
        if record.trim_ascii_end().contains(&b'\n') {
            check_quotes(&record, layout).map_err(|cause| build_error(&cause))?;
        }
        let required_texts: Vec<_> = (layout.fields[..required_count].iter().flatten())
            .map(|field| texts.get(field.index).cloned().unwrap_or_default())
            .collect();
        texts.retain(|text| !text.is_empty());
        // A title of one word, such as HOLDINGS, can have the form of a BIC.
        let has_identifier =
            texts.iter().any(|it| is_valid_isin(it) || (texts.len() > 1 && is_valid_bic(it)));
        if (has_identifier && texts.len() >= required_count) || is_data_row(&required_texts) {
            return Err(build_error(
                "a data row precedes the header; move the header up, or remove this row if it is a \
                 title",
            ));
        }
        Ok(TitleRow { line, fields, required_texts })
    }
}
