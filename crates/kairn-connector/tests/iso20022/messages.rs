//! Test messages, and checks of written ones. The command line's tests use this file too.

use std::{env, fs, path::Path, process::Command};

/// Returns a sese.023 in which `own_bic` buys (`RECE`) or sells (`DELI`) one unit for 0.10.
pub fn format_instruction(
    (own_reference, common_id): (&str, &str),
    (movement, own_bic, counterparty): (&str, &str, &str),
    date: &str,
) -> String {
    let (deliverer, receiver, direction) = match movement {
        "RECE" => (counterparty, own_bic, "DBIT"),
        _ => (own_bic, counterparty, "CRDT"),
    };
    format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.13">
<SctiesSttlmTxInstr>
  <TxId>{own_reference}</TxId>
  <SttlmTpAndAddtlParams><SctiesMvmntTp>{movement}</SctiesMvmntTp><Pmt>APMT</Pmt><CmonId>{common_id}</CmonId></SttlmTpAndAddtlParams>
  <TradDtls><TradDt><Dt><Dt>{date}</Dt></Dt></TradDt><SttlmDt><Dt><Dt>{date}</Dt></Dt></SttlmDt></TradDtls>
  <FinInstrmId><ISIN>US0378331005</ISIN></FinInstrmId>
  <QtyAndAcctDtls><SttlmQty><Qty><Unit>1</Unit></Qty></SttlmQty><SfkpgAcct><Id>{own_bic}</Id></SfkpgAcct></QtyAndAcctDtls>
  <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
  <DlvrgSttlmPties><Pty1><Id><AnyBIC>{deliverer}</AnyBIC></Id></Pty1></DlvrgSttlmPties>
  <RcvgSttlmPties><Pty1><Id><AnyBIC>{receiver}</AnyBIC></Id></Pty1></RcvgSttlmPties>
  <SttlmAmt><Amt Ccy="EUR">0.10</Amt><CdtDbtInd>{direction}</CdtDbtInd></SttlmAmt>
</SctiesSttlmTxInstr>
</Document>
"#
    )
}

/// Returns a sese.020. `more_elements` follow `AcctOwnrTxId`.
pub fn format_cancellation(own_reference: &str, movement: &str, more_elements: &str) -> String {
    format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.020.001.09"><SctiesTxCxlReq>
  <AcctOwnrTxId><SctiesSttlmTxId><TxId>{own_reference}</TxId><SctiesMvmntTp>{movement}</SctiesMvmntTp><Pmt>APMT</Pmt></SctiesSttlmTxId></AcctOwnrTxId>
  {more_elements}
</SctiesTxCxlReq></Document>
"#
    )
}

/// Returns the content of the first element `name`.
pub fn find_text<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = xml.split_once(&format!("<{name}>"))?;
    rest.split_once(&format!("</{name}>")).map(|(text, _)| text)
}

/// Checks that `xml` is well formed. If `KAIRN_SCHEMA_DIRECTORY` names a directory of XSD files, it
/// also validates each `AppHdr` and `Document` with `xmllint`.
pub fn validate_messages(xml: &str) {
    let mut reader = quick_xml::Reader::from_str(xml);
    while reader.read_event().unwrap() != quick_xml::events::Event::Eof {}
    let Some(schema_directory) = env::var_os("KAIRN_SCHEMA_DIRECTORY") else { return };
    let file = tempfile::NamedTempFile::new().unwrap();
    for name in ["AppHdr", "Document"] {
        let (start, end) =
            (format!("<{name} xmlns=\"urn:iso:std:iso:20022:tech:xsd:"), format!("</{name}>"));
        for rest in xml.split(&start).skip(1) {
            let element = format!("{start}{}{end}", rest.split_once(&end).unwrap().0);
            let schema = format!("{}.xsd", rest.split_once('"').unwrap().0);
            fs::write(&file, &element).unwrap();
            let mut command = Command::new("xmllint");
            command.args(["--noout", "--nonet", "--schema"]);
            let output =
                command.arg(Path::new(&schema_directory).join(schema)).arg(file.path()).output();
            let output = output.expect("KAIRN_SCHEMA_DIRECTORY needs xmllint");
            assert!(
                output.status.success(),
                "{}\n{element}",
                String::from_utf8_lossy(&output.stderr)
            );
        }
    }
}
