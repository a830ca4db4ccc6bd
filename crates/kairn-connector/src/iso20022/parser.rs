//! Finds each `Document` of an XML file, and extracts its fields, in bounded memory.
//!
//! A file has bare documents, sibling roots, or any envelope. A defect of the XML, or of the
//! file's structure, is a [`FileError`]. A defect within a well-formed document rejects only that.

use std::io::{self, BufRead, Read};

use quick_xml::{
    NsReader, XmlVersion,
    encoding::DecodingReader,
    escape::resolve_xml_entity,
    events::{BytesDecl, BytesRef, BytesStart, Event},
    name::{Namespace, ResolveResult},
};

use super::{
    NAMESPACE_PREFIX,
    elements::{
        CANCELLATION_DOCUMENT, CANCELLATION_ROOT, Element, FIELD_COUNT, Field, HEADER_FIELDS,
        INSTRUCTION_DOCUMENT, INSTRUCTION_ROOT, Rule,
    },
};
use crate::{FileError, Rejection, RejectionCode as Code, truncate_text};

/// The most bytes of UTF-8 from the end of one `Document` to the end of the next.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// The deepest nesting of elements, with those of the envelope.
pub const MAX_DEPTH: usize = 64;
const BYTE_ORDER_MARK: &str = "\u{feff}";

/// The fields of one `Document`, and of the `AppHdr` before it.
pub(super) struct Document {
    /// The message's name and version, such as `sese.023.001.09`.
    pub definition: String,
    pub elements: &'static Element,
    pub is_cancellation: bool,
    /// The first element that rejects the message.
    pub defect: Option<Rejection>,
    texts: [String; FIELD_COUNT],
    counts: [u8; FIELD_COUNT],
}

impl Document {
    /// Returns the text of `field`, if the message has exactly one.
    pub fn get_text(&self, field: Field) -> Option<&str> {
        (self.counts[field as usize] == 1).then(|| self.texts[field as usize].as_str())
    }

    /// Like [`Self::get_text`], for the types whose surrounding white space has no meaning.
    pub fn get_token(&self, field: Field) -> Option<&str> {
        self.get_text(field).map(str::trim_ascii)
    }

    fn set_text(&mut self, field: Field, text: &str, path: &str) {
        let count = &mut self.counts[field as usize];
        *count = count.saturating_add(1);
        if *count > 1 && field != Field::TradeId {
            self.record_defect(Code::Other, || format!("{path} occurs more than once"));
        }
        text.clone_into(&mut self.texts[field as usize]);
    }

    fn record_defect(&mut self, code: Code, format_text: impl FnOnce() -> String) {
        self.defect.get_or_insert_with(|| Rejection::new(code, format_text()));
    }
}

/// Fails once `remaining_bytes` are consumed, which bounds every buffer of the XML reader.
struct LimitedReader<R> {
    inner: DecodingReader<R>,
    remaining_bytes: usize,
    line_count: u64,
}

impl<R: BufRead> Read for LimitedReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.fill_buf()?.read(buffer)?;
        self.consume(byte_count);
        Ok(byte_count)
    }
}

impl<R: BufRead> BufRead for LimitedReader<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        let bytes = self.inner.fill_buf()?;
        if self.remaining_bytes == 0 && !bytes.is_empty() {
            return Err(io::Error::other(format!("a message exceeds {MAX_MESSAGE_BYTES} bytes")));
        }
        Ok(&bytes[..bytes.len().min(self.remaining_bytes)])
    }

    fn consume(&mut self, byte_count: usize) {
        // The bytes are buffered, so this reads nothing.
        if byte_count > 0
            && let Ok(bytes) = self.inner.fill_buf()
        {
            self.line_count += bytes[..byte_count].iter().filter(|it| **it == b'\n').count() as u64;
        }
        self.remaining_bytes -= byte_count;
        self.inner.consume(byte_count);
    }
}

