//! Closes the schema: each column of a file is read by the command, or declared by the user.

use std::io::Cursor;

use bytes::Bytes;
use kairn_table::{InputError, Row, Table};

use super::{
    mapping::{Mapping, Rule},
    schemas::{ColumnUsage, Schema},
};

/// Opens the table, with the columns of `schema` under the names that `mapping` gives them.
pub(super) fn open_table(
    file_name: &str,
    bytes: Bytes,
    schema: &Schema,
    mapping: &Mapping,
) -> Result<Table, InputError> {
    let names = Vec::from_iter(schema.columns.iter().map(|column| column.name));
    let required_count = schema.columns.partition_point(|it| it.usage == ColumnUsage::Required);
    let (required, optional) = names.split_at(required_count);
    let rename = |name: &str| {
        let column = schema.find_column(name).map(|index| &schema.columns[index]);
        // Any other ignored column of the schema stays, so that `Header::check` can name it.
        let is_dropped = mapping.is_ignored(name)
            && column.is_some_and(|it| {
                it.usage == ColumnUsage::Informative || mapping.is_rename_target(it.name)
            });
        if is_dropped { String::new() } else { mapping.rename_column(name).to_owned() }
    };
    let source = Cursor::new(bytes);
    Table::with_renamed_columns(file_name, source, required, optional, schema.is_data_row, &rename)
}

/// What remains to be checked in each row, once the header has passed.
pub(super) struct Header {
    /// The field index, the name and the rule of each column with allowed values.
    restricted_fields: Vec<(usize, String, Rule)>,
    /// The indexes of the fields that have no name and no rule, and so must be empty.
    unnamed_fields: Vec<usize>,
}

impl Header {
    /// Returns the cause of the refusal, which names every unknown column, as the error.
    pub fn check(table: &Table, schema: &Schema, mapping: &Mapping) -> Result<Self, String> {
        let mut header = Self { restricted_fields: Vec::new(), unnamed_fields: Vec::new() };
        let mut unknown_names = Vec::new();
        for (index, field) in table.get_header_fields().iter().enumerate() {
            let is_unnamed = field.name.is_empty();
            let name = if is_unnamed { name_unnamed_field(index) } else { field.name.clone() };
            let rule = mapping.find_rule(&name).or_else(|| mapping.find_rule(&field.name));
            match rule {
                Some(rule) if rule.is_ignored => {
                    // Ignoring `reference` or `trade_date` would change the identity of the rows.
                    if let Some(column) = schema.find_column(&name)
                        && schema.columns[column].usage != ColumnUsage::Informative
                        && (field.column.is_some() || !table.has_column(column))
                    {
                        return Err(format!(
                            "the column {name:?} cannot be ignored, because {} acts on it; remove \
                             it from --ignore-column or from the mapping's ignore",
                            schema.command
                        ));
                    }
                }
                // A column that is renamed to one that this command lacks is unknown all the same.
                Some(rule) if field.column.is_some() || !rule.allowed_values.is_empty() => {
                    if !rule.allowed_values.is_empty() {
                        header.restricted_fields.push((index, name, rule.clone()));
                    }
                }
                _ if field.column.is_some() => {}
                _ if is_unnamed => header.unnamed_fields.push(index),
                _ => unknown_names.push(format!("\"{:.80}\"", name.escape_debug().to_string())),
            }
        }
        if unknown_names.is_empty() {
            return Ok(header);
        }
        let known_names = Vec::from_iter(schema.columns.iter().map(|column| column.name));
        Err(format!(
            "unknown {} {}; {} reads only {}. If a column does not change what its rows mean, pass \
             --ignore-column NAME for it. To rename or ignore columns, or to allow only certain \
             values in one, pass --mapping FILE{}",
            if unknown_names.len() == 1 { "column" } else { "columns" },
            unknown_names.join(", "),
            schema.command,
            known_names.join(", "),
            schema.unknown_column_advice
        ))
    }

    pub fn check_row(&self, row: Row) -> Result<(), InputError> {
        for (index, name, rule) in &self.restricted_fields {
            rule.check_value(name, &row.get_field_text(*index))
                .map_err(|it| row.build_error(it))?;
        }
        for index in &self.unnamed_fields {
            let text = row.get_field_text(*index);
            if !text.trim().is_empty() {
                let name = name_unnamed_field(*index);
                return Err(row.build_error(format!(
                    "{name} has no name in the header, but has the value \"{:.80}\"; name it, or \
                     pass --ignore-column \"{name}\"",
                    text.escape_debug().to_string()
                )));
            }
        }
        Ok(())
    }
}

/// Returns the name by which a rule refers to a column that has none.
fn name_unnamed_field(index: usize) -> String {
    format!("column {}", index + 1)
}
