//! The tag=value encoding of FIX 4.4. Lengths and checksums count bytes, in any character set.

use std::io::Write;

use jiff::{Timestamp, tz::Offset};

pub const SOH: u8 = 1;
/// The largest `BodyLength` (9).
pub const MAX_BODY_BYTES: usize = 64 << 10;
pub(super) const MESSAGE_PREFIX: &[u8] = b"8=FIX.4.4\x019=";
/// Leaves room for the zeros with which some engines pad `BodyLength`.
const MAX_LENGTH_DIGITS: usize = 16;
const TRAILER_BYTES: usize = b"10=000\x01".len();

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("the message does not start with 8=FIX.4.4, SOH (0x01) and a numeric BodyLength (9)")]
    InvalidPrefix,
    #[error("BodyLength (9) exceeds the limit of {MAX_BODY_BYTES} bytes")]
    TooLarge,
    #[error("BodyLength (9) does not end at CheckSum (10)")]
    WrongLength,
    #[error("CheckSum (10) does not match the message")]
    WrongChecksum,
}

/// Returns the length of the message at the start of `input`, or `None` if it is incomplete.
pub fn measure_frame(input: &[u8]) -> Result<Option<usize>, FrameError> {
    let Some(rest) = input.strip_prefix(MESSAGE_PREFIX) else {
        return MESSAGE_PREFIX.starts_with(input).then_some(None).ok_or(FrameError::InvalidPrefix);
    };
    let digits = rest.iter().take(MAX_LENGTH_DIGITS).take_while(|byte| byte.is_ascii_digit());
    let digit_count = digits.count();
    let body_length = match (rest.get(digit_count), parse_integer(&rest[..digit_count])) {
        (None, _) => return Ok(None),
        (Some(&SOH), Some(length)) if length <= MAX_BODY_BYTES as u64 => length as usize,
        (Some(&SOH), Some(_)) => return Err(FrameError::TooLarge),
        _ => return Err(FrameError::InvalidPrefix),
    };
    let body_end = MESSAGE_PREFIX.len() + digit_count + 1 + body_length;
    match input.get(body_end - 1..body_end + TRAILER_BYTES) {
        None => Ok(None),
        Some([SOH, b'1', b'0', b'=', digits @ .., SOH]) => {
            match parse_integer(digits) == Some(compute_checksum(&input[..body_end]).into()) {
                true => Ok(Some(body_end + TRAILER_BYTES)),
                false => Err(FrameError::WrongChecksum),
            }
        }
        Some(_) => Err(FrameError::WrongLength),
    }
}

/// Returns how many bytes of the garbled `input` precede the next possible start of a message.
pub fn measure_garbled_prefix(input: &[u8]) -> usize {
    let may_start_message = |index: &usize| {
        input[*index..].iter().zip(MESSAGE_PREFIX).all(|(actual, expected)| actual == expected)
    };
    (1..input.len()).find(may_start_message).unwrap_or(input.len())
}

fn compute_checksum(bytes: &[u8]) -> u8 {
    bytes.iter().fold(0, |sum, byte| sum.wrapping_add(*byte))
}

/// Parses digits, with any leading zeros. The result is below 2^63, so adding to it cannot overflow.
pub fn parse_integer(digits: &[u8]) -> Option<u64> {
    let append_digit = |value: i64, byte: &u8| {
        value.checked_mul(10)?.checked_add(char::from(*byte).to_digit(10)?.into())
    };
    let value = digits.iter().try_fold(0, append_digit).filter(|_| !digits.is_empty())?;
    Some(value as u64)
}

/// Returns whether `value` has the form `YYYYMMDD-HH:MM:SS`, with 0 to 9 fractional digits.
pub fn is_timestamp(value: &[u8]) -> bool {
    const PATTERN: &[u8] = b"00000000-00:00:00.000000000";
    matches!(value.len(), 17 | 19..=27)
        && value.iter().zip(PATTERN).all(|(byte, expected)| match expected {
            b'0' => byte.is_ascii_digit(),
            _ => byte == expected,
        })
}

/// Returns the tag of the data field whose length `tag` gives. A data field may contain SOH.
fn find_data_tag(tag: u32) -> Option<u32> {
    match tag {
        93 => Some(89),
        90 | 95 | 212 | 348 | 350 | 352 | 354 | 356 | 358 | 360 | 362 | 364 | 445 | 618 | 621 => {
            Some(tag + 1)
        }
        _ => None,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field<'a> {
    pub tag: u32,
    pub value: &'a [u8],
}

/// Why a message gets a session-level Reject (35=3).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Defect {
    /// `SessionRejectReason` (373).
    pub reason_code: u64,
    pub tag: Option<u32>,
    pub text: String,
}

