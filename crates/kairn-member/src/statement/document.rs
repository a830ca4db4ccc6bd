//! Reads a JSON statement in one pass. Of each long array, it keeps only a digest.
//!
//! Every object is read into a type that refuses unknown and repeated fields. So the file has no text
//! that another parser could take for data, and that was not verified.

use std::{
    collections::BTreeSet,
    fmt,
    io::{BufReader, Read},
    marker::PhantomData,
};

use kairn_protocol::Genesis;
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor},
};
use serde_json::{Map, Value, json};

use super::{
    VerificationError, VerificationReport, legacy,
    proof::{FORMAT_VERSION, ProofBatch},
    sections::{Document, SectionDigest},
    verification_error::{decode_hex, require},
    verify::Verifier,
    views::{FinalTradeLine, MovementView, PendingLine},
};
use crate::statement::views::{BalanceLine, CounterpartyLine, DailyStatement};

const READ_BUFFER_BYTES: usize = 256 << 10;

/// Checks the JSON statement in `file` against its proof, trusting only `genesis`.
pub fn verify_statement_file(
    file: impl Read,
    genesis: &Genesis,
) -> Result<VerificationReport, VerificationError> {
    let mut reader =
        DocumentReader { genesis, verifier: None, failure: None, format_1_pending: Vec::new() };
    let mut json =
        serde_json::Deserializer::from_reader(BufReader::with_capacity(READ_BUFFER_BYTES, file));
    let document = json.deserialize_map(&mut reader).and_then(|it| json.end().map(|()| it));
    let document = document.map_err(|error| {
        reader.failure.unwrap_or_else(|| VerificationError::MalformedDocument(error.to_string()))
    })?;
    check_network(&document.summary.network_id, genesis)?;
    let verifier = match (document.summary.format_version, reader.verifier) {
        (1, None) => legacy::replay_proof(&document.summary, &reader.format_1_pending, genesis)?,
        (FORMAT_VERSION, Some(verifier)) => verifier,
        (1 | FORMAT_VERSION, _) => return Err(VerificationError::Mismatch("batch ids")),
        (version, _) => return Err(VerificationError::UnsupportedVersion(version)),
    };
    verifier.compare_document(&document)
}

/// Like [`verify_statement_file`], for a statement in memory.
pub fn verify_daily_statement(
    daily: &DailyStatement,
    genesis: &Genesis,
) -> Result<VerificationReport, VerificationError> {
    verify_statement_file(&*serde_json::to_vec(daily).expect("all keys are strings"), genesis)
}

fn check_network(network_id: &str, genesis: &Genesis) -> Result<(), VerificationError> {
    if network_id == genesis.compute_network_id().to_string() {
        Ok(())
    } else {
        Err(VerificationError::WrongNetwork(network_id.to_owned()))
    }
}

struct DocumentReader<'a> {
    genesis: &'a Genesis,
    /// Present from the first item of `proof_batches`.
    verifier: Option<Verifier<'a>>,
    /// Why the reading stopped, unless the JSON is malformed.
    failure: Option<VerificationError>,
    format_1_pending: Vec<PendingLine>,
}

impl DocumentReader<'_> {
    /// `fields` are those before `proof_batches`.
    fn verify_batch(
        &mut self,
        fields: &Map<String, Value>,
        text: &str,
    ) -> Result<(), VerificationError> {
        if self.verifier.is_none() {
            let get_text = |name| {
                fields.get(name).and_then(Value::as_str).ok_or_else(|| {
                    VerificationError::MalformedDocument(format!(
                        "{name} must precede proof_batches"
                    ))
                })
            };
            check_network(get_text("network_id")?, self.genesis)?;
            self.verifier = Some(Verifier::new(decode_hex(get_text("proof")?)?, self.genesis)?);
        }
        let batch = decode_hex(text)?;
        require(!matches!(batch, ProofBatch::Earlier { certified: None, .. }), "pending trades")?;
        self.verifier.as_mut().expect("it was set above").apply_batch(batch)
    }
}

impl<'de> Visitor<'de> for &mut DocumentReader<'_> {
    type Value = Document;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a statement")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Document, A::Error> {
        let (mut fields, mut names) = (Map::new(), BTreeSet::new());
        let [mut movements, mut trades, mut pending]: [SectionDigest; 3] = Default::default();
        let mut has_pending = false;
        while let Some(name) = map.next_key::<String>()? {
            if !names.insert(name.clone()) {
                return Err(de::Error::custom(format!("duplicate field {name:?}")));
            }
            match &*name {
                "movements" => {
                    map.next_value_seed(ArrayReader::new(|line: MovementView| {
                        movements.add_line(&line);
                        true
                    }))?;
                    fields.insert(name, json!([]));
                }
                "trades" => {
                    map.next_value_seed(ArrayReader::new(|line: FinalTradeLine| {
                        trades.add_line(&line);
                        true
                    }))?;
                }
                "pending" => {
                    let is_kept = fields.get("format_version") != Some(&json!(FORMAT_VERSION));
                    has_pending = map.next_value_seed(ArrayReader::new(|line: PendingLine| {
                        pending.add_line(&line);
                        self.format_1_pending.extend(is_kept.then_some(line));
                        true
                    }))?;
                }
                "proof_batches" => {
                    map.next_value_seed(ArrayReader::new(|text: String| {
                        self.failure = self.verify_batch(&fields, &text).err();
                        self.failure.is_none()
                    }))?;
                }
                // A `Value` would keep only the last of two equal keys.
                "balances" => {
                    fields.insert(name, json!(map.next_value::<Vec<BalanceLine>>()?));
                }
                "counterparties" => {
                    fields.insert(name, json!(map.next_value::<Vec<CounterpartyLine>>()?));
                }
                _ => drop(fields.insert(name, map.next_value()?)),
            }
        }
        if !names.contains("pending") {
            return Err(de::Error::missing_field("pending"));
        }
        let summary = serde_json::from_value(fields.into()).map_err(de::Error::custom)?;
        Ok(Document { summary, movements, trades, pending: has_pending.then_some(pending) })
    }
}

/// Passes each item of an array to a function, which returns whether to continue. Its value is false
/// for `null`.
struct ArrayReader<T, F>(F, PhantomData<T>);

impl<T, F: FnMut(T) -> bool> ArrayReader<T, F> {
    fn new(consume: F) -> Self {
        Self(consume, PhantomData)
    }
}

impl<'de, T: Deserialize<'de>, F: FnMut(T) -> bool> DeserializeSeed<'de> for ArrayReader<T, F> {
    type Value = bool;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<bool, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de, T: Deserialize<'de>, F: FnMut(T) -> bool> Visitor<'de> for ArrayReader<T, F> {
    type Value = bool;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_unit<E>(self) -> Result<bool, E> {
        Ok(false)
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<bool, A::Error> {
        while let Some(item) = items.next_element()? {
            if !self.0(item) {
                return Err(de::Error::custom("the item is invalid"));
            }
        }
        Ok(true)
    }
}
