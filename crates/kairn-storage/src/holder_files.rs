//! The holders of record after a batch: one immutable file, with a checksummed section for each asset and an index.

use std::{io, path::PathBuf};

use kairn_platform::Environment;
use kairn_protocol::{AssetId, BatchId, Digest, HolderRecord, RecordPoint, TradeDate};
use serde::de::DeserializeOwned;

use crate::{
    Format, Result,
    files::{ImmutableFile, TemporaryFile, prepare_directory},
};

const FORMAT: Format = Format { magic: *b"KAIRNHLD", version: 1 };

/// The batch's settlement digest, and each section's asset, offset and length.
type Index = (Digest, Vec<(AssetId, u64, u64)>);

/// What a file's name states. A batch can have two files, of which the requested one sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HolderFile {
    pub batch_id: BatchId,
    pub business_date: TradeDate,
    /// Whether the file covers all assets, and not only those that their issuers requested.
    pub is_end_of_day: bool,
}

impl HolderFile {
    fn format_name(self) -> String {
        let kind = if self.is_end_of_day { "day" } else { "requested" };
        format!("{}_{}.{kind}", self.batch_id, self.business_date)
    }

    fn parse_name(name: &str) -> Option<Self> {
        let (stem, kind) = name.split_once('.')?;
        let (batch_id, date) = stem.split_once('_')?;
        let (batch_id, business_date) = (BatchId(batch_id.parse().ok()?), date.parse().ok()?);
        Some(Self { batch_id, business_date, is_end_of_day: kind == "day" })
            .filter(|file| file.format_name() == name)
    }
}

pub struct HolderFiles {
    environment: Environment,
    directory: PathBuf,
}

impl HolderFiles {
    /// The first write creates `directory`.
    pub fn new(environment: &Environment, directory: PathBuf) -> Self {
        Self { environment: environment.clone(), directory }
    }

    /// Durably replaces `file`, and returns its length. Only one thread may write.
    pub fn write_file(
        &self,
        file: HolderFile,
        settlement_digest: Digest,
        records: impl Iterator<Item = HolderRecord>,
    ) -> Result<u64> {
        prepare_directory(&self.environment, &self.directory)?;
        let mut output = TemporaryFile::create(&self.environment, &self.directory)?;
        output.append(&FORMAT.encode_header([0, 0]))?;
        let mut sections = Vec::new();
        for record in records {
            let bytes = FORMAT.encode_value(&record);
            sections.push((record.asset, output.get_length(), bytes.len() as u64));
            output.append(&bytes)?;
        }
        let index = FORMAT.encode_value::<Index>(&(settlement_digest, sections));
        let header = FORMAT.encode_header([output.get_length(), index.len() as u64]);
        output.append(&index)?;
        output.overwrite_header(&header)?;
        output.publish(self.directory.join(file.format_name())).map(|written| written.length)
    }

    pub fn remove_dates_before(&self, first_date: TradeDate) -> Result<()> {
        for file in self.list_files()?.into_iter().filter(|it| it.business_date < first_date) {
            self.environment.file_system.remove_file(&self.directory.join(file.format_name()))?;
        }
        Ok(())
    }

    /// Returns the files that may answer for `batch`, in the order in which to try them.
    pub fn find_files(&self, batch: RecordPoint) -> Result<Vec<HolderFile>> {
        let mut files = self.list_files()?;
        files.retain(|file| match batch {
            RecordPoint::Latest => false,
            RecordPoint::Id(batch_id) => file.batch_id == batch_id,
            RecordPoint::LastOfDate(date) => file.is_end_of_day && file.business_date == date,
        });
        files.sort();
        Ok(files)
    }

