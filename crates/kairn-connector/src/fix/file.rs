//! Files of FIX messages, for `kairn submit --format fix`.

use std::io::BufRead;

use bytes::{Buf, BytesMut};
use kairn_protocol::TradeDate;

use super::{
    codec::{Message, measure_frame},
    report::{is_cancellation, read_report},
    session::check_header,
};
use crate::{FileError, InboundMessage, Rejection, RejectionCode, TradeMapper};

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// Reads the messages of `reader`, which white space may separate, and stops after an error. It
/// skips session messages, so the file may be an engine's record of one direction of a session.
pub fn read_messages<'a>(
    reader: impl BufRead + 'a,
    mapper: &'a TradeMapper,
    today: TradeDate,
) -> impl Iterator<Item = Result<InboundMessage, FileError>> + 'a {
    let mut frames = Some(FrameReader { reader, input: BytesMut::new(), frame_count: 0 });
    std::iter::from_fn(move || {
        loop {
            let frame = match frames.as_mut()?.read_frame() {
                Ok(frame) => frame?,
                Err(cause) => {
                    let number = frames.take()?.frame_count + 1;
                    return Some(Err(FileError(format!("message {number}: {cause}"))));
                }
            };
            let message = Message::parse(&frame);
            if !matches!(message.get_type(), b"0" | b"1" | b"2" | b"3" | b"4" | b"5" | b"A") {
                return Some(Ok(convert_message(&message, mapper, today)));
            }
        }
    })
}

fn convert_message(message: &Message, mapper: &TradeMapper, today: TradeDate) -> InboundMessage {
    let find_text =
        |tag| message.find_value(tag).map(|it| String::from_utf8_lossy(it).into_owned());
    let reject = |text| Err(Rejection::new(RejectionCode::Other, text));
    InboundMessage {
        own_reference: find_text(880).unwrap_or_default(),
        message_id: find_text(571),
        is_cancellation: is_cancellation(message),
        instruction: match check_header(message) {
            Err(defect) => reject(defect.text),
            Ok(()) if message.get_type() == b"AE" => read_report(message, mapper, &[], today),
            Ok(()) => reject("MsgType (35) is not TradeCaptureReport (AE)".to_owned()),
        },
    }
}

struct FrameReader<R> {
    reader: R,
    input: BytesMut,
    frame_count: u64,
}

impl<R: BufRead> FrameReader<R> {
    fn read_frame(&mut self) -> Result<Option<BytesMut>, String> {
        loop {
            let text = self.input.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&self.input);
            self.input.advance(self.input.len() - text.trim_ascii_start().len());
            if !BYTE_ORDER_MARK.starts_with(&self.input)
                && let Some(length) = measure_frame(&self.input).map_err(|it| it.to_string())?
            {
                self.frame_count += 1;
                return Ok(Some(self.input.split_to(length)));
            }
            let length = match self.reader.fill_buf().map_err(|error| error.to_string())? {
                [] if self.input.is_empty() && self.frame_count > 0 => return Ok(None),
                [] if self.input.is_empty() => return Err("the file is empty".to_owned()),
                [] => return Err("the file ends before CheckSum (10), so it was cut".to_owned()),
                bytes => {
                    let bytes = &bytes[..bytes.len().min(64 << 10)];
                    self.input.extend_from_slice(bytes);
                    bytes.len()
                }
            };
            self.reader.consume(length);
        }
    }
}
