//! The elements that an inbound message may have. Any other element rejects the message, so one
//! that changes the meaning cannot pass unnoticed.

use std::sync::LazyLock;

use crate::RejectionCode as Code;

/// An element whose text the parser keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Field {
    TransactionId,
    CommonId,
    Uti,
    TradeId,
    ServicerId,
    InfrastructureId,
    ProcessorId,
    Movement,
    Payment,
    TradeDate,
    TradeDateTime,
    SettlementDate,
    ValueDate,
    Isin,
    Units,
    FaceAmount,
    Amount,
    /// The attribute `Ccy` of [`Self::Amount`].
    Currency,
    CashDirection,
    Hold,
    Partial,
    Owner,
    Account,
    CashAccount,
    Deliverer,
    DelivererAccount,
    DelivererDepository,
    Receiver,
    ReceiverAccount,
    ReceiverDepository,
    MessageId,
    MessageDefinition,
    CopyIndicator,
}

pub(super) const FIELD_COUNT: usize = Field::CopyIndicator as usize + 1;

#[derive(Clone, Copy, Debug)]
pub(super) enum Rule {
    /// It has only child elements.
    Container,
    Read(Field),
    /// It is information that does not change what settles. Its content is skipped.
    Ignore,
    /// Only these values describe what Kairn does.
    Only(&'static [&'static str], Code),
    /// It is rejected with this code and advice, instead of the general ones.
    Reject(Code, &'static str),
}

use {Field::*, Rule::*};

const TRUE: Rule = Only(&["true", "1"], Code::Unsupported);
const FALSE: Rule = Only(&["false", "0"], Code::Unsupported);
const NEEDS_BIC: Rule = Reject(Code::Party, "name the member by AnyBIC");
const NEEDS_QUANTITY: Rule = Reject(Code::Quantity, "give Qty/Unit or Qty/FaceAmt");

/// A path with its rule. `|` separates the alternatives of one step.
type Table = &'static [(&'static str, Rule)];