    /// Returns `None` if `file` does not cover `asset`, or is of a history in which its batch had another digest.
    pub fn read_record(
        &self,
        file: HolderFile,
        settlement_digest: Digest,
        asset: AssetId,
    ) -> Result<Option<HolderRecord>> {
        let input =
            ImmutableFile::open(&self.environment, self.directory.join(file.format_name()))?;
        let [offset, length] = input.read_header(FORMAT)?;
        let (digest, sections): Index = read_section(&input, offset, length)?;
        match sections.into_iter().find(|section| section.0 == asset) {
            _ if digest != settlement_digest => Ok(None),
            Some((_, offset, length)) => read_section(&input, offset, length).map(Some),
            None => Ok((file.is_end_of_day)
                .then(|| HolderRecord::new_empty(asset, file.batch_id, file.business_date))),
        }
    }

    fn list_files(&self) -> Result<Vec<HolderFile>> {
        match self.environment.file_system.list_directory(&self.directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            names => Ok(names?.iter().filter_map(|name| HolderFile::parse_name(name)).collect()),
        }
    }
}

fn read_section<T: DeserializeOwned>(input: &ImmutableFile, offset: u64, length: u64) -> Result<T> {
    let mut bytes = Vec::new();
    input.read_appending(offset, length as usize, &mut bytes)?;
    FORMAT.decode_value(&input.path, &bytes)
}

#[cfg(test)]
mod tests {
    use kairn_platform::MemoryFileSystem;
    use kairn_protocol::MemberId;

    use super::*;

    const DIGEST: Digest = Digest([1; 32]);
    const DAY: HolderFile =
        HolderFile { batch_id: BatchId(7), business_date: TradeDate(20_000), is_end_of_day: true };
    const REQUESTED: HolderFile = HolderFile { is_end_of_day: false, ..DAY };

    fn create_record(asset: u32, supply: u64) -> HolderRecord {
        let balances = Vec::from_iter((supply > 0).then_some((MemberId(3), supply)));
        let empty = HolderRecord::new_empty(AssetId(asset), DAY.batch_id, DAY.business_date);
        HolderRecord { supply, balances, ..empty }
    }

    fn create_files() -> HolderFiles {
        let environment = Environment::in_memory(&MemoryFileSystem::new(1), 1);
        let files = HolderFiles::new(&environment, "/holders".into());
        assert_eq!(files.find_files(RecordPoint::Id(DAY.batch_id)).unwrap(), []);
        for file in [DAY, REQUESTED] {
            let records = [create_record(9, 50), create_record(2, 60)];
            files.write_file(file, DIGEST, records.into_iter()).unwrap();
        }
        files
    }

    #[test]
    fn file_answers_only_for_its_assets_history_and_retention_window() {
        let files = create_files();
        assert_eq!(files.find_files(RecordPoint::Id(DAY.batch_id)).unwrap(), [REQUESTED, DAY]);
        let read = |file, digest, asset| files.read_record(file, digest, AssetId(asset)).unwrap();
        assert_eq!(read(REQUESTED, DIGEST, 2), Some(create_record(2, 60)));
        assert_eq!(read(REQUESTED, DIGEST, 5), None);
        assert_eq!(read(DAY, DIGEST, 5), Some(create_record(5, 0)));
        assert_eq!(read(DAY, Digest::ZERO, 2), None);
        for (first_date, expected) in [(20_000, vec![DAY]), (20_001, vec![])] {
            files.remove_dates_before(TradeDate(first_date)).unwrap();
            assert_eq!(
                files.find_files(RecordPoint::LastOfDate(DAY.business_date)).unwrap(),
                expected
            );
        }
    }

    #[test]
    fn damaged_or_truncated_file_gives_an_error_or_the_correct_record() {
        let files = create_files();
        let (file_system, path) =
            (&files.environment.file_system, files.directory.join(DAY.format_name()));
        let bytes = file_system.read_file(&path).unwrap().unwrap();
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 0x40;
            for contents in [&damaged[..], &bytes[..index]] {
                file_system.replace_file(&path, contents).unwrap();
                match files.read_record(DAY, DIGEST, AssetId(2)) {
                    Ok(record) => assert_eq!(record, Some(create_record(2, 60)), "index {index}"),
                    Err(error) => assert!(error.is_corrupt(), "index {index}: {error}"),
                }
            }
        }
    }
}
