//! sese.023 and sese.020 as banks send them, with the faults that other readers have had.

use std::io::{BufReader, Read};

use kairn_connector::{
    Cancellation, InboundMessage, Instruction, NewTrade, Rejection, RejectionCode as Code, Side,
    TradeMapper, TradeTarget,
    iso20022::{MAX_DEPTH, MAX_MESSAGE_BYTES, check_structure, read_messages},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::messages::*;

const DATE: &str = "2027-01-08";
const UTI: &str = "5299000J2N45DDNE4Y28ABCDEFGHIJKLMNOPQRSTUVWXYZ012345";

fn create_message() -> String {
    format_instruction(("OWN-1", "COMMON-1"), ("RECE", "BANKDEFF", "BANKFRPP"), DATE)
}

#[track_caller]
fn edit_message(old: &str, new: &str) -> String {
    assert!(create_message().contains(old), "{old}");
    create_message().replacen(old, new, 1)
}

fn create_header(definition: &str) -> String {
    format!(
        r#"<AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">
<Fr><FIId><FinInstnId><ClrSysMmbId><MmbId>17</MmbId></ClrSysMmbId></FinInstnId></FIId></Fr>
<BizMsgIdr>M-1</BizMsgIdr><MsgDefIdr>{definition}</MsgDefIdr>
<Rltd><BizMsgIdr>M-0</BizMsgIdr><MsgDefIdr>sese.024.001.14</MsgDefIdr></Rltd></AppHdr>"#
    )
}

fn read_input(input: impl Read, buffer_bytes: usize) -> Result<Vec<InboundMessage>, String> {
    let mapper = TradeMapper::new("BANKDEFF", "EUR", &["1099".to_owned()]);
    let input = BufReader::with_capacity(buffer_bytes, input);
    let messages = read_messages(input, &mapper, DATE.parse().unwrap());
    messages.collect::<Result<_, _>>().map_err(|error| error.0)
}

fn read_file(bytes: impl AsRef<[u8]>) -> Result<Vec<InboundMessage>, String> {
    read_input(bytes.as_ref(), 8192)
}

#[track_caller]
fn read_instruction(bytes: impl AsRef<[u8]>) -> Result<Instruction, Rejection> {
    let [message] = read_file(bytes).unwrap().try_into().unwrap();
    message.instruction
}

#[track_caller]
fn read_trade(bytes: impl AsRef<[u8]>) -> NewTrade {
    let Instruction::New(trade) = read_instruction(bytes).unwrap() else {
        panic!("a cancellation")
    };
    trade
}

#[track_caller]
fn read_cancellation(text: &str) -> Cancellation {
    let Instruction::Cancel(it) = read_instruction(text).unwrap() else { panic!("a new trade") };
    it
}

#[track_caller]
fn expect_same_trade(bytes: impl AsRef<[u8]>) {
    assert_eq!(format!("{:?}", read_trade(bytes)), format!("{:?}", read_trade(create_message())));
}

#[track_caller]
fn expect_rejection(text: &str, code: Code, expected: &str) {
    let rejection = read_instruction(text).expect_err(expected);
    assert!(rejection.code == code && rejection.text.contains(expected), "{rejection:?}");
}

#[track_caller]
fn expect_refusal(bytes: impl AsRef<[u8]>, expected: &str) {
    let error = read_file(bytes).expect_err(expected);
    assert!(error.contains(expected), "{error}");
}

#[test]
fn reads_the_terms_of_each_supported_version() {
    validate_messages(&create_message());
    let trade = read_trade(create_message());
    let request = &trade.request;
    assert_eq!([&request.trade_id, &request.trade_date], ["COMMON-1", DATE]);
    assert_eq!(
        [&request.buyer, &request.seller, &request.isin],
        ["BANKDEFF", "BANKFRPP", "US0378331005"]
    );
    assert_eq!((request.quantity.0, request.amount.0, trade.side), (1, 10, Side::Buy));
    let sale = read_trade(format_instruction(("A", "B"), ("DELI", "BANKDEFF", "BANKFRPP"), DATE));
    assert_eq!([&sale.request.buyer, &sale.request.seller], ["BANKFRPP", "BANKDEFF"]);
    for version in ["09", "10", "11", "12"] {
        expect_same_trade(edit_message("001.13", &format!("001.{version}")));
    }
    for definition in ["sese.023.001.08", "sese.023.001.14", "sese.023.002.13", "sese.024.001.13"] {
        expect_refusal(edit_message("sese.023.001.13", definition), definition);
    }
}

#[test]
fn only_a_uti_or_a_common_id_is_a_common_reference() {
    let common_id = "<CmonId>COMMON-1</CmonId>";
    let uti = format!("<UnqTxIdr>{UTI}</UnqTxIdr>");
    for (first, second, expected) in [
        (common_id, "<TradId>VENUE-1</TradId>", ("COMMON-1", true)),
        ("", &uti, (UTI, true)),
        (common_id, &uti, (UTI, false)),
        ("", "<TradId>VENUE-1</TradId>", ("VENUE-1", false)),
        ("", "<TradId>A</TradId><TradId>B</TradId>", ("OWN-1", false)),
        ("<CmonId>NONREF</CmonId>", "", ("OWN-1", false)),
    ] {
        let text =
            edit_message(common_id, first).replace("<TradDtls>", &format!("<TradDtls>{second}"));
        let trade = read_trade(text);
        assert_eq!((trade.request.trade_id.as_str(), trade.has_common_reference), expected);
    }
    let text = edit_message(common_id, "").replace("OWN-1", "NONREF");
    expect_rejection(&text, Code::Reference, "no reference");
}

#[test]
fn rejects_each_field_that_kairn_cannot_honour() {
    let add_after =
        |anchor: &str, element: &str| edit_message(anchor, &format!("{anchor}{element}"));
    let add_parameter = |element| add_after("<SttlmParams>", element);
    let depository = |bic| format!("<Dpstry><Id><AnyBIC>{bic}</AnyBIC></Id></Dpstry>");
    let linked_depositories = add_after("<DlvrgSttlmPties>", &depository("DAKVDEFF"))
        .replace("<RcvgSttlmPties>", &format!("<RcvgSttlmPties>{}", depository("SICVFRPP")));
    for (text, code, expected) in [
        (edit_message("APMT", "FREE"), Code::Amount, "Pmt is FREE"),
        (edit_message("<Pmt>APMT</Pmt>", ""), Code::Other, "Pmt is missing"),
        (add_parameter("<HldInd><Ind>yes</Ind></HldInd>"), Code::Other, "HldInd/Ind \"yes\""),
        (add_parameter("<HldInd>true</HldInd>"), Code::Other, "HldInd has text"),
        (add_parameter("<PrtlSttlmInd>PARQ</PrtlSttlmInd>"), Code::Unsupported, "partial"),
        (
            add_parameter("<NetgElgblty><Ind>false</Ind></NetgElgblty>"),
            Code::Unsupported,
            "NetgElgblty",
        ),
        (add_parameter("<Future>1</Future>"), Code::Unsupported, "SttlmParams/Future"),
        (add_after("</CmonId>", "<RcncltnInd>true</RcncltnInd>"), Code::Unsupported, "RcncltnInd"),
        (
            add_after("</TxId>", "<Lnkgs><PrcgPos><Cd>WITH</Cd></PrcgPos></Lnkgs>"),
            Code::Unsupported,
            "WITH",
        ),
        (add_after("</TxId>", "<CshPties/>"), Code::Unsupported, "CshPties"),
        (add_after("</Unit>", "<Unit>2</Unit>"), Code::Other, "Unit occurs more than once"),
        (add_after("</Unit>", "<FaceAmt>2</FaceAmt>"), Code::Quantity, "both"),
        (
            add_after("</CdtDbtInd>", "<ValDt><Dt>2027-01-11</Dt></ValDt>"),
            Code::SettlementDate,
            "ValDt",
        ),
        (edit_message("<Cd>TRAD", "<Cd>REPU"), Code::TransactionType, "REPU"),
        (
            edit_message("08</Dt></Dt></SttlmDt>", "01</Dt></Dt></SttlmDt>"),
            Code::SettlementDate,
            "before trade date",
        ),
        (edit_message("DBIT", "CRDT"), Code::Amount, "CdtDbtInd"),
        (edit_message("EUR", "GBP"), Code::Currency, "GBP"),
        (edit_message("<Id>BANKDEFF", "<Id>CLIENT-7"), Code::Account, "CLIENT-7"),
        (edit_message("<AnyBIC>BANKDEFF", "<AnyBIC>BANKGB2L"), Code::Party, "BANKGB2L"),
        (edit_message("<AnyBIC>BANKFRPP</AnyBIC>", "<PrtryId/>"), Code::Party, "by AnyBIC"),
        (edit_message("OWN-1", &"X".repeat(36)), Code::Reference, "35"),
        (edit_message("COMMON-1", "COMMON-1 "), Code::Reference, "space"),
        (linked_depositories, Code::Depository, "SICVFRPP"),
    ] {
        expect_rejection(&text, code, expected);
    }
    expect_same_trade(add_parameter(
        "<HldInd><Ind>false</Ind></HldInd><PrtlSttlmInd>NPAR</PrtlSttlmInd>",
    ));
    expect_same_trade(edit_message("<Id>BANKDEFF", "<Id>1099"));
}

#[test]
fn converts_decimals_exactly_and_never_rounds() {
    for (text, expected) in
        [("20000", 2_000_000), ("020000.0", 2_000_000), (" 536.30000\n", 53_630)]
    {
        assert_eq!(read_trade(edit_message("0.10", text)).request.amount.0, expected);
    }
    for text in ["0.101", "2E4", "-5", "1,5", "99999999999999999999"] {
        expect_rejection(&edit_message("0.10", text), Code::Amount, text);
    }
    let bond = read_trade(edit_message("<Unit>1</Unit>", "<FaceAmt>500.00</FaceAmt>"));
    assert_eq!((bond.request.quantity.0, bond.is_face_amount), (500, true));
    expect_rejection(&edit_message("<Unit>1", "<Unit>1.5"), Code::Quantity, "does not round");
}

#[test]
fn matches_the_namespace_and_the_full_path_under_any_prefix() {
    let prefixed = create_message().replace('<', "<n:").replace("<n:/", "</n:");
    expect_same_trade(prefixed.replace("xmlns", "xmlns:n"));
    let supplement = r#"<SplmtryData><Envlp><Document xmlns="urn:iso:std:iso:20022:tech:xsd:supl.021.001.01">
        <TxId>X</TxId><Amt Ccy="USD">9</Amt></Document></Envlp></SplmtryData>"#;
    let other_amount = r#"<OthrAmts><TradAmt><Amt Ccy="USD">7</Amt></TradAmt></OthrAmts>"#;
    expect_same_trade(edit_message(
        "</SttlmAmt>",
        &format!("</SttlmAmt>{other_amount}{supplement}"),
    ));
    let client = "<Pty2><Id><AnyBIC>BANKGB2L</AnyBIC></Id><SfkpgAcct><Id>7</Id></SfkpgAcct></Pty2>";
    expect_same_trade(edit_message("</RcvgSttlmPties>", &format!("{client}</RcvgSttlmPties>")));
    expect_rejection(
        &edit_message("<Unit>", "<Unit xmlns='urn:other'>"),
        Code::Unsupported,
        "namespace",
    );
    expect_refusal(prefixed, "not declared");
}

#[test]
fn reads_every_document_with_any_header_and_envelope() {
    let (header, message) = (create_header("sese.023.001.13"), create_message());
    let own_fields = "<MsgDefIdr>sese.020.001.06</MsgDefIdr><SfkpgAcct>OTHER</SfkpgAcct>";
    let foreign_header = header.replace("<AppHdr", "<e:AppHdr").replace("</AppHdr", "</e:AppHdr");
    for text in [
        format!("{header}{message}"),
        format!(
            "<DataPDU xmlns='urn:swift:saa:xsd:saa.2.0'><Body>{header}{message}</Body></DataPDU>"
        ),
        format!("<e:Msg xmlns:e='urn:bank'>{own_fields}{foreign_header}{message}</e:Msg>"),
    ] {
        expect_same_trade(&text);
        assert_eq!(read_file(&text).unwrap()[0].message_id.as_deref(), Some("M-1"));
    }
    let declared = format!("\u{feff}<?xml version='1.0' encoding='utf-8'?>\n{message}");
    let messages = read_file(format!("{declared}{header}{message}{declared}")).unwrap();
    let message_ids = Vec::from_iter(messages.iter().map(|it| it.message_id.as_deref()));
    assert_eq!(message_ids, [None, Some("M-1"), None]);
    expect_rejection(&(create_header("sese.020.001.09") + &message), Code::Other, "MsgDefIdr");
    let copy = header.replace("<Rltd>", "<CpyDplct>COPY</CpyDplct><Rltd>");
    expect_rejection(&(copy + &message), Code::Other, "copy");
}

#[test]
fn refuses_a_file_whose_documents_cannot_all_be_read() {
    let (header, message) = (create_header("sese.023.001.13"), create_message());
    expect_refusal(format!("{message}{header}"), "AppHdr has no Document");
    expect_refusal(format!("{message}<Document/>"), "line 14: the namespace \"\"");
    expect_refusal(format!("{message}<SctiesSttlmTxInstr/>"), "outside a Document");
    expect_refusal(format!("<Batch>{message}<![CDATA[{message}]]></Batch>"), "as text");
    expect_refusal("trade_id,buyer\n", "outside any XML element");
    expect_refusal("", "no Document");
    let enveloped = format!("<Batch>{message}{message}</Batch>");
    (0..enveloped.len()).for_each(|length| assert!(read_file(&enveloped[..length]).is_err()));
}

#[test]
fn decodes_the_declared_encoding_or_refuses_it_by_name() {
    let declare = |name| {
        format!("<?xml version='1.0' encoding='{name}'?>{}", edit_message("OWN-1", "OWN-\u{a4}"))
    };
    let to_single_bytes = |text: String| Vec::from_iter(text.chars().map(|it| it as u8));
    let to_utf16 = |text: String, convert: fn(u16) -> [u8; 2]| {
        Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(convert))
    };
    for (bytes, expected) in [
        (format!("\u{feff}{}", declare("UTF-8")).into_bytes(), "OWN-¤"),
        (to_single_bytes(declare("ISO-8859-1")), "OWN-¤"),
        (to_single_bytes(declare("ISO-8859-15")), "OWN-€"),
        (to_utf16(declare("UTF-16"), u16::to_le_bytes), "OWN-¤"),
        (to_utf16(declare("UTF-16"), u16::to_be_bytes), "OWN-¤"),
    ] {
        for buffer_bytes in [1, 8192] {
            assert_eq!(read_input(&bytes[..], buffer_bytes).unwrap()[0].own_reference, expected);
        }
    }
    expect_refusal(to_single_bytes(declare("UTF-8")), "UTF-8");
    expect_refusal(declare("IBM037"), "\"IBM037\" is not supported");
    expect_refusal(declare("UTF-16"), "declares \"UTF-16\"");
    expect_refusal(format!("\u{feff}{}", declare("ISO-8859-1")), "declares \"ISO-8859-1\"");
    expect_refusal(create_message() + &declare("ISO-8859-1"), "declares \"ISO-8859-1\"");
}

