//! Writes a statement as the JSON of a [`crate::statement::views::DailyStatement`].

use std::io::{self, Write};

use kairn_protocol::encode_in_chunks;
use serde::Serialize;
use serde_json::json;

use super::{Day, NameSource, ReadError, proof::FORMAT_VERSION};

/// Writes each item of an array field on its own line, so that a reader needs no streaming parser.
struct ArrayWriter<'a, W> {
    output: &'a mut W,
    separator: &'static [u8],
}

impl<'a, W: Write> ArrayWriter<'a, W> {
    fn open(output: &'a mut W, field_name: &str) -> io::Result<Self> {
        write!(output, ",\n\"{field_name}\":[")?;
        Ok(Self { output, separator: b"\n" })
    }

    fn start_item(&mut self) -> io::Result<&mut W> {
        self.output.write_all(std::mem::replace(&mut self.separator, b",\n"))?;
        Ok(self.output)
    }

    fn write_item(&mut self, item: impl Serialize) -> io::Result<()> {
        Ok(serde_json::to_writer(self.start_item()?, &item)?)
    }

    fn close(self) -> io::Result<()> {
        self.output.write_all(b"\n]")
    }
}

fn write_hex_string(output: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    const CHUNK_BYTES: usize = 64 << 10;
    output.write_all(b"\"")?;
    let (mut buffer, mut result) = (Vec::new(), Ok(()));
    let mut write_chunk = |chunk: &[u8]| {
        let mut text = vec![0; 2 * chunk.len()];
        hex::encode_to_slice(chunk, &mut text).expect("the lengths match");
        if result.is_ok() {
            result = output.write_all(&text);
        }
    };
    encode_in_chunks(value, &mut buffer, CHUNK_BYTES, &mut write_chunk);
    write_chunk(&buffer);
    result.and_then(|()| output.write_all(b"\""))
}

impl Day {
    pub fn write_json(mut self, output: &mut impl Write) -> Result<(), ReadError> {
        let (directory, member) = (&self.header.directory, self.header.member);
        write!(output, "{{\"format_version\":{FORMAT_VERSION}")?;
        for (name, value) in [
            ("network_id", json!(self.network_id)),
            ("bic", json!(directory.get_bic(member))),
            ("member_id", json!(member)),
            ("date", json!(self.date.to_string())),
            ("first_batch", json!(self.batches.start())),
            ("last_batch", json!(self.batches.end())),
            ("is_complete", json!(self.is_complete)),
            ("counterparties", json!(self.balances.describe_counterparties(directory))),
        ] {
            write!(output, ",\"{name}\":{value}")?;
        }
        let mut array = ArrayWriter::open(output, "balances")?;
        self.balances
            .describe_balances(directory)
            .iter()
            .try_for_each(|it| array.write_item(it))?;
        array.close()?;
        let mut array = ArrayWriter::open(output, "movements")?;
        self.for_each_movement(|movement| array.write_item(movement))?;
        array.close()?;
        let mut array = ArrayWriter::open(output, "trades")?;
        let replay = self.for_each_final_trade(|line| array.write_item(line))?;
        array.close()?;
        write!(output, ",\n\"has_all_trades\":{}", !replay.has_unlisted_trades)?;
        if self.is_series_end {
            let mut array = ArrayWriter::open(output, "pending")?;
            for line in replay.iter_pending(&self.header) {
                array.write_item(line?)?;
            }
            array.close()?;
        } else {
            output.write_all(b",\n\"pending\":null")?;
        }
        drop(replay);
        output.write_all(b",\n\"proof\":")?;
        write_hex_string(output, &self.header)?;
        let mut array = ArrayWriter::open(output, "proof_batches")?;
        self.for_each_proof_batch(|_, batch, _| Ok(write_hex_string(array.start_item()?, batch)?))?;
        array.close()?;
        Ok(output.write_all(b"}\n")?)
    }
}
