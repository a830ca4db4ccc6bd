//! Commands with their endorsements, in a bundle and in a log entry.

use std::collections::BTreeSet;

use bytes::Bytes;
use kairn_protocol::{
    DecodeError, Entry, GatewayId, Principal, PublicKey, SignedCommand, decode, decode_next,
    encode, encode_into,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    broadcast::{BundleId, Span},
    link::proto::Bundle,
};

/// Enough for the encodings of a command without its payload, and of its endorsement.
const ENVELOPE_BYTES: usize = 208;
/// Precedes a list of [`LoggedEndorsement`]. A list with every key starts with its length, which is not 0.
const OPTIONAL_KEYS_MARKER: u8 = 0;

/// A gateway's part of a logged command. It says where the reply goes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement<Key = PublicKey> {
    /// The leader replaces this with the owner of the connection's key.
    pub gateway: GatewayId,
    /// The key with which the member connected. The reply is sealed for it.
    pub member_key: Key,
    /// The member's tags, which only a leader of release 0.5.0 logs. Before rules 5, a replica that finds
    /// its own counts the signature as valid under `member_key`.
    pub authenticator: Bytes,
}

/// Without `member_key`, the reply is sealed for the signer's key in the directory.
pub type LoggedEndorsement = Endorsement<Option<PublicKey>>;

/// Returns the key of a signer in the leader's directory.
pub type KeyLookup<'a> = &'a dyn Fn(Principal) -> Option<PublicKey>;

impl Endorsement {
    fn into_logged(self, is_key_kept: bool) -> LoggedEndorsement {
        let Self { gateway, member_key, authenticator } = self;
        Endorsement { gateway, member_key: is_key_kept.then_some(member_key), authenticator }
    }
}

#[derive(Clone, Debug)]
pub struct BundledCommand {
    pub command: SignedCommand,
    /// `None` for a replica's direct caller.
    pub endorsement: Option<Endorsement>,
    /// Where the followers find the bytes of the command and of its endorsement, if its bundle was
    /// broadcast.
    pub spans: [Option<Span>; 2],
}