/// What the parser is inside of.
#[derive(Clone, Copy)]
enum Frame {
    Envelope,
    Header,
    HeaderField(&'static str, Field),
    Message(&'static Element),
    Skipped,
}

/// The part of the parser that does not borrow from the XML reader.
struct State {
    frames: Vec<Frame>,
    text: String,
    has_header: bool,
    document: Document,
}

pub(super) struct Parser<R> {
    reader: NsReader<LimitedReader<R>>,
    buffer: Vec<u8>,
    state: State,
    has_utf8_mark: bool,
    is_at_start: bool,
    document_count: u64,
}

impl<R: BufRead> Parser<R> {
    pub fn new(mut input: R) -> Self {
        // An error recurs at the first event.
        let has_utf8_mark =
            input.fill_buf().is_ok_and(|bytes| bytes.starts_with(BYTE_ORDER_MARK.as_bytes()));
        let inner = DecodingReader::new(input);
        let input = LimitedReader { inner, remaining_bytes: MAX_MESSAGE_BYTES, line_count: 0 };
        let mut reader = NsReader::from_reader(input);
        reader.config_mut().expand_empty_elements = true;
        let document = Document {
            definition: String::new(),
            elements: &INSTRUCTION_DOCUMENT,
            is_cancellation: false,
            defect: None,
            texts: std::array::from_fn(|_| String::new()),
            counts: [0; FIELD_COUNT],
        };
        let state = State { frames: Vec::new(), text: String::new(), has_header: false, document };
        let buffer = Vec::new();
        Self { reader, buffer, state, has_utf8_mark, is_at_start: true, document_count: 0 }
    }

    /// Returns the next document, or `None` at the end of the file. Do not call it after an error.
    pub fn read_document(&mut self) -> Result<Option<&Document>, FileError> {
        self.reader.get_mut().remaining_bytes = MAX_MESSAGE_BYTES;
        (self.state.document.counts, self.state.document.defect) = ([0; FIELD_COUNT], None);
        match self.read_events() {
            Ok(has_document) => Ok(has_document.then_some(&self.state.document)),
            Err(cause) => {
                let line = self.reader.get_mut().line_count + 1;
                Err(FileError(format!("line {line}: {}", shorten_cause(&cause))))
            }
        }
    }

    /// Returns true at the end of a document, and false at the end of the file.
    fn read_events(&mut self) -> Result<bool, String> {
        loop {
            self.buffer.clear();
            let is_first = std::mem::take(&mut self.is_at_start);
            let event = self.reader.read_event_into(&mut self.buffer).map_err(|error| match error {
                quick_xml::Error::Encoding(_) => format!(
                    "this line or a later one is not valid {}; declare the file's real encoding",
                    self.reader.get_mut().inner.encoding().name()
                ),
                error => describe_error(error),
            })?;
            match event {
                Event::Start(start) => {
                    let namespace = match self.reader.resolver().resolve_element(start.name()).0 {
                        ResolveResult::Bound(Namespace(namespace)) => namespace,
                        ResolveResult::Unbound => "",
                        ResolveResult::Unknown(prefix) => {
                            return Err(format!("the prefix {prefix:?} is not declared"));
                        }
                    };
                    self.state.enter_element(namespace, &start)?;
                }
                Event::End(_) => {
                    if self.state.leave_element() {
                        self.document_count += 1;
                        return Ok(true);
                    }
                }
                Event::Text(text) => self.state.append_text(&text)?,
                Event::CData(text) => self.state.append_text(&text)?,
                Event::GeneralRef(reference) => {
                    self.state.append_text(resolve_reference(&reference, &mut [0; 4])?)?
                }
                Event::Decl(_) if !self.state.frames.is_empty() => {
                    return Err("an XML declaration is inside an element".into());
                }
                Event::Decl(declaration) => {
                    let can_change = is_first && !self.has_utf8_mark;
                    apply_encoding(&mut self.reader.get_mut().inner, &declaration, can_change)?
                }
                Event::DocType(_) => return Err("a DOCTYPE (DTD) is not allowed".into()),
                Event::Eof if !self.state.frames.is_empty() => {
                    return Err("the file ends inside an element, so it may have been cut".into());
                }
                Event::Eof if self.state.has_header => return Err("AppHdr has no Document".into()),
                Event::Eof if self.document_count == 0 => {
                    return Err("the file has no Document element".into());
                }
                Event::Eof => return Ok(false),
                Event::Comment(_) | Event::PI(_) | Event::Empty(_) => {}
            }
        }
    }
}

fn describe_error(error: quick_xml::Error) -> String {
    match error {
        quick_xml::Error::Io(error) => error.to_string(),
        error => error.to_string(),
    }
}

/// The library's errors quote names of any length, with any characters.
fn shorten_cause(cause: &str) -> String {
    cause.chars().take(200).map(|it| if it.is_control() { ' ' } else { it }).collect()
}

fn resolve_reference<'a>(reference: &BytesRef, buffer: &'a mut [u8; 4]) -> Result<&'a str, String> {
    match reference.resolve_char_ref().map_err(describe_error)? {
        Some(character) => Ok(character.encode_utf8(buffer)),
        None => resolve_xml_entity(reference)
            .ok_or_else(|| format!("the entity {:?} is not defined", truncate_text(reference))),
    }
}