/// The children of `SctiesSttlmTxInstr`.
const INSTRUCTION: Table = &[
    ("TxId", Read(TransactionId)),
    ("SttlmTpAndAddtlParams/SctiesMvmntTp", Read(Movement)),
    ("SttlmTpAndAddtlParams/Pmt", Read(Payment)),
    ("SttlmTpAndAddtlParams/CmonId", Read(CommonId)),
    ("SttlmTpAndAddtlParams/RcncltnInd", FALSE),
    ("SttlmTpAndAddtlParams/NonceId", Ignore),
    ("Lnkgs/PrcgPos/Cd", Only(&["INFO"], Code::Unsupported)),
    ("Lnkgs/MsgNb|Ref|RefOwnr", Ignore),
    ("TradDtls/TradId", Read(TradeId)),
    ("TradDtls/UnqTxIdr", Read(Uti)),
    ("TradDtls/TradDt/Dt/Dt", Read(TradeDate)),
    ("TradDtls/TradDt/Dt/DtTm", Read(TradeDateTime)),
    ("TradDtls/TradDt/DtCd", Reject(Code::TradeDate, "give Dt/Dt")),
    ("TradDtls/SttlmDt/Dt/Dt", Read(SettlementDate)),
    ("TradDtls/SttlmDt/Dt/DtTm", Reject(Code::SettlementDate, "give Dt/Dt")),
    ("TradDtls/SttlmDt/DtCd", Reject(Code::SettlementDate, "give Dt/Dt")),
    ("TradDtls/PlcOfTrad|PlcOfClr|DealPric|NbOfDaysAcrd|OpngClsg|InvstrCpcty", Ignore),
    ("TradDtls/TradOrgtrRole|TpOfPric|MtchgSts|AffirmSts", Ignore),
    ("FinInstrmId/ISIN", Read(Isin)),
    ("FinInstrmId/OthrId|Desc", Ignore),
    ("QtyAndAcctDtls/SttlmQty/Qty/Unit", Read(Units)),
    ("QtyAndAcctDtls/SttlmQty/Qty/FaceAmt", Read(FaceAmount)),
    ("QtyAndAcctDtls/SttlmQty/Qty/AmtsdVal|DgtlTknUnit", NEEDS_QUANTITY),
    ("QtyAndAcctDtls/SttlmQty/OrgnlAndCurFace", NEEDS_QUANTITY),
    ("QtyAndAcctDtls/AcctOwnr/Id/AnyBIC", Read(Owner)),
    ("QtyAndAcctDtls/AcctOwnr/Id/PrtryId", NEEDS_BIC),
    ("QtyAndAcctDtls/AcctOwnr/LEI", Ignore),
    ("QtyAndAcctDtls/SfkpgAcct/Id", Read(Account)),
    ("QtyAndAcctDtls/SfkpgAcct/Tp|Nm", Ignore),
    ("QtyAndAcctDtls/CshAcct/IBAN|Prtry", Read(CashAccount)),
    ("QtyAndAcctDtls/SfkpgPlc", Ignore),
    ("SttlmParams/HldInd/Ind", Read(Hold)),
    ("SttlmParams/PrtlSttlmInd", Read(Partial)),
    ("SttlmParams/SctiesTxTp/Cd", Only(&["TRAD"], Code::TransactionType)),
    ("SttlmParams/BnfclOwnrsh|NetgElgblty|ModCxlAllwd/Ind", TRUE),
    ("SttlmParams/SctiesRTGS|FxStgInstr|LttrOfGrnt|Trckg/Ind", FALSE),
    ("SttlmParams/RtrLeg", FALSE),
    ("SttlmParams/CCPElgblty|MktClntSd|SttlgCpcty|TaxCpcty|ElgblForColl", Ignore),
    ("DlvrgSttlmPties/Dpstry/Id/AnyBIC", Read(DelivererDepository)),
    ("DlvrgSttlmPties/Pty1/Id/AnyBIC", Read(Deliverer)),
    ("DlvrgSttlmPties/Pty1/SfkpgAcct/Id", Read(DelivererAccount)),
    ("RcvgSttlmPties/Dpstry/Id/AnyBIC", Read(ReceiverDepository)),
    ("RcvgSttlmPties/Pty1/Id/AnyBIC", Read(Receiver)),
    ("RcvgSttlmPties/Pty1/SfkpgAcct/Id", Read(ReceiverAccount)),
    ("DlvrgSttlmPties|RcvgSttlmPties/Dpstry/Id/NmAndAdr|Ctry", Ignore),
    ("DlvrgSttlmPties|RcvgSttlmPties/Pty1/Id/PrtryId|NmAndAdr", NEEDS_BIC),
    ("DlvrgSttlmPties|RcvgSttlmPties/Pty1/SfkpgAcct/Tp|Nm", Ignore),
    ("DlvrgSttlmPties|RcvgSttlmPties/Dpstry|Pty1/LEI|AltrnId|PrcgDt|PrcgId|AddtlInf", Ignore),
    ("DlvrgSttlmPties|RcvgSttlmPties/Pty2|Pty3|Pty4|Pty5", Ignore),
    ("SttlmAmt/Amt", Read(Amount)),
    ("SttlmAmt/CdtDbtInd", Read(CashDirection)),
    ("SttlmAmt/ValDt/Dt", Read(ValueDate)),
    ("SttlmAmt/AcrdIntrstInd|StmpDtyInd|BrkrgAmtInd|RsrchFeeInd|OrgnlCcyAndOrdrdAmt", Ignore),
    ("FinInstrmAttrbts|OthrAmts|OthrBizPties|SplmtryData", Ignore),
];

