//! The framing of snapshots: a magic, a format version, then checksummed frames.
//!
//! A frame is its length and its CRC-32C (each a little-endian `u32`), then postcard values. Long
//! sequences span many frames, so neither side holds a second copy of the state.
//!
//! Format 2 is format 1 followed by [`Sections`]. A state without any section is written in format 1,
//! because replicas of different releases must agree on a snapshot's digest. Format 3 starts with rules 6:
//! it always has the sections, and further frames follow them. Its waiting trades are in *pages*, which a
//! [`PageWriter`] can store apart, so that successive snapshots share them.

use std::{
    any::Any,
    collections::BTreeMap,
    io::{self, Read, Write},
    sync::Weak,
};

use bytes::Bytes;
use kairn_netting::Parallelism;
use kairn_protocol::{DecodeError, Digest, decode, decode_sequence, encode, encode_into};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const FORMAT_WITHOUT_SECTIONS: u32 = 1;
const FORMAT_WITH_SECTIONS: u32 = 2;
const FORMAT_VERSION: u32 = 3;
/// A frame of a sequence ends with the first item that takes it to this size.
const FRAME_BYTES: usize = 64 * 1024;
/// A shorter page stays in the state. Its digest and its entry in a file's list would take 70 bytes.
const MIN_SHARED_PAGE_BYTES: usize = 1024;
/// The pages that are decoded together.
const PARALLEL_PAGE_COUNT: usize = 1024;

/// A page in memory. A change of the page moves it, so equal addresses mean equal contents while this lives.
pub type PageIdentity = Weak<dyn Any + Send + Sync>;

/// Stores pages outside the state, which then has their digests. All replicas must use the same hash.
pub trait PageWriter {
    /// Returns the digest of a page that needs no [`Self::write_page`], because an earlier call has stored it.
    fn reuse_page(&mut self, identity: &PageIdentity) -> Option<Digest>;

    fn write_page(&mut self, identity: PageIdentity, bytes: &[u8]) -> io::Result<Digest>;
}

pub trait PageReader {
    /// Returns bytes that it has verified against `digest`.
    fn read_page(&mut self, digest: Digest) -> io::Result<Vec<u8>>;
}

/// Where a snapshot's pages go. Without a writer, they all stay in the state.
pub(crate) type PageOutput<'a> = Option<&'a mut (dyn PageWriter + 'static)>;
pub(crate) type PageInput<'a> = Option<&'a mut (dyn PageReader + 'static)>;

#[derive(Serialize, Deserialize)]
enum StoredPage {
    Inline(Bytes),
    Shared(Digest),
}

/// Encoded values by name: the state that rules 1 to 3 lack. A default value has no section, so new
/// state needs only a new name.
#[derive(Default)]
pub(crate) struct Sections(BTreeMap<String, Bytes>);

impl Sections {
    pub fn insert<T: Default + PartialEq + Serialize>(&mut self, name: &str, value: &T) {
        if *value != T::default() {
            self.0.insert(name.to_owned(), encode(value).into());
        }
    }

    pub fn take<T: Default + DeserializeOwned>(&mut self, name: &str) -> io::Result<T> {
        self.0
            .remove(name)
            .map_or_else(|| Ok(T::default()), |bytes| decode(&bytes).map_err(build_error))
    }

    /// Fails if a section was not taken.
    pub fn finish(self) -> io::Result<()> {
        self.0
            .keys()
            .next()
            .map_or(Ok(()), |name| Err(build_error(format!("section {name} is unknown"))))
    }
}

pub(crate) struct SnapshotWriter<'a> {
    writer: &'a mut dyn Write,
    pages: PageOutput<'a>,
    sections: Sections,
    format: u32,
}

impl<'a> SnapshotWriter<'a> {
    pub fn new(
        writer: &'a mut dyn Write,
        magic: &[u8; 8],
        sections: Sections,
        is_format_3: bool,
    ) -> io::Result<Self> {
        writer.write_all(magic)?;
        let format = match (is_format_3, sections.0.is_empty()) {
            (true, _) => FORMAT_VERSION,
            (false, true) => FORMAT_WITHOUT_SECTIONS,
            (false, false) => FORMAT_WITH_SECTIONS,
        };
        writer.write_all(&format.to_le_bytes())?;
        Ok(Self { writer, pages: None, sections, format })
    }

    pub fn with_pages(self, pages: PageOutput<'a>) -> Self {
        Self { pages, ..self }
    }

    pub fn write_sections(&mut self) -> io::Result<()> {
        let sections = std::mem::take(&mut self.sections.0);
        if self.format == FORMAT_WITHOUT_SECTIONS { Ok(()) } else { self.write_items(sections) }
    }

    pub fn write_value(&mut self, value: &impl Serialize) -> io::Result<()> {
        self.write_frame(&encode(value))
    }

    /// Writes `items`, then the empty frame that ends a sequence.
    pub fn write_items<T: Serialize>(
        &mut self,
        items: impl IntoIterator<Item = T>,
    ) -> io::Result<()> {
        self.write_sequence(items, |item, _, frame| {
            encode_into(&item, frame);
            Ok(())
        })
    }

    /// Writes a sequence of pages. `encode_page` appends the contents of one.
    pub fn write_pages<T>(
        &mut self,
        pages: impl Iterator<Item = (PageIdentity, T)>,
        encode_page: impl Fn(T, &mut Vec<u8>),
    ) -> io::Result<()> {
        let mut bytes = Vec::new();
        self.write_sequence(pages, |(identity, page), output, frame| {
            let mut digest = output.as_mut().and_then(|output| output.reuse_page(&identity));
            if digest.is_none() {
                bytes.clear();
                encode_page(page, &mut bytes);
                let output = output.as_mut().filter(|_| bytes.len() >= MIN_SHARED_PAGE_BYTES);
                digest = output.map(|output| output.write_page(identity, &bytes)).transpose()?;
            }
            let copy_page = || StoredPage::Inline(Bytes::copy_from_slice(&bytes));
            encode_into(&digest.map_or_else(copy_page, StoredPage::Shared), frame);
            Ok(())
        })
    }

    fn write_sequence<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        mut encode_item: impl FnMut(T, &mut PageOutput, &mut Vec<u8>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut frame = Vec::new();
        for item in items {
            encode_item(item, &mut self.pages, &mut frame)?;
            if frame.len() >= FRAME_BYTES {
                self.write_frame(&frame)?;
                frame.clear();
            }
        }
        if !frame.is_empty() {
            self.write_frame(&frame)?;
        }
        self.write_frame(&[])
    }

    fn write_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let length = u32::try_from(frame.len()).map_err(io::Error::other)?;
        self.writer
            .write_all([length, crc32c::crc32c(frame)].map(u32::to_le_bytes).as_flattened())?;
        self.writer.write_all(frame)
    }
}