#[test]
fn reads_a_date_time_only_if_its_date_is_unambiguous() {
    let with_time = |time| edit_message("<Dt>2027-01-08</Dt>", &format!("<DtTm>{time}</DtTm>"));
    expect_same_trade(with_time("2027-01-08T23:59:59.123456Z"));
    expect_same_trade(with_time("2027-01-08T10:00:00+01:00"));
    expect_same_trade(edit_message("2027-01-08", "2027-01-08+09:00"));
    for time in ["2027-01-08T00:30:00+01:00", "2027-01-07T23:30:00-05:00", "2027-01-08T10:00:00"] {
        expect_rejection(&with_time(time), Code::TradeDate, "TradDt/Dt/DtTm");
    }
    for date in ["2027-01-08T10:00:00Z", "08.01.2027", "2027-02-30"] {
        expect_rejection(&edit_message("2027-01-08", date), Code::TradeDate, date);
    }
}

#[test]
fn concatenates_text_references_and_cdata() {
    let text = edit_message("COMMON-1", "A&amp;B<![CDATA[<C>]]>&#x44;<!-- note -->&lt;");
    assert_eq!(read_trade(text).request.trade_id, "A&B<C>D<");
    expect_rejection(&edit_message("COMMON-1", "A<b/>C"), Code::Unsupported, "CmonId/b");
    expect_refusal(edit_message("COMMON-1", "&other;"), "\"other\" is not defined");
    expect_refusal(format!("<!DOCTYPE d [<!ENTITY e 'x'>]>{}", create_message()), "DOCTYPE");
}

