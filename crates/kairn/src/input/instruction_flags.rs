//! Extra columns that say whether a row of a hold, release or cancel file is meant.

use kairn_member::api::types::InstructionKind;
use kairn_table::normalize_name;

use super::columns::{is_placeholder, parse_flag, split_words};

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
    if is_refusal(instruction, value) {
        return Some(InstructionFlag::Declined);
    }
    // A title such as `To cancel` has its text as both the name and the value.
    if value.is_empty() || value == column_name {
        return None;
    }
    let mut words = split_words(column_name);
    words.retain(|word| !matches!(&**word, "is" | "to" | "flag" | "indicator"));
    let flag = if keyword == "x" { Some(true) } else { parse_flag(&keyword) };
    let count_words =
        |predicate: &dyn Fn(&str) -> bool| words.iter().filter(|it| predicate(it)).count();
    let is_named_after_instruction = is_own(&words.concat());
    let has_own_word = is_named_after_instruction || count_words(&is_own) > 0;
    let is_declined = matches!(&*keyword, "keep" | "skip" | "ignore" | "release");
    if is_declined && !has_own_word {
        return Some(InstructionFlag::Declined);
    }
    if is_descriptive_name(&words) {
        return None;
    }
    let is_opposite = |word: &str| is_opposite_word(instruction, word, has_own_word);
    let is_negated = count_words(&is_negation) > 0;
    let is_decision = |word: &str| is_own(word) || is_decision_word(word);
    let is_state_word = |word: &str| matches!(word, "status" | "state");
    let other_word_count = count_words(&is_filler_word) + count_words(&is_state_word);
    let has_approval_word = count_words(&is_approval_word) > 0;
    let is_decision_name = count_words(&is_decision_word) > 0
        && count_words(&is_decision) + other_word_count == words.len();
    // `approved_by_manager`, but not `approval_required` or `needs_approval`.
    let is_approval_flag = has_approval_word && count_words(&is_requirement_word) == 0;
    // A true flag under `not_approved` or `approval_pending` means that there is no approval.
    let is_missing = count_words(&is_missing_approval_word) > 0
        || words.windows(2).any(|pair| pair[0] == "without" && is_approval_word(&pair[1]))
        || (0..words.len()).any(|index| is_undecided(&words[index..].concat()));
    let is_inverted = is_negated != is_missing;
    // A missing approval is a usual reason for a hold.
    let needs_approval = has_own_word || !matches!(instruction, InstructionKind::Hold);
    if needs_approval && (is_decision_name || has_approval_word) {
        let has_flag = is_decision_name || is_approval_flag;
        let is_withheld = match flag {
            Some(flag) => has_flag && flag == is_inverted,
            None => is_missing_approval(value, is_decision_name && has_approval_word),
        };
        if is_withheld {
            return Some(InstructionFlag::Declined);
        }
        if has_flag && is_inverted && flag.is_some() {
            return has_own_word.then_some(InstructionFlag::Permitted);
        }
    }
    let is_set = if is_named_after_instruction {
        flag == Some(true)
    } else if !has_own_word {
        let is_declined = count_words(&is_opposite) > 0 && flag == Some(!is_negated)
            || is_denial(&keyword) && count_words(&is_decision_word) > 0;
        return is_declined.then_some(InstructionFlag::Declined);
    } else if is_negated != (count_words(&is_opposite) > 0) {
        return Some(if flag? { InstructionFlag::Declined } else { InstructionFlag::Permitted });
    } else if count_words(&is_decision) + count_words(&is_filler_word) == words.len() {
        // Any other value of `cancel_approved`, such as `pending`, is no approval.
        flag.unwrap_or_else(|| is_approval(&keyword))
    } else {
        // A column such as `cancel_source` holds no flag.
        flag.or(is_denial(&keyword).then_some(false))?
    };
    Some(if is_set { InstructionFlag::Requested } else { InstructionFlag::Declined })
}

/// Returns whether `value` is only a phrase such as `do not cancel` or `keep on hold`.
fn is_refusal(instruction: InstructionKind, value: &str) -> bool {
    let mut words = split_words(value);
    words.retain(|word| !is_filler_word(word) && word != "on");
    let [first, second] = &words[..] else { return false };
    if is_instruction_keyword(instruction, second) {
        is_negation(first) || is_opposite_word(instruction, first, true)
    } else {
        is_retention_word(first) && is_instruction_keyword(InstructionKind::Hold, second)
    }
}

