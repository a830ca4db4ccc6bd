//! The columns of each command's file. This is the only list of them.
//!
//! To add a column, add it to its schema, and read it in the command at [`Schema::get_index`]. The check
//! of the header, its error message, mappings, title rows and control totals follow from the schema.

use kairn_table::{DataRowPredicate, normalize_name};

use ColumnKind::{Amount, Quantity, SelfChecking, Text};

pub const SUBMIT: Schema = Schema {
    command: "submit",
    columns: &[
        Column::required("trade_id", Text),
        Column::required("buyer", Text),
        Column::required("seller", Text),
        Column::required("isin", SelfChecking),
        Column::required("quantity", Quantity),
        Column::required("amount", Amount),
        Column::optional("trade_date", SelfChecking),
        Column::optional("holds_conflicts", Text),
        Column::optional("hold", Text),
        Column::optional("settlement_date", SelfChecking),
        Column::optional("kind", Text),
        Column::optional("after", Text),
        Column::optional("after_trade_date", SelfChecking),
        Column::optional("allows_partial", Text),
    ],
    ..Schema::DEFAULT
};

/// It accepts the columns of [`SUBMIT`], so that a file of trades or of `kairn queued` can be held.
pub const HOLD: Schema = Schema {
    command: "hold",
    columns: &[
        Column::required("trade_id", Text),
        Column::optional("trade_date", SelfChecking),
        Column::informative("buyer", Text),
        Column::informative("seller", Text),
        Column::informative("counterparty", Text),
        Column::informative("isin", SelfChecking),
        Column::informative("quantity", Quantity),
        Column::informative("amount", Amount),
        Column::informative("holds_conflicts", Text),
        Column::informative("hold", Text),
        Column::informative("settlement_date", SelfChecking),
        Column::informative("kind", Text),
        Column::informative("after", Text),
        Column::informative("after_trade_date", SelfChecking),
        Column::informative("allows_partial", Text),
    ],
    // Any title is a valid id. This finds the usual ids, and the command looks up the others.
    is_data_row: |texts| {
        texts[0].contains(|it: char| it.is_ascii_digit()) && !texts[0].contains([' ', ':'])
    },
    ..Schema::DEFAULT
};
pub const RELEASE: Schema = Schema { command: "release", ..HOLD };
pub const CANCEL: Schema = Schema { command: "cancel", ..HOLD };

pub const DEPOSIT: Schema = Schema {
    command: "deposit",
    columns: &[
        Column::required("member", Text),
        Column::required("asset", SelfChecking),
        Column::required("amount", Amount),
        Column::optional("reference", Text),
    ],
    unknown_column_advice: ". Only the column reference keeps a deposit from being credited twice, \
        but if this file was ever sent, do not rename a column to reference, or its rows are \
        credited again",
    ..Schema::DEFAULT
};

pub const AGREEMENTS: Schema = Schema {
    command: "agreements",
    columns: &[
        Column::required("submitter", Text),
        Column::required("limit", Amount),
        Column::optional("mode", Text),
    ],
    ..Schema::DEFAULT
};

pub const LIST_INSTRUMENTS: Schema = Schema {
    command: "list-instruments",
    columns: &[Column::required("isin", SelfChecking)],
    ..Schema::DEFAULT
};

pub const CALENDAR: Schema = Schema {
    command: "calendar",
    columns: &[
        Column::required("date", SelfChecking),
        Column::required("opening", SelfChecking),
        Column::required("cutoff", SelfChecking),
    ],
    ..Schema::DEFAULT
};

pub(super) const ALL_SCHEMAS: [&Schema; 8] =
    [&SUBMIT, &HOLD, &RELEASE, &CANCEL, &DEPOSIT, &AGREEMENTS, &LIST_INSTRUMENTS, &CALENDAR];

pub struct Schema {
    /// Also the name of the command's table in a mapping.
    pub(super) command: &'static str,
    /// The required columns come first.
    pub(super) columns: &'static [Column],
    pub(super) is_data_row: DataRowPredicate,
    /// Ends the error about an unknown column.
    pub(super) unknown_column_advice: &'static str,
}

impl Schema {
    const DEFAULT: Self =
        Self { command: "", columns: &[], is_data_row: |_| false, unknown_column_advice: "" };

    /// Returns the index by which a `Row` takes the column `name`. Call it in a constant, so that a
    /// wrong name fails the build.
    pub const fn get_index(&self, name: &str) -> usize {
        let mut index = 0;
        while !self.columns[index].name.as_bytes().eq_ignore_ascii_case(name.as_bytes()) {
            index += 1;
        }
        index
    }

    /// Returns the index of the column that `name` spells: `Trade ID` is `trade_id`.
    pub(super) fn find_column(&self, name: &str) -> Option<usize> {
        let name = normalize_name(name);
        self.columns.iter().position(|column| normalize_name(column.name) == name)
    }
}

pub(super) struct Column {
    pub name: &'static str,
    pub kind: ColumnKind,
    pub usage: ColumnUsage,
}

impl Column {
    const fn required(name: &'static str, kind: ColumnKind) -> Self {
        Self { name, kind, usage: ColumnUsage::Required }
    }

    const fn optional(name: &'static str, kind: ColumnKind) -> Self {
        Self { name, kind, usage: ColumnUsage::Optional }
    }

    const fn informative(name: &'static str, kind: ColumnKind) -> Self {
        Self { name, kind, usage: ColumnUsage::Informative }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ColumnUsage {
    Required,
    Optional,
    /// Optional, and at most compared with what the command does. So it may be ignored.
    Informative,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ColumnKind {
    Text,
    /// No prefix of a valid value is valid, as for a date or an ISIN. So a truncation is a parse error.
    SelfChecking,
    /// The total amount covers it.
    Amount,
    /// The total quantity covers it.
    Quantity,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn required_columns_come_first() {
        for schema in ALL_SCHEMAS {
            let is_sorted = schema.columns.is_sorted_by_key(|it| it.usage != ColumnUsage::Required);
            assert!(is_sorted, "{}", schema.command);
        }
    }

    #[test]
    fn instruction_file_accepts_every_column_of_a_trade_file() {
        for column in SUBMIT.columns {
            assert!(HOLD.find_column(column.name).is_some(), "HOLD lacks {}", column.name);
        }
    }
}
