//! Commands with their endorsements, in a bundle and in a log entry.

use bytes::Bytes;
use kairn_protocol::{
    DecodeError, Entry, GatewayId, PublicKey, SignedCommand, decode, decode_next, encode,
    encode_into,
};
use serde::{Deserialize, Serialize};

use crate::{
    broadcast::{BundleId, Span},
    link::proto::Bundle,
};

/// Enough for the encodings of a command without its payload, and of its endorsement.
const ENVELOPE_BYTES: usize = 208;

/// A gateway's part of a logged command. It is no input of the ledger: it saves the replicas the
/// verification of the signature, and says where the reply goes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// The leader sets this from the key of the connection.
    pub gateway: GatewayId,
    /// The key with which the member connected. The reply is sealed for it.
    pub member_key: PublicKey,
    /// The member's tags. Empty unless the gateway has verified the signature under `member_key`.
    pub authenticator: Bytes,
}

#[derive(Clone, Debug)]
pub struct BundledCommand {
    pub command: SignedCommand,
    /// `None` for a replica's direct caller.
    pub endorsement: Option<Endorsement>,
    /// Where the followers find the command's bytes, if its bundle was broadcast.
    pub span: Option<Span>,
}

impl From<SignedCommand> for BundledCommand {
    fn from(command: SignedCommand) -> Self {
        Self { command, endorsement: None, span: None }
    }
}

/// Two copies are equal if either one in the log gives the same reply to the same gateway.
impl PartialEq for BundledCommand {
    fn eq(&self, other: &Self) -> bool {
        self.command == other.command && self.endorsement == other.endorsement
    }
}

fn allocate_buffer(commands: &[BundledCommand]) -> Vec<u8> {
    // Caches keep these buffers, so growth by doubling would waste memory and copies.
    Vec::with_capacity(commands.iter().map(|it| it.command.payload.len() + ENVELOPE_BYTES).sum())
}

/// Appends nothing if no command has an endorsement, which is what release 0.4.0 can read.
fn encode_endorsements(commands: &[BundledCommand], buffer: &mut Vec<u8>) {
    if commands.iter().any(|it| it.endorsement.is_some()) {
        encode_into(&commands.iter().map(|it| &it.endorsement).collect::<Vec<_>>(), buffer);
    }
}

fn decode_endorsements(bytes: &[u8]) -> Result<Vec<Option<Endorsement>>, DecodeError> {
    if bytes.is_empty() { Ok(Vec::new()) } else { decode(bytes) }
}

pub(crate) fn encode_bundle(id: BundleId, commands: &[BundledCommand]) -> Bundle {
    let (mut encoded, mut endorsements) = (allocate_buffer(commands), Vec::new());
    encode_into(&commands.iter().map(|it| &it.command).collect::<Vec<_>>(), &mut encoded);
    encode_endorsements(commands, &mut endorsements);
    Bundle { id, commands: encoded.into(), endorsements: endorsements.into() }
}

pub(crate) fn measure_encoding(command: &SignedCommand) -> usize {
    let SignedCommand { signer, sequence, payload, signature } = command;
    encode(&(signer, sequence, payload.len())).len() + payload.len() + signature.0.len()
}

/// Decodes a bundle from `gateway`. One from a replica has no endorsements.
pub fn decode_bundle(
    bundle: &Bundle,
    gateway: Option<GatewayId>,
) -> Result<Vec<BundledCommand>, DecodeError> {
    // Each is decoded with its command. A whole list of `None` would take far more memory than bytes.
    let mut endorsements = &bundle.endorsements[..];
    let endorsement_count =
        if endorsements.is_empty() { 0 } else { decode_next(&mut endorsements)? };
    let mut endorsements =
        (0usize..endorsement_count).map(|_| decode_next::<Option<Endorsement>>(&mut endorsements));
    let (mut remainder, length) = (&bundle.commands[..], bundle.commands.len());
    let commands = (0..decode_next::<usize>(&mut remainder)?).map(|_| {
        let start = length - remainder.len();
        let command = decode_next(&mut remainder)?;
        let span = Span { bundle: bundle.id, start, end: length - remainder.len() };
        // An entry has the shortest encoding, so it does not repeat a padded one.
        let has_span = bundle.id != 0 && span.end - start == measure_encoding(&command);
        let endorsement = endorsements.next().transpose()?.flatten().zip(gateway);
        Ok(BundledCommand {
            command,
            endorsement: endorsement.map(|(it, gateway)| Endorsement { gateway, ..it }),
            span: has_span.then_some(span),
        })
    });
    commands.collect()
}

/// Returns a log entry's payload, and the length of the [`Entry`] that its endorsements follow.
pub(crate) fn encode_entry(commands: &[BundledCommand]) -> (Bytes, usize) {
    let mut payload = allocate_buffer(commands);
    let entry = Entry::Commands(commands.iter().map(|it| it.command.clone()).collect());
    encode_into(&entry, &mut payload);
    let entry_bytes = payload.len();
    encode_endorsements(commands, &mut payload);
    (payload.into(), entry_bytes)
}

/// Decodes the payload of any log entry. The endorsements are by index of command, or none.
pub fn decode_entry(mut payload: &[u8]) -> Result<(Entry, Vec<Option<Endorsement>>), DecodeError> {
    Ok((decode_next(&mut payload)?, decode_endorsements(payload)?))
}