impl Defect {
    pub fn from_missing_tag(tag: u32) -> Self {
        Self { reason_code: 1, tag: Some(tag), text: format!("required tag {tag} is missing") }
    }

    pub fn from_invalid_value(tag: u32, predicate: &str) -> Self {
        Self { reason_code: 5, tag: Some(tag), text: format!("tag {tag} {predicate}") }
    }
}

#[derive(Debug)]
pub struct Message<'a> {
    pub frame: &'a [u8],
    /// The well-formed fields before `CheckSum`, in their order.
    pub fields: Vec<Field<'a>>,
    /// The first malformed field. The caller must not act on a message that has one.
    pub defect: Option<Defect>,
}

impl<'a> Message<'a> {
    /// Splits a `frame` that [`measure_frame`] has accepted into its fields.
    pub fn parse(frame: &'a [u8]) -> Self {
        let mut message = Self { frame, fields: Vec::with_capacity(48), defect: None };
        let mut rest = &frame[..frame.len().saturating_sub(TRAILER_BYTES)];
        while let Some(mut end) = memchr::memchr(SOH, rest) {
            match split_field(rest, &mut end, message.fields.last()) {
                Ok(field) => message.fields.push(field),
                Err(defect) => _ = message.defect.get_or_insert(defect),
            }
            rest = &rest[end + 1..];
        }
        message
    }

    /// Returns the first value of `tag`.
    pub fn find_value(&self, tag: u32) -> Option<&'a [u8]> {
        self.fields.iter().find(|field| field.tag == tag).map(|field| field.value)
    }

    pub fn find_integer(&self, tag: u32) -> Option<u64> {
        self.find_value(tag).and_then(parse_integer)
    }

    pub fn require_integer(&self, tag: u32) -> Result<u64, Defect> {
        let value = self.find_value(tag).ok_or_else(|| Defect::from_missing_tag(tag))?;
        parse_integer(value).ok_or_else(|| Defect::from_invalid_value(tag, "is not an integer"))
    }

    pub fn has_flag(&self, tag: u32) -> bool {
        self.find_value(tag) == Some(b"Y")
    }

    /// Returns `MsgType` (35), which is empty if the message lacks it.
    pub fn get_type(&self) -> &'a [u8] {
        self.find_value(35).unwrap_or_default()
    }
}

/// Reads the field at the start of `input`. `end` is the index of the first SOH, and moves to the
/// end of a data field.
fn split_field<'a>(
    input: &'a [u8],
    end: &mut usize,
    previous: Option<&Field>,
) -> Result<Field<'a>, Defect> {
    let separator = input[..*end].iter().position(|byte| *byte == b'=');
    let tag = separator.and_then(|index| u32::try_from(parse_integer(&input[..index])?).ok());
    let (Some(separator), Some(tag @ 1..)) = (separator, tag) else {
        let text = "a field does not have the form tag=value".to_owned();
        return Err(Defect { reason_code: 0, tag: None, text });
    };
    if let Some(length) = previous.filter(|field| find_data_tag(field.tag) == Some(tag)) {
        *end = parse_integer(length.value)
            .map(|length| separator + 1 + length as usize)
            .filter(|end| input.get(*end) == Some(&SOH))
            .ok_or_else(|| Defect::from_invalid_value(length.tag, "is not its data's length"))?;
    }
    match &input[separator + 1..*end] {
        [] => Err(Defect { reason_code: 4, ..Defect::from_invalid_value(tag, "has no value") }),
        value => Ok(Field { tag, value }),
    }
}

/// Encoded fields, in the order of the calls.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FieldWriter(pub Vec<u8>);

impl FieldWriter {
    /// An SOH in `value` becomes a space, so that no value can add a field.
    pub fn push_field(&mut self, tag: u32, value: impl AsRef<[u8]>) -> &mut Self {
        self.0.extend(itoa::Buffer::new().format(tag).bytes().chain([b'=']));
        self.0.extend(value.as_ref().iter().map(|byte| if *byte == SOH { b' ' } else { *byte }));
        self.0.push(SOH);
        self
    }

    pub fn push_optional(&mut self, tag: u32, value: Option<impl AsRef<[u8]>>) -> &mut Self {
        match value {
            Some(value) => self.push_field(tag, value),
            None => self,
        }
    }

    pub fn push_integer(&mut self, tag: u32, value: u64) -> &mut Self {
        self.push_field(tag, itoa::Buffer::new().format(value))
    }