#[test]
fn refuses_a_message_past_the_size_or_depth_limit() {
    let nest =
        |depth| format!("{}{}{}", "<a>".repeat(depth), create_message(), "</a>".repeat(depth));
    // The message itself is 6 deep.
    expect_same_trade(nest(MAX_DEPTH - 6));
    expect_refusal(nest(MAX_DEPTH - 5), "deeper than 64");
    let padded = " ".repeat(MAX_MESSAGE_BYTES - create_message().len()) + &create_message();
    assert_eq!(read_file(padded.repeat(3)).unwrap().len(), 3);
    for start in ["<a>", "<a b='", "<!--", "<![CDATA[", "<!DOCTYPE ", "<?p ", "<a>&"] {
        let error = read_input(start.as_bytes().chain(std::io::repeat(b'x')), 8192).unwrap_err();
        assert!(error.contains("exceeds 1048576 bytes"), "{start}: {error}");
    }
}

#[test]
fn cancellation_names_its_trade_by_reference_or_number() {
    let details = r#"<TxDtls><FinInstrmId><ISIN>US0378331005</ISIN></FinInstrmId>
        <TradDt><Dt><Dt>2027-01-08</Dt></Dt></TradDt><SttlmDt><Dt><Dt>2027-01-08</Dt></Dt></SttlmDt>
        <SttlmQty><Qty><Unit>3</Unit></Qty></SttlmQty></TxDtls>"#;
    let text = format_cancellation("OWN-1", "DELI", details);
    validate_messages(&text);
    expect_rejection(&text.replace("US037", "US"), Code::Instrument, "not a valid ISIN");
    let cancellation = read_cancellation(&text);
    assert_eq!(cancellation.target, TradeTarget::Id("OWN-1".to_owned()));
    assert_eq!((cancellation.side, cancellation.quantity), (Some(Side::Sell), Some(3)));
    assert_eq!(cancellation.trade_date, DATE.parse().ok());
    for (element, expected) in [
        ("<AcctSvcrTxId>42</AcctSvcrTxId>", TradeTarget::Number(42)),
        ("<PrcrTxId>P-1</PrcrTxId>", TradeTarget::Id("P-1".to_owned())),
    ] {
        assert_eq!(
            read_cancellation(&format_cancellation("NONREF", "RECE", element)).target,
            expected
        );
    }
    expect_rejection(&format_cancellation("NONREF", "RECE", ""), Code::Reference, "names no trade");
}