/// Returns whether a column with these `words` describes the trade, so that `0` or `false` in it
/// declines nothing: `hold_reason_code`, `days_on_hold` or `is_held_by_counterparty`.
fn is_descriptive_name(words: &[String]) -> bool {
    let is_descriptive_word = |word: &String| {
        matches!(&**word, "reason" | "days" | "count" | "age" | "duration" | "was" | "previously")
            || matches!(&**word, "id" | "ref" | "reference" | "number" | "type" | "priority")
    };
    let is_pending_trade_field = matches!(
        &*words.concat(),
        "heldbycounterparty" | "heldforconflict" | "cancelrequestedbycounterparty"
    );
    is_pending_trade_field || words.iter().any(is_descriptive_word)
}

/// Returns whether a true flag under a name with `word` asks for the opposite of `instruction`.
fn is_opposite_word(instruction: InstructionKind, word: &str, has_own_word: bool) -> bool {
    let is_hold_word = is_instruction_keyword(InstructionKind::Hold, word);
    // `keep_on_hold` requests a hold, and `release_hold` a release.
    let is_state_kept =
        is_retention_word(word) || is_hold_word && matches!(instruction, InstructionKind::Release);
    matches!(word, "skip" | "exclude" | "excluded" | "ignore" | "omit")
        || is_state_kept && !has_own_word
        || has_own_word && (is_denial(word) || matches!(word, "blocked" | "forbidden"))
}

fn is_retention_word(word: &str) -> bool {
    matches!(word, "keep" | "retain" | "remain" | "stay")
}

fn is_negation(word: &str) -> bool {
    matches!(word, "no" | "non" | "not" | "dont" | "never")
}

fn is_filler_word(word: &str) -> bool {
    matches!(word, "do" | "to" | "be" | "for" | "yet" | "please" | "this" | "trade")
}

fn is_decision_word(word: &str) -> bool {
    is_approval(word)
        || matches!(word, "approval" | "request" | "confirmation" | "decision")
        || is_approval_word(word)
}

fn is_approval_word(word: &str) -> bool {
    matches!(
        word.strip_prefix("un").unwrap_or(word),
        "approval" | "approved" | "authorised" | "authorized" | "authorisation" | "authorization"
    )
}

fn is_missing_approval_word(word: &str) -> bool {
    is_denial(word)
        || matches!(word, "missing" | "outstanding" | "expired" | "revoked" | "withdrawn")
}

/// If `is_status`, the column states only the approval, so `value` must be one, a date or an id.
fn is_missing_approval(value: &str, is_status: bool) -> bool {
    let (keyword, words) = (normalize_name(value), split_words(value));
    let is_known_word =
        |word: &String| is_negation(word) || is_filler_word(word) || is_approval(word);
    let is_granted = words.first().is_some_and(|word| is_approval(word));
    let is_unrelated = is_placeholder(value) || value.contains(char::is_numeric);
    let is_withheld = |word: &String| {
        is_negation(word) || is_requirement_word(word) || is_undecided(word) || word == "none"
    };
    is_missing_approval_word(&keyword)
        || is_undecided(&keyword)
        || words.iter().any(|word| is_missing_approval_word(word) || is_status && is_withheld(word))
        || !is_granted && !is_unrelated && (is_status || words.iter().all(is_known_word))
}

fn is_requirement_word(word: &str) -> bool {
    matches!(word, "needs" | "needed" | "requires" | "required" | "auto")
}

#[rustfmt::skip]
fn is_approval(keyword: &str) -> bool {
    matches!(keyword,
        "approved" | "approve" | "requested" | "confirmed" | "authorised" | "authorized" | "agreed"
        | "accepted" | "allowed" | "granted" | "ok")
}

fn is_undecided(keyword: &str) -> bool {
    let prefixes = ["pending", "awaiting", "waiting", "inreview", "underreview"];
    prefixes.iter().any(|prefix| keyword.starts_with(prefix))
}

fn is_denial(keyword: &str) -> bool {
    let negated = keyword.strip_prefix("not").or_else(|| keyword.strip_prefix("un"));
    matches!(keyword, "denied" | "declined" | "refused" | "rejected")
        || negated.is_some_and(is_approval)
}

#[rustfmt::skip]
fn is_instruction_keyword(instruction: InstructionKind, keyword: &str) -> bool {
    match instruction {
        InstructionKind::Hold => matches!(keyword, "hold" | "held" | "onhold" | "donotsettle"),
        InstructionKind::Release => matches!(keyword,
            "release" | "released" | "unhold" | "removehold" | "lifthold" | "clearhold" | "offhold"
            | "holdremoved" | "holdlifted" | "holdcleared"),
        InstructionKind::Cancel => matches!(keyword,
            "cancel" | "cancelled" | "canceled" | "cancellation" | "canc" | "cxl" | "void" | "voided"
            | "delete" | "deleted"),
    }
}