    /// Writes a Unix time as a UTC timestamp with milliseconds.
    pub fn push_timestamp(&mut self, tag: u32, time_ms: u64) -> &mut Self {
        let timestamp = Timestamp::from_millisecond(time_ms as i64).unwrap_or_default();
        let time = Offset::UTC.to_datetime(timestamp).strftime("%Y%m%d-%H:%M:%S");
        write!(self.0, "{tag}={time}.{:03}\x01", time_ms % 1000).expect("a Vec takes any write");
        self
    }
}

/// Appends to `output` a message whose body is `header`, which starts with `MsgType`, and `body`.
pub fn write_frame(output: &mut Vec<u8>, header: &[u8], body: &[u8]) {
    let start = output.len();
    let mut length = itoa::Buffer::new();
    let length = length.format(header.len() + body.len());
    for part in [MESSAGE_PREFIX, length.as_bytes(), &[SOH], header, body] {
        output.extend_from_slice(part);
    }
    let checksum = compute_checksum(&output[start..]);
    write!(output, "10={checksum:03}\x01").expect("a Vec takes any write");
}

/// Returns a message whose body is `fields`, with `|` for SOH.
#[cfg(test)]
pub(super) fn encode_message(fields: impl AsRef<[u8]>) -> Vec<u8> {
    let body = fields.as_ref().iter().map(|byte| if *byte == b'|' { SOH } else { *byte });
    let mut frame = Vec::new();
    write_frame(&mut frame, &body.chain([SOH]).collect::<Vec<_>>(), &[]);
    frame
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn framing_counts_bytes_at_every_split_of_the_input() {
        for text in [b"\xa3100".as_slice(), "£100".as_bytes()] {
            let frame = encode_message([b"35=0|58=", text].concat());
            for length in 0..frame.len() {
                assert_eq!(measure_frame(&frame[..length]), Ok(None));
            }
            assert_eq!(measure_frame(&frame.repeat(2)), Ok(Some(frame.len())));
            assert_eq!(Message::parse(&frame).find_value(58), Some(text));
        }
    }

    #[test]
    fn data_field_is_read_by_its_length() {
        for (length_tag, data_tag) in [(95, 96), (212, 213), (354, 355), (93, 89)] {
            let frame = encode_message(format!("35=0|{length_tag}=10|{data_tag}=a|10=000|b|58=c"));
            let message = Message::parse(&frame);
            assert_eq!(message.find_value(data_tag), Some(b"a\x0110=000\x01b".as_slice()));
            assert_eq!((message.find_value(58), message.defect), (Some(b"c".as_slice()), None));
        }
        let frame = encode_message("35=0|354=99|355=a|58=c");
        assert_eq!(Message::parse(&frame).defect.unwrap().tag, Some(354));
    }

    #[test]
    fn padded_body_length_is_read_and_checksum_has_three_digits() {
        assert_eq!(measure_frame(b"8=FIX.4.4\x019=0000005\x0135=0\x0110=195\x01"), Ok(Some(32)));
        let frames =
            (2..=255).map(|byte| encode_message([b"35=0|58=".as_slice(), &[byte]].concat()));
        let padded: Vec<_> = frames.filter(|it| it[it.len() - 7..].starts_with(b"10=00")).collect();
        assert!(!padded.is_empty());
        assert!(padded.iter().all(|frame| measure_frame(frame) == Ok(Some(frame.len()))));
    }

    #[test]
    fn garbled_input_is_skipped_up_to_the_next_message() {
        for (garbled, expected) in [
            ("8=FIX.4.2|9=5|35=0|10=161|", FrameError::InvalidPrefix),
            ("8=FIX.4.4|9=5|35=0|10=000|", FrameError::WrongChecksum),
            ("8=FIX.4.4|9=4|35=0|10=162|", FrameError::WrongLength),
            ("8=FIX.4.4|9=65537|", FrameError::TooLarge),
        ] {
            let input = garbled.replace('|', "\x01") + "8=FIX";
            assert_eq!(measure_frame(input.as_bytes()), Err(expected));
            assert_eq!(measure_garbled_prefix(input.as_bytes()), garbled.len());
        }
    }

    #[test]
    fn timestamp_is_read_with_0_to_9_fractional_digits_and_written_with_3() {
        let is_valid = |suffix: &str| is_timestamp(format!("20270108-09:30:00{suffix}").as_bytes());
        assert!(["", ".1", ".123", ".123456", ".123456789"].into_iter().all(is_valid));
        assert!(![".", ".1234567890", "Z", ".12x"].into_iter().any(is_valid));
        let mut fields = FieldWriter::default();
        fields.push_timestamp(52, 1_799_400_600_007);
        assert_eq!(fields.0, b"52=20270108-09:30:00.007\x01");
    }

    #[test]
    fn written_value_cannot_add_a_field() {
        assert_eq!(FieldWriter::default().push_field(58, "a\x01939=0").0, b"58=a 939=0\x01");
    }
}
