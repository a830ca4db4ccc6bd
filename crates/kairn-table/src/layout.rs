//! Where each column that a caller reads is in a file's records.

/// What the header says about every row.
#[derive(Clone)]
pub(crate) struct Layout {
    pub name: String,
    pub separator: u8,
    pub column_names: Vec<&'static str>,
    /// For each of `column_names`, where a record has it.
    pub fields: Vec<Option<Field>>,
    /// The number of header fields.
    pub field_count: usize,
    /// Likewise, without trailing empty ones.
    pub named_field_count: usize,
}

impl Layout {
    /// Returns whether the field at `index` is in a required or an optional column.
    pub fn is_field_read(&self, index: usize) -> bool {
        self.fields.iter().flatten().any(|field| field.index == index)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Field {
    pub index: usize,
    /// Whether the header has spaces around the name, which shows that those around a value are
    /// layout. Otherwise they may be part of a trade id.
    pub is_padded: bool,
}