impl From<SignedCommand> for BundledCommand {
    fn from(command: SignedCommand) -> Self {
        Self { command, endorsement: None, spans: [None; 2] }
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

/// Returns the offsets at which each endorsement starts, and at which the last one ends.
///
/// It appends nothing if no command has an endorsement.
fn encode_endorsements(commands: &[BundledCommand], buffer: &mut Vec<u8>) -> Vec<usize> {
    if commands.iter().all(|it| it.endorsement.is_none()) {
        return Vec::new();
    }
    encode_into(&commands.len(), buffer);
    let mut offsets = vec![buffer.len()];
    offsets.extend(commands.iter().map(|it| {
        encode_into(&it.endorsement, buffer);
        buffer.len()
    }));
    offsets
}

/// Appends the endorsements, without each key that `get_key` returns for the signer of a trade group.
///
/// Any other command may be a `RotateKey`, and replies are sealed after the whole entry has applied. So the
/// signer of such a command keeps its key in all endorsements of the entry.
fn encode_optional_keys(commands: &[BundledCommand], get_key: KeyLookup, buffer: &mut Vec<u8>) {
    if commands.iter().all(|it| it.endorsement.is_none()) {
        return;
    }
    let control_commands = commands.iter().filter(|it| !it.command.is_trade_group());
    let control_signers = BTreeSet::from_iter(control_commands.map(|it| it.command.signer));
    buffer.push(OPTIONAL_KEYS_MARKER);
    encode_into(&commands.len(), buffer);
    for BundledCommand { command: SignedCommand { signer, .. }, endorsement, .. } in commands {
        let logged = endorsement.clone().map(|it| {
            let is_key_kept =
                control_signers.contains(signer) || get_key(*signer) != Some(it.member_key);
            it.into_logged(is_key_kept)
        });
        encode_into(&logged, buffer);
    }
}

fn decode_endorsements(bytes: &[u8]) -> Result<Vec<Option<LoggedEndorsement>>, DecodeError> {
    match bytes {
        [] => Ok(Vec::new()),
        [OPTIONAL_KEYS_MARKER, list @ ..] => decode(list),
        list => {
            let endorsements = decode::<Vec<Option<Endorsement>>>(list)?.into_iter();
            Ok(endorsements.map(|it| Some(it?.into_logged(true))).collect())
        }
    }
}

pub(crate) fn encode_bundle(id: BundleId, commands: &[BundledCommand]) -> Bundle {
    let (mut encoded, mut endorsements) = (allocate_buffer(commands), Vec::new());
    encode_into(&commands.iter().map(|it| &it.command).collect::<Vec<_>>(), &mut encoded);
    encode_endorsements(commands, &mut endorsements);
    Bundle { id, commands: encoded.into(), endorsements: endorsements.into() }
}

fn measure_encoding(command: &SignedCommand) -> usize {
    let SignedCommand { signer, sequence, payload, signature } = command;
    encode(&(signer, sequence, payload.len())).len() + payload.len() + signature.0.len()
}

/// Decodes a list on demand, and returns each item with its span. `bytes` start at `offset` of the bundle.
fn decode_list<T: DeserializeOwned>(
    bytes: &[u8],
    bundle: BundleId,
    offset: usize,
) -> Result<impl Iterator<Item = Result<(T, Span), DecodeError>>, DecodeError> {
    let (mut remainder, end_offset) = (bytes, offset + bytes.len());
    Ok((0..decode_next::<usize>(&mut remainder)?).map(move |_| {
        let start = end_offset - remainder.len();
        let item = decode_next(&mut remainder)?;
        Ok((item, Span { bundle, start, end: end_offset - remainder.len() }))
    }))
}

/// Decodes a bundle from `gateway`. One from a replica has no endorsements.
///
/// Spans refer to the bundle's commands, followed by its endorsements.
pub fn decode_bundle(
    bundle: &Bundle,
    gateway: Option<GatewayId>,
) -> Result<Vec<BundledCommand>, DecodeError> {
    let Bundle { id, commands, endorsements } = bundle;
    let endorsements = (!endorsements.is_empty())
        .then(|| decode_list::<Option<Endorsement>>(endorsements, *id, commands.len()));
    let mut endorsements = endorsements.transpose()?.into_iter().flatten();
    let commands = decode_list(commands, *id, 0)?.map(|item| {
        let (command, span) = item?;
        let (claimed, endorsement_span) = endorsements.next().transpose()?.unzip();
        let claimed = claimed.flatten().zip(gateway);
        let is_unchanged = claimed.as_ref().is_some_and(|(it, gateway)| it.gateway == *gateway);
        Ok(BundledCommand {
            command,
            endorsement: claimed.map(|(it, gateway)| Endorsement { gateway, ..it }),
            spans: [Some(span), endorsement_span.filter(|_| is_unchanged)],
        })
    });
    commands.collect()
}

/// Returns a log entry's payload, and the ascending offsets at which it repeats spans of bundles.
///
/// With `get_key`, the endorsements omit the signers' current keys, which release 0.6.0 cannot read.
pub(crate) fn encode_entry(
    commands: &[BundledCommand],
    get_key: Option<KeyLookup>,
) -> (Bytes, Vec<(usize, Span)>) {
    let mut payload = allocate_buffer(commands);
    let entry = Entry::Commands(commands.iter().map(|it| it.command.clone()).collect());
    encode_into(&entry, &mut payload);
    let mut command_offsets = vec![payload.len(); commands.len() + 1];
    for (index, item) in commands.iter().enumerate().rev() {
        command_offsets[index] = command_offsets[index + 1] - measure_encoding(&item.command);
    }
    let mut offsets = vec![command_offsets];
    match get_key {
        Some(get_key) => encode_optional_keys(commands, get_key, &mut payload),
        None => offsets.push(encode_endorsements(commands, &mut payload)),
    }
    let repetitions = offsets.iter().enumerate().flat_map(|(kind, offsets)| {
        offsets.array_windows().zip(commands).filter_map(move |(&[start, end], item)| {
            // An entry has the shortest encoding, so it does not repeat a padded one.
            Some((start, item.spans[kind].filter(|span| span.end - span.start == end - start)?))
        })
    });
    (payload.into(), repetitions.collect())
}

/// Decodes the payload of any log entry. The endorsements are by index of command, or none.
pub fn decode_entry(
    mut payload: &[u8],
) -> Result<(Entry, Vec<Option<LoggedEndorsement>>), DecodeError> {
    Ok((decode_next(&mut payload)?, decode_endorsements(payload)?))
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{Command, MemberId, RowGroup, Signature, TradeDate};

    use super::*;

    const CURRENT_KEY: PublicKey = PublicKey([1; 32]);
    const OTHER_KEY: PublicKey = PublicKey([2; 32]);

    fn build_command(member: u16, command: &Command, key: Option<PublicKey>) -> BundledCommand {
        let command = SignedCommand {
            signer: Principal::Member(MemberId(member)),
            sequence: 0,
            payload: SignedCommand::encode_tagged_payload(command, &Default::default()),
            signature: Signature([0; 64]),
        };
        let (gateway, authenticator) = (GatewayId(3), Bytes::new());
        let endorsement = key.map(|member_key| Endorsement { gateway, member_key, authenticator });
        BundledCommand { endorsement, ..command.into() }
    }

    #[test]
    fn entry_omits_only_the_current_key_of_a_signer_that_has_only_trade_groups() {
        let group = Command::SubmitRows(RowGroup {
            trade_date: TradeDate(0),
            unread_group_count: 0,
            first_version: Default::default(),
            id_prefix: Bytes::new(),
            rows: Bytes::new(),
        });
        let commands = [
            build_command(0, &group, Some(CURRENT_KEY)),
            build_command(0, &group, Some(OTHER_KEY)),
            build_command(0, &group, None),
            build_command(1, &group, Some(CURRENT_KEY)),
            build_command(1, &Command::RotateKey { new_key: OTHER_KEY }, Some(CURRENT_KEY)),
        ];
        let payloads = [None, Some(&(|_| Some(CURRENT_KEY)) as KeyLookup)]
            .map(|get_key| encode_entry(&commands, get_key).0);
        let [all_keys, optional_keys] = payloads.each_ref().map(|payload| {
            let (entry, endorsements) = decode_entry(payload).unwrap();
            assert_eq!(entry, Entry::Commands(commands.clone().map(|it| it.command).into()));
            assert!(endorsements.iter().flatten().all(|it| it.gateway == GatewayId(3)));
            Vec::from_iter(endorsements.into_iter().map(|it| Some(it?.member_key)))
        });
        let (current, other) = (Some(Some(CURRENT_KEY)), Some(Some(OTHER_KEY)));
        assert_eq!(all_keys, [current, other, None, current, current]);
        assert_eq!(optional_keys, [Some(None), other, None, current, current]);
        assert!(payloads[1].len() < payloads[0].len());
    }
}