/// A file of concatenated messages has several declarations, which must agree.
fn apply_encoding<R>(
    input: &mut DecodingReader<R>,
    declaration: &BytesDecl,
    can_change: bool,
) -> Result<(), String> {
    let Some(name) = declaration.encoding() else { return Ok(()) };
    let (name, current) = (name.map_err(|error| error.to_string())?, input.encoding());
    match declaration.encoder() {
        None => Err(format!("the encoding {:?} is not supported", truncate_text(&name))),
        // UTF-16 was detected from the bytes.
        Some(encoding) if encoding == current || !current.is_ascii_compatible() => Ok(()),
        // The library panics if it has decoded past a `>`.
        Some(encoding)
            if can_change && encoding.is_ascii_compatible() && !declaration.contains('>') =>
        {
            input.set_encoding(encoding);
            Ok(())
        }
        Some(_) => Err(format!("the file is {}, but declares {name:?}", current.name())),
    }
}

impl State {
    fn enter_element(&mut self, namespace: &str, start: &BytesStart) -> Result<(), String> {
        if self.frames.len() == MAX_DEPTH {
            return Err(format!("elements are nested deeper than {MAX_DEPTH}"));
        }
        let name = start.local_name().into_inner();
        let frame = match self.frames.last().copied().unwrap_or(Frame::Envelope) {
            Frame::Envelope => self.enter_from_envelope(namespace, name)?,
            Frame::Header if name == "Document" => return Err("Document is inside AppHdr".into()),
            Frame::Header => (HEADER_FIELDS.iter().find(|(known, _)| *known == name))
                .map_or(Frame::Skipped, |&(name, field)| Frame::HeaderField(name, field)),
            Frame::Message(parent) => self.enter_from_message(parent, namespace, start)?,
            Frame::HeaderField(..) | Frame::Skipped => Frame::Skipped,
        };
        self.frames.push(frame);
        self.text.clear();
        Ok(())
    }

    fn enter_from_envelope(&mut self, namespace: &str, name: &str) -> Result<Frame, String> {
        match name {
            "AppHdr" if self.has_header => Err("AppHdr has no Document".into()),
            "AppHdr" => {
                self.has_header = true;
                Ok(Frame::Header)
            }
            "Document" => {
                let definition = namespace.strip_prefix(NAMESPACE_PREFIX).unwrap_or_default();
                let is_version =
                    |it: &str| it.len() == 2 && it.bytes().all(|it| it.is_ascii_digit());
                let document = &mut self.document;
                (document.elements, document.is_cancellation) = match definition.rsplit_once('.') {
                    Some(("sese.023.001", "09" | "10" | "11" | "12" | "13")) => {
                        (&*INSTRUCTION_DOCUMENT, false)
                    }
                    Some(("sese.020.001", version)) if is_version(version) => {
                        (&*CANCELLATION_DOCUMENT, true)
                    }
                    _ => {
                        return Err(format!(
                            "the namespace {:?} of Document is not that of sese.023.001.09 to .13, \
                             or of sese.020.001",
                            truncate_text(namespace)
                        ));
                    }
                };
                definition.clone_into(&mut document.definition);
                self.has_header = false;
                Ok(Frame::Message(document.elements))
            }
            INSTRUCTION_ROOT | CANCELLATION_ROOT => Err(format!("{name} is outside a Document")),
            _ => Ok(Frame::Envelope),
        }
    }