/// No input panics, the result does not depend on how the input is split into reads, and an
/// accepted trade has only terms that the input spells out.
#[test]
fn survives_mutated_input() {
    const FRAGMENTS: [&str; 12] = [
        "<",
        ">",
        "/>",
        "&#0;",
        "&#xD800;",
        "<![CDATA[",
        "<!--",
        "é€",
        " xmlns=''",
        " xmlns:a='b'",
        "<?xml version='1.0' encoding='Shift_JIS'?>",
        "<?xml a='>' encoding='latin1'?>",
    ];
    let mut random = ChaCha8Rng::seed_from_u64(20_022);
    let seed = format!(
        "<?xml version='1.0' encoding='ISO-8859-1'?><Batch>{}{}{}</Batch>",
        create_header("sese.023.001.13"),
        create_message(),
        format_cancellation("OWN-1", "RECE", "")
    );
    let (mut trade_count, mut rejection_count) = (0, 0);
    for _ in 0..20_000 {
        let mut bytes = seed.clone().into_bytes();
        for _ in 0..random.random_range(1..3) {
            let start = random.random_range(0..bytes.len());
            let end = bytes.len().min(start + random.random_range(0..40));
            match random.random_range(0..4) {
                0 => bytes[start] = random.random(),
                1 => drop(bytes.drain(start..end)),
                2 => drop(bytes.splice(start..start, bytes[start..end].to_vec())),
                _ => {
                    drop(bytes.splice(start..start, FRAGMENTS[random.random_range(0..12)].bytes()))
                }
            }
        }
        let (result, text) = (read_file(&bytes).ok(), String::from_utf8_lossy(&bytes));
        let split_result = read_input(&bytes[..], random.random_range(1..64)).ok();
        assert_eq!(format!("{result:?}"), format!("{split_result:?}"), "{text}");
        assert_eq!(check_structure(&bytes[..]).is_ok(), result.is_some(), "{text}");
        for message in result.into_iter().flatten() {
            match message.instruction {
                Ok(Instruction::New(NewTrade { request, .. })) => {
                    trade_count += 1;
                    for term in [request.isin, request.seller, request.trade_date] {
                        assert!(text.contains(&term), "{term}: {text}");
                    }
                }
                Ok(Instruction::Cancel(_)) => {}
                Err(_) => rejection_count += 1,
            }
        }
    }
    assert!(trade_count > 500 && rejection_count > 500, "{trade_count}, {rejection_count}");
}
