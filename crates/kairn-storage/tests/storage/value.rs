use std::path::Path;

use kairn_platform::Environment;
use kairn_storage::{Format, Result, StorageError, read_value, write_value};

use crate::faults::{crash_at_every_operation, create_environment, flip_bits};

const FORMAT: Format = Format { magic: *b"TESTFILE", version: 1 };

fn read_number(environment: &Environment, format: Format) -> Result<Option<u64>> {
    read_value(environment, Path::new("/value"), format)
}

#[test]
fn crash_never_reverts_a_value_that_was_written_or_read() {
    crash_at_every_operation(
        20,
        |environment, _, confirmed: &mut Option<u64>| {
            (0..3).try_for_each(|number| {
                write_value(environment, Path::new("/value"), FORMAT, &number)?;
                *confirmed = Some(number);
                Ok(())
            })
        },
        |environment, confirmed| {
            let number = read_number(environment, FORMAT).unwrap();
            assert!(number >= *confirmed);
            *confirmed = number;
        },
    );
}

#[test]
fn corruption_is_distinguished_from_another_version() {
    let (disk, environment) = create_environment(0);
    write_value(&environment, Path::new("/value"), FORMAT, &7u64).unwrap();
    flip_bits(&disk, 1, |environment, _, _| {
        assert!(read_number(environment, FORMAT).unwrap_err().is_corrupt());
    });
    let error = read_number(&environment, Format { version: 2, ..FORMAT }).unwrap_err();
    assert!(matches!(error, StorageError::UnsupportedVersion { version: 1, .. }));
}

#[test]
fn value_of_several_write_chunks_is_read_back() {
    let ((_, environment), path) = (create_environment(0), Path::new("/value"));
    let value = ("x".repeat(2_500_000), Vec::from_iter(0..1_000_000u32));
    write_value(&environment, path, FORMAT, &value).unwrap();
    assert!(read_value(&environment, path, FORMAT).unwrap() == Some(value));
}
