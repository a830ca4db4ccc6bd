//! What each tag of a TradeCaptureReport means to Kairn.
//!
//! The standard's tags are a closed set: one that is not listed here may change the meaning of the
//! trade, so it rejects the report. User-defined tags mean something only by bilateral agreement,
//! and Kairn has none.

const FIRST_USER_DEFINED_TAG: u32 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TagUse {
    /// The report's reader interprets it, at this depth of the repeating groups.
    Read(Level),
    /// It does not affect what settles.
    Informational,
    /// It has no effect with one of these values, and cannot be honoured with any other.
    Restricted(&'static [&'static str]),
    /// A multiplier, which has no effect if it is 1.
    Factor,
    Unsupported,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    Report,
    /// An entry of `NoSides` (552).
    Side,
    /// An entry of a side's `NoPartyIDs` (453).
    Party,
}

/// The amounts by which the net money of a side differs from its gross amount: commission, accrued
/// interest, concession, takedown, and the number of fees.
pub const ADJUSTMENT_TAGS: [u32; 5] = [12, 159, 238, 237, 136];

/// The `PartyRole` (452) values of those who take part in the execution, but not in the settlement.
pub const INFORMATIONAL_ROLES: [u64; 17] =
    [2, 3, 5, 6, 7, 8, 9, 11, 12, 13, 16, 22, 33, 34, 35, 36, 37];

/// The `SecurityType` (167) values of financing trades and derivatives, which are not one delivery.
pub const UNSUPPORTED_SECURITY_TYPES: [&str; 10] =
    ["REPO", "FORWARD", "BUYSELL", "SECLOAN", "SECPLEDGE", "FUT", "OPT", "MLEG", "FOR", "TBA"];

pub fn classify_tag(tag: u32) -> TagUse {
    use TagUse::*;
    match tag {
        22 | 32 | 39 | 48 | 60 | 63 | 64 | 75 | 115 | 150 | 167 | 487 | 552 | 571 | 572 | 856
        | 880 => Read(Level::Report),
        1 | 15 | 54 | 118 | 119 | 120 | 381 | 453 => Read(Level::Side),
        _ if ADJUSTMENT_TAGS.contains(&tag) => Read(Level::Side),
        447 | 448 | 452 => Read(Level::Party),

        // ProcessCode, TradeAllocIndicator, QtyType and DeliveryType: regular, without allocation,
        // in units, and against payment.
        81 | 826 | 854 | 919 => Restricted(&["0"]),
        // MultiLegReportingType and SideMultiLegReportingType: a single security.
        442 | 752 => Restricted(&["1"]),
        // ClearingInstruction: process normally, or multilateral netting.
        577 => Restricted(&["0", "5"]),
        // CopyMsgIndicator: a drop copy is no instruction.
        797 => Restricted(&["N"]),
        // PartySubIDType: names and contact details, but no account.
        803 => Restricted(&["1", "2", "3", "4", "5", "6", "7", "8", "9"]),
        // TrdType: all but an exchange for physical and a transfer.
        828 => Restricted(&["0", "1", "4", "5", "6", "7", "8", "9", "10"]),
        // SettlCurrFxRate, Factor and ContractMultiplier.
        155 | 228 | 231 => Factor,

        // The header and the trailer.
        8 | 9 | 34 | 35 | 43 | 49 | 50 | 52 | 56 | 57 | 89 | 93 | 97 | 116 | 122 | 128 | 129
        | 142..=145 | 347 | 369 | 627..=630
        // References of the report, the execution and the order.
        | 11 | 17 | 37 | 66 | 198 | 263 | 325 | 376 | 526 | 527 | 568 | 570 | 573 | 574 | 748
        | 818 | 881 | 912
        // The description of the instrument.
        | 55 | 106 | 107 | 207 | 223..=225 | 240 | 255 | 348..=351 | 454..=456 | 460 | 461
        | 470..=472 | 541 | 543 | 762 | 864..=868 | 873 | 874
        // Prices and yields, and the details of adjustments. Only the stated amount settles.
        | 6 | 13 | 31 | 137..=139 | 156..=158 | 218 | 220..=222 | 235 | 236 | 423 | 479 | 662 | 663
        | 669 | 696..=699 | 701 | 761 | 819 | 891
        // How the order was entered and executed.
        | 18 | 30 | 38 | 40 | 77 | 152 | 336 | 377 | 483 | 528 | 529 | 575 | 578 | 579 | 581 | 582
        | 625 | 660 | 715 | 768..=771 | 821 | 825 | 852 | 853 | 943
        // Free text, and the other fields of the groups of restricted tags.
        | 58 | 354 | 355 | 523 | 576 | 802
        | FIRST_USER_DEFINED_TAG.. => Informational,
        _ => Unsupported,
    }
}
