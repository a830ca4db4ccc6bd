//! Extra columns that say whether a row of a hold, release or cancel file is meant.

use kairn_member::api::types::InstructionKind;
use kairn_table::normalize_name;

use super::columns::{parse_flag, split_words};

/// What a cell says about the instruction of the command.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum InstructionFlag {
    Requested,
    Declined,
    /// A flag such as `do_not_cancel` is false.
    Permitted,
}

/// Returns `None` if the cell does not concern `instruction`.
pub(super) fn parse_instruction_flag(
    instruction: InstructionKind,
    column_name: &str,
    value: &str,
) -> Option<InstructionFlag> {
    let keyword = normalize_name(value);
    let is_own = |word: &str| is_instruction_keyword(instruction, word);
    if is_own(&keyword) {
        return Some(InstructionFlag::Requested);
    }
    // A title such as `To cancel` has its text as both the name and the value.
    if value.is_empty() || value == column_name {
        return None;
    }
    let mut words = split_words(column_name);
    words.retain(|word| !matches!(&**word, "is" | "to" | "flag" | "indicator"));
    let flag = if keyword == "x" { Some(true) } else { parse_flag(&keyword) };
    let is_negation = |word: &String| matches!(&**word, "no" | "non" | "not" | "dont" | "never");
    let is_set = if is_own(&words.concat()) {
        flag == Some(true)
    } else if !words.iter().any(|word| is_own(word)) {
        let is_declined = matches!(&*keyword, "keep" | "skip" | "ignore" | "release");
        return is_declined.then_some(InstructionFlag::Declined);
    } else if words.iter().any(is_negation) {
        return Some(if flag? { InstructionFlag::Declined } else { InstructionFlag::Permitted });
    } else {
        // A column such as `cancel_reason` holds no flag.
        flag?
    };
    Some(if is_set { InstructionFlag::Requested } else { InstructionFlag::Declined })
}

#[rustfmt::skip]
fn is_instruction_keyword(instruction: InstructionKind, keyword: &str) -> bool {
    match instruction {
        InstructionKind::Hold => matches!(keyword, "hold" | "held" | "onhold" | "donotsettle"),
        InstructionKind::Release => matches!(keyword, "release" | "released" | "unhold"),
        InstructionKind::Cancel => matches!(keyword,
            "cancel" | "cancelled" | "canceled" | "cancellation" | "canc" | "cxl" | "void" | "voided"
            | "delete" | "deleted"),
    }
}