/// The children of `SctiesTxCxlReq`.
const CANCELLATION: Table = &[
    ("AcctOwnrTxId/SctiesSttlmTxId/TxId", Read(TransactionId)),
    ("AcctOwnrTxId/SctiesSttlmTxId/SctiesMvmntTp", Read(Movement)),
    ("AcctOwnrTxId/SctiesSttlmTxId/Pmt", Read(Payment)),
    ("AcctSvcrTxId", Read(ServicerId)),
    ("MktInfrstrctrTxId", Read(InfrastructureId)),
    ("PrcrTxId", Read(ProcessorId)),
    ("AcctOwnr/Id/AnyBIC", Read(Owner)),
    ("AcctOwnr/Id/PrtryId", NEEDS_BIC),
    ("AcctOwnr/LEI", Ignore),
    ("SfkpgAcct/Id", Read(Account)),
    ("SfkpgAcct/Tp|Nm", Ignore),
    ("TxDtls/FinInstrmId/ISIN", Read(Isin)),
    ("TxDtls/FinInstrmId/OthrId|Desc", Ignore),
    ("TxDtls/TradDt/Dt/Dt", Read(TradeDate)),
    ("TxDtls/TradDt/Dt/DtTm", Read(TradeDateTime)),
    ("TxDtls/SttlmQty/Qty/Unit", Read(Units)),
    ("TxDtls/SttlmQty/Qty/FaceAmt", Read(FaceAmount)),
    ("TxDtls/SttlmAmt/Amt", Read(Amount)),
    ("TxDtls/SttlmAmt/CdtDbtInd|OrgnlCcyAndOrdrdAmt", Ignore),
    ("TxDtls/SttlmDt|DlvrgSttlmPties|RcvgSttlmPties|Invstr", Ignore),
    ("NonceId|CxlRsn|FxCxl|SplmtryData", Ignore),
];

/// The children of `AppHdr`. The parser skips the others.
pub(super) const HEADER_FIELDS: [(&str, Field); 3] =
    [("BizMsgIdr", MessageId), ("MsgDefIdr", MessageDefinition), ("CpyDplct", CopyIndicator)];

pub(super) const INSTRUCTION_ROOT: &str = "SctiesSttlmTxInstr";
pub(super) const CANCELLATION_ROOT: &str = "SctiesTxCxlReq";

/// The `Document` of a sese.023.
pub(super) static INSTRUCTION_DOCUMENT: LazyLock<Element> =
    LazyLock::new(|| Element::build_document(INSTRUCTION_ROOT, INSTRUCTION));
/// The `Document` of a sese.020.
pub(super) static CANCELLATION_DOCUMENT: LazyLock<Element> =
    LazyLock::new(|| Element::build_document(CANCELLATION_ROOT, CANCELLATION));

#[derive(Debug)]
pub(super) struct Element {
    pub name: &'static str,
    /// The path below the message's root element, for reasons.
    pub path: String,
    pub rule: Rule,
    children: Vec<Element>,
}

impl Element {
    fn build_document(root_name: &'static str, table: Table) -> Self {
        let create_container =
            |name, children| Self { name, path: String::new(), rule: Container, children };
        let mut root = create_container(root_name, Vec::new());
        table.iter().for_each(|(path, rule)| root.insert_path(path, *rule));
        create_container("Document", vec![root])
    }

    fn insert_path(&mut self, path: &'static str, rule: Rule) {
        let (step, rest) = path.split_once('/').unwrap_or((path, ""));
        for name in step.split('|') {
            let index = self.children.iter().position(|it| it.name == name).unwrap_or_else(|| {
                let path = self.format_child_path(name);
                self.children.push(Self { name, path, rule: Container, children: Vec::new() });
                self.children.len() - 1
            });
            match rest {
                "" => self.children[index].rule = rule,
                _ => self.children[index].insert_path(rest, rule),
            }
        }
    }

    pub fn find_child(&self, name: &str) -> Option<&Self> {
        self.children.iter().find(|child| child.name == name)
    }

    pub fn format_child_path(&self, name: &str) -> String {
        if self.path.is_empty() { name.to_owned() } else { format!("{}/{name}", self.path) }
    }

    /// Returns the path of the first element that is read into `field`.
    pub fn find_path(&self, field: Field) -> Option<&str> {
        match self.rule {
            Read(own) if own == field => Some(&self.path),
            _ => self.children.iter().find_map(|child| child.find_path(field)),
        }
    }
}
