//! The envelope that starts every stored file: magic, version, payload and checksum.

use std::{io, path::Path};

use kairn_platform::{Environment, File};
use kairn_protocol::{decode, encode_in_chunks, encode_into};
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::{Result, StorageError};

const WRITE_CHUNK_BYTES: usize = 1 << 20;

/// The type and the version of a stored file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    pub magic: [u8; 8],
    pub version: u32,
}

impl Format {
    /// Returns the length of a header of `word_count` words.
    pub(crate) const fn get_header_length(word_count: usize) -> usize {
        8 + 4 + 8 * word_count + 8
    }

    /// Returns the format with the version of the envelope at the start of `bytes`, if that is an
    /// earlier one.
    pub(crate) fn match_version(self, bytes: &[u8]) -> Self {
        let version = bytes.get(self.magic.len()..).and_then(<[u8]>::first_chunk);
        let version = version.map_or(self.version, |version| u32::from_le_bytes(*version));
        Self { version: version.clamp(1, self.version), ..self }
    }

    fn encode_prefix(self) -> Vec<u8> {
        [&self.magic[..], &self.version.to_le_bytes()].concat()
    }

    fn wrap_payload(self, append_payload: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
        let mut bytes = self.encode_prefix();
        append_payload(&mut bytes);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    fn unwrap_payload<'a>(self, path: &Path, bytes: &'a [u8]) -> Result<&'a [u8]> {
        let checked = bytes.split_last_chunk();
        let checked = checked.filter(|(body, sum)| xxh3_64(body) == u64::from_le_bytes(**sum));
        let (body, _) = checked.ok_or_else(|| StorageError::corrupt(path, "checksum mismatch"))?;
        let Some((version, payload)) =
            body.strip_prefix(&self.magic).and_then(<[u8]>::split_first_chunk)
        else {
            let reason = format_args!("expected magic {}", self.magic.escape_ascii());
            return Err(StorageError::corrupt(path, reason));
        };
        match u32::from_le_bytes(*version) {
            version if version == self.version => Ok(payload),
            version => Err(StorageError::UnsupportedVersion { path: path.to_owned(), version }),
        }
    }

    pub(crate) fn encode_value<T: Serialize + ?Sized>(self, value: &T) -> Vec<u8> {
        self.wrap_payload(|bytes| encode_into(value, bytes))
    }

    /// Writes the bytes of [`Self::encode_value`], and never holds them all in memory.
    fn write_encoding<T: Serialize + ?Sized>(self, file: &dyn File, value: &T) -> io::Result<()> {
        let (mut buffer, mut hasher) = (self.encode_prefix(), Xxh3Default::new());
        let mut offset = Ok(0);
        encode_in_chunks(value, &mut buffer, WRITE_CHUNK_BYTES, |chunk| {
            hasher.update(chunk);
            if let Ok(start) = offset {
                offset = file.write_all_at(chunk, start).map(|()| start + chunk.len() as u64);
            }
        });
        hasher.update(&buffer);
        buffer.extend(hasher.digest().to_le_bytes());
        file.write_all_at(&buffer, offset?)
    }

    pub(crate) fn decode_value<T: DeserializeOwned>(self, path: &Path, bytes: &[u8]) -> Result<T> {
        let payload = self.unwrap_payload(path, bytes)?;
        decode(payload).map_err(|error| StorageError::corrupt(path, error))
    }

    /// Returns an envelope of fixed length.
    pub fn encode_header<const N: usize>(self, words: [u64; N]) -> Vec<u8> {
        self.wrap_payload(|bytes| bytes.extend(words.map(u64::to_le_bytes).as_flattened()))
    }

    /// Decodes the header at the start of `bytes`.
    pub fn decode_header<const N: usize>(self, path: &Path, bytes: &[u8]) -> Result<[u64; N]> {
        let header = bytes.get(..Self::get_header_length(N));
        let header = header.ok_or_else(|| StorageError::corrupt(path, "incomplete header"))?;
        let (words, _) = self.unwrap_payload(path, header)?.as_chunks();
        Ok(std::array::from_fn(|index| u64::from_le_bytes(words[index])))
    }
}

/// Replaces the file `path` with `value`, atomically and durably.
pub fn write_value<T: Serialize + ?Sized>(
    environment: &Environment,
    path: &Path,
    format: Format,
    value: &T,
) -> Result<()> {
    Ok(environment
        .file_system
        .replace_file_with(path, &mut |file| format.write_encoding(file, value))?)
}

/// Returns the value that [`write_value`] stored, or `None` if `path` does not exist.
pub fn read_value<T: DeserializeOwned>(
    environment: &Environment,
    path: &Path,
    format: Format,
) -> Result<Option<T>> {
    let Some(bytes) = environment.file_system.read_file(path)? else { return Ok(None) };
    // A killed process may have renamed the file without syncing the directory. The caller will
    // act on the value, so a power loss must not bring back the previous one.
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    environment.file_system.sync_directory(directory.unwrap_or(Path::new(".")))?;
    format.decode_value(path, &bytes).map(Some)
}