    fn enter_from_message(
        &mut self,
        parent: &'static Element,
        namespace: &str,
        start: &BytesStart,
    ) -> Result<Frame, String> {
        let (name, document) = (start.local_name().into_inner(), &mut self.document);
        let is_own_namespace =
            namespace.strip_prefix(NAMESPACE_PREFIX) == Some(&document.definition);
        let Some(element) = parent.find_child(name).filter(|_| is_own_namespace) else {
            let predicate = match is_own_namespace {
                true => "is not supported, and Kairn would not honour it",
                false => "is not in the namespace of its Document",
            };
            let format_path = || parent.format_child_path(truncate_text(name));
            document.record_defect(Code::Unsupported, || format!("{} {predicate}", format_path()));
            return Ok(Frame::Skipped);
        };
        match element.rule {
            Rule::Ignore => return Ok(Frame::Skipped),
            Rule::Reject(code, advice) => {
                let format_text = || format!("{} is not supported; {advice}", element.path);
                document.record_defect(code, format_text);
                return Ok(Frame::Skipped);
            }
            Rule::Read(Field::Amount) => {
                for attribute in start.attributes() {
                    let attribute = attribute.map_err(|error| error.to_string())?;
                    if attribute.key.into_inner() == "Ccy" {
                        let currency = attribute.normalized_value(XmlVersion::Implicit1_0);
                        document.set_text(
                            Field::Currency,
                            &currency.map_err(describe_error)?,
                            "Ccy",
                        );
                    }
                }
            }
            _ => {}
        }
        Ok(Frame::Message(element))
    }

    /// The library reports text, references and CDATA sections as separate events.
    fn append_text(&mut self, text: &str) -> Result<(), String> {
        match self.frames.last() {
            Some(Frame::Message(element @ Element { rule: Rule::Container, .. })) => {
                let is_white_space = text.trim_ascii().is_empty();
                if !is_white_space {
                    let format_text = || format!("{} has text instead of elements", element.name);
                    self.document.record_defect(Code::Other, format_text);
                }
            }
            Some(Frame::Message(_) | Frame::HeaderField(..)) => self.text.push_str(text),
            None if !text.trim_ascii().trim_end_matches(BYTE_ORDER_MARK).is_empty() => {
                let text = truncate_text(text.trim_ascii());
                return Err(format!("the text {text:?} is outside any XML element"));
            }
            Some(Frame::Envelope) if text.contains(NAMESPACE_PREFIX) && text.contains("xmlns") => {
                return Err("the envelope has a message as text, instead of as elements".into());
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether the element was a `Document`.
    fn leave_element(&mut self) -> bool {
        let (document, text) = (&mut self.document, &self.text);
        match self.frames.pop() {
            Some(Frame::HeaderField(name, field)) => document.set_text(field, text, name),
            Some(Frame::Message(element)) => match element.rule {
                Rule::Read(field) => document.set_text(field, text, &element.path),
                Rule::Only(values, code) if !values.contains(&text.trim_ascii()) => {
                    let (path, text, expected) = (&element.path, truncate_text(text), values[0]);
                    document.record_defect(code, || {
                        format!("{path} is {text:?}, but Kairn supports only {expected}")
                    });
                }
                _ => return std::ptr::eq(element, document.elements),
            },
            _ => {}
        }
        false
    }
}
