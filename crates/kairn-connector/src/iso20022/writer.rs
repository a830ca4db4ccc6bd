//! Writes messages, each with a business application header, into one envelope.

use std::io::{self, Write};

use jiff::Timestamp;
use kairn_protocol::get_minor_unit_digits;

use super::NAMESPACE_PREFIX;
use crate::decimal::format_scaled;

const DECLARATION: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
const HEADER_DEFINITION: &str = "head.001.001.02";
/// The network has no BIC, so messages name it by this.
pub(super) const SERVICER_ID: &str = "KAIRN";
const FLUSH_THRESHOLD_BYTES: usize = 64 << 10;

/// The member that the messages are for.
#[derive(Clone, Debug)]
pub struct AccountOwner {
    pub bic: String,
    pub currency: String,
    /// The id of the member's account: the first declared one, or else the BIC.
    pub account: String,
}

impl AccountOwner {
    pub fn new(bic: &str, currency: &str, accounts: &[String]) -> Self {
        let account = accounts.first().map_or(bic, String::as_str).to_owned();
        Self { bic: bic.to_owned(), currency: currency.to_owned(), account }
    }
}

/// Builds XML from paths such as `FinInstrmId/ISIN`. All text is escaped.
#[derive(Default)]
pub(super) struct XmlBuffer(Vec<u8>);

impl XmlBuffer {
    // Paths are short, so a scan of the bytes is faster than `str::split`.
    pub fn open_path(&mut self, path: &str) {
        for name in path.as_bytes().split(|byte| *byte == b'/') {
            self.push_parts([b"<", name, b">"]);
        }
    }

    pub fn close_path(&mut self, path: &str) {
        for name in path.as_bytes().rsplit(|byte| *byte == b'/') {
            self.push_parts([b"</", name, b">"]);
        }
    }

    fn push_parts<const N: usize>(&mut self, parts: [&[u8]; N]) {
        parts.into_iter().for_each(|part| self.0.extend_from_slice(part));
    }

    pub fn add_group(&mut self, path: &str, add_children: impl FnOnce(&mut Self)) {
        self.open_path(path);
        add_children(self);
        self.close_path(path);
    }

    /// A character that XML cannot represent becomes U+FFFD.
    pub fn add_text(&mut self, path: &str, text: &str) {
        let is_invalid = |it: char| it.is_control() || matches!(it, '\u{fffe}' | '\u{ffff}');
        let text = quick_xml::escape::partial_escape(text);
        self.add_group(path, |xml| match text.contains(is_invalid) {
            true => xml.0.extend(text.replace(is_invalid, "\u{fffd}").as_bytes()),
            false => xml.0.extend(text.as_bytes()),
        });
    }

    /// Adds `Amt` and `CdtDbtInd`. `amount` is in minor units.
    pub fn add_cash(&mut self, amount: u128, currency: &str, is_credit: bool) {
        let amount = format_scaled(amount, get_minor_unit_digits(currency));
        let currency = quick_xml::escape::escape(currency);
        self.push_parts(["<Amt Ccy=\"", &currency, "\">", &amount, "</Amt>"].map(str::as_bytes));
        self.add_text("CdtDbtInd", if is_credit { "CRDT" } else { "DBIT" });
    }

    fn open_root(&mut self, name: &str, definition: &str) {
        self.push_parts(
            ["<", name, " xmlns=\"", NAMESPACE_PREFIX, definition, "\">"].map(str::as_bytes),
        );
    }
}

/// Writes `<Messages>`, with one `<Message>` a line, which has an `AppHdr` and a `Document`.
pub struct MessageWriter<W> {
    output: W,
    pub(super) xml: XmlBuffer,
    pub(super) owner: AccountOwner,
    pub(super) creation_time: String,
    has_envelope: bool,
}

impl<W: Write> MessageWriter<W> {
    /// `time_ms` is the Unix time that the messages give for their creation.
    pub fn new(output: W, owner: &AccountOwner, time_ms: u64) -> Self {
        let mut writer = Self::without_envelope(output, owner, time_ms);
        writer.xml.0.extend(b"<Messages xmlns=\"urn:kairn:iso20022\">\n");
        Self { has_envelope: true, ..writer }
    }

    /// Returns a writer of one bare `Document`.
    pub(super) fn without_envelope(output: W, owner: &AccountOwner, time_ms: u64) -> Self {
        let time = Timestamp::from_millisecond(time_ms as i64).unwrap_or_default();
        let (xml, creation_time) = (XmlBuffer(DECLARATION.into()), time.to_string());
        Self { output, xml, owner: owner.clone(), creation_time, has_envelope: false }
    }

    pub(super) fn begin_message(&mut self, definition: &str, message_id: &str) {
        let xml = &mut self.xml;
        if self.has_envelope {
            xml.open_path("Message");
            xml.open_root("AppHdr", HEADER_DEFINITION);
            xml.add_text("Fr/FIId/FinInstnId/Othr/Id", SERVICER_ID);
            xml.add_text("To/FIId/FinInstnId/BICFI", &self.owner.bic);
            xml.add_text("BizMsgIdr", message_id);
            xml.add_text("MsgDefIdr", definition);
            xml.add_text("CreDt", &self.creation_time);
            xml.close_path("AppHdr");
        }
        xml.open_root("Document", definition);
    }

    pub(super) fn end_message(&mut self) -> io::Result<()> {
        self.xml.close_path(if self.has_envelope { "Message/Document" } else { "Document" });
        self.xml.0.push(b'\n');
        self.flush_if_full()
    }

    pub(super) fn flush_if_full(&mut self) -> io::Result<()> {
        if self.xml.0.len() >= FLUSH_THRESHOLD_BYTES {
            self.output.write_all(&self.xml.0)?;
            self.xml.0.clear();
        }
        Ok(())
    }

    /// Ends the envelope, and returns the flushed output.
    pub fn finish(mut self) -> io::Result<W> {
        if self.has_envelope {
            self.xml.0.extend(b"</Messages>\n");
        }
        self.output.write_all(&self.xml.0)?;
        self.output.flush()?;
        Ok(self.output)
    }
}