pub(crate) struct SnapshotReader<'a> {
    reader: &'a mut dyn Read,
    pages: PageInput<'a>,
    frame: Vec<u8>,
    format: u32,
}

impl<'a> SnapshotReader<'a> {
    pub fn new(reader: &'a mut dyn Read, magic: &[u8; 8]) -> io::Result<Self> {
        let mut actual_magic = [0; 8];
        reader.read_exact(&mut actual_magic)?;
        if actual_magic != *magic {
            return Err(build_error(format!("magic is not {}", magic.escape_ascii())));
        }
        let mut reader = Self { reader, pages: None, frame: Vec::new(), format: 0 };
        match reader.read_word()? {
            format @ FORMAT_WITHOUT_SECTIONS..=FORMAT_VERSION => Ok(Self { format, ..reader }),
            other => Err(build_error(format!("format is {other}, expected 1 to {FORMAT_VERSION}"))),
        }
    }

    pub fn with_pages(self, pages: PageInput<'a>) -> Self {
        Self { pages, ..self }
    }

    /// Reads what [`SnapshotWriter::write_pages`] wrote.
    pub fn read_pages(
        &mut self,
        mut decode_page: impl FnMut(&[u8]) -> Result<(), DecodeError>,
    ) -> io::Result<()> {
        while !self.read_frame()?.is_empty() {
            for page in decode_sequence(&self.frame) {
                let bytes = match (page.map_err(build_error)?, &mut self.pages) {
                    (StoredPage::Inline(bytes), _) => bytes,
                    (StoredPage::Shared(digest), Some(pages)) => pages.read_page(digest)?.into(),
                    (StoredPage::Shared(digest), None) => {
                        return Err(build_error(format!("page {digest} is in another file")));
                    }
                };
                decode_page(&bytes).map_err(build_error)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::read_pages`], for pages that each hold one value.
    pub fn collect_pages<T: DeserializeOwned + Send>(
        &mut self,
        parallelism: Parallelism,
    ) -> io::Result<Vec<T>> {
        let (mut values, mut pages) = (Vec::new(), Vec::new());
        let mut decode_pages = |pages: &mut Vec<Vec<u8>>| {
            let decoded = parallelism.map(pages.drain(..), |page| decode(&page));
            decoded.into_iter().try_for_each(|value| value.map(|value| values.push(value)))
        };
        self.read_pages(|bytes| {
            pages.push(bytes.to_vec());
            if pages.len() < PARALLEL_PAGE_COUNT { Ok(()) } else { decode_pages(&mut pages) }
        })?;
        decode_pages(&mut pages).map_err(build_error)?;
        Ok(values)
    }

    pub fn read_value<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        decode(self.read_frame()?).map_err(build_error)
    }

    pub fn read_items<T: DeserializeOwned>(&mut self, mut visit: impl FnMut(T)) -> io::Result<()> {
        while !self.read_frame()?.is_empty() {
            for item in decode_sequence(&self.frame) {
                visit(item.map_err(build_error)?);
            }
        }
        Ok(())
    }

    pub fn collect_items<T: DeserializeOwned, C: Default + Extend<T>>(&mut self) -> io::Result<C> {
        let mut collection = C::default();
        self.read_items(|item| collection.extend([item]))?;
        Ok(collection)
    }

    pub fn is_format_3(&self) -> bool {
        self.format == FORMAT_VERSION
    }

    pub fn read_sections(&mut self) -> io::Result<Sections> {
        let sections = (self.format != FORMAT_WITHOUT_SECTIONS)
            .then(|| self.collect_items::<(String, Bytes), _>());
        Ok(Sections(sections.transpose()?.unwrap_or_default()))
    }

    fn read_word(&mut self) -> io::Result<u32> {
        let mut bytes = [0; 4];
        self.reader.read_exact(&mut bytes)?;
        Ok(u32::from_le_bytes(bytes))
    }

    fn read_frame(&mut self) -> io::Result<&[u8]> {
        let (length, checksum) = (self.read_word()?, self.read_word()?);
        self.frame.clear();
        // The buffer grows with the bytes that exist, so a corrupt length cannot exhaust memory.
        self.reader.take(length.into()).read_to_end(&mut self.frame)?;
        if self.frame.len() != length as usize || crc32c::crc32c(&self.frame) != checksum {
            return Err(build_error("a frame is truncated or fails its checksum"));
        }
        Ok(&self.frame)
    }
}

fn build_error(cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("invalid ledger snapshot: {cause}"))
}
