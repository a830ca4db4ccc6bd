//! The signed envelope in which a command enters the log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Command;
use crate::{
    Capability, DecodeError, Digest, HistoryEpochId, NetworkId, Principal, RequestVersion, Rules,
    SecretKey, Signature, TradeGroup, decode, decode_next, encode, encode_into,
    tagged::define_tagged_fields,
};

/// The digests of a back office's idempotency key, and of the request that first used it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestKey {
    pub key: Digest,
    pub request: Digest,
}

impl RequestKey {
    pub fn new(key: &[u8], request: &impl Serialize) -> Self {
        let key = Digest::hash_parts("kairn idempotency key", &[key]);
        Self { key, request: Digest::hash_value("kairn request", request) }
    }
}

/// An encoded [`Command`] with its signature. Each `(signer, sequence)` applies at most once.
///
/// Sequences start at 1, and need not be consecutive or arrive in order; see
/// [`crate::limits::SEQUENCE_WINDOW`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedCommand {
    pub signer: Principal,
    pub sequence: u64,
    /// A [`Command`], optionally followed by a [`RequestKey`]. A trade group may instead be
    /// followed by the flag of [`Self::encode_trade_payload`]. Also see [`Self::encode_payload_in_epoch`].
    pub payload: Bytes,
    pub signature: Signature,
}

define_tagged_fields! {
    /// The end of a tagged payload; see [`SignedCommand::encode_tagged_payload`].
    pub struct CommandFields {
        /// Any other epoch rejects the command, and leaves its request key unused.
        1 => pub history_epoch: Option<HistoryEpochId>,
        /// Without it, the sequence is the version. The rows of a group have their own.
        2 => pub version: Option<RequestVersion>,
        3 => pub request_key: Option<RequestKey>,
        /// A `ClaimEpoch` applies only while this is the member's next control sequence. Other commands ignore it.
        4 => pub expected_sequence: Option<u64>,
    }
}

/// Starts a tagged payload. No [`Command`] has this variant index.
const TAGGED_MARKER: u8 = 0x7f;
/// The variant index of [`Command::SubmitRows`].
const SUBMIT_ROWS_INDEX: u32 = 40;
const HOLD_CONFLICTS_FLAG: u8 = 1;
const ADDS_NO_TRADE_FLAG: u8 = 2;

/// A decoded [`SignedCommand::payload`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PayloadParts {
    pub command: Command,
    pub request_key: Option<RequestKey>,
    /// See [`SignedCommand::encode_trade_payload`].
    pub holds_conflicts: bool,
    /// See [`SignedCommand::encode_payload_without_new_trades`].
    pub adds_no_trade: bool,
    /// See [`SignedCommand::encode_payload_in_epoch`].
    pub history_epoch: Option<HistoryEpochId>,
    /// See [`CommandFields::version`].
    pub version: Option<RequestVersion>,
    /// See [`CommandFields::expected_sequence`].
    pub expected_sequence: Option<u64>,
    /// See [`SignedCommand::encode_tagged_payload`].
    pub is_tagged: bool,
}

impl PayloadParts {
    /// Returns the first rules whose replicas can decode the payload.
    pub fn get_required_rules(&self) -> Rules {
        let is_epoch_bound = self.history_epoch.is_some();
        let is_bound_pause = is_epoch_bound && matches!(self.command, Command::SetPaused { .. });
        let capabilities = [
            self.command.get_required_capability(),
            self.is_tagged.then_some(Capability::TaggedPayloads),
            self.holds_conflicts.then_some(Capability::Matching),
            self.adds_no_trade.then_some(Capability::IdInstructions),
            is_epoch_bound.then_some(Capability::EpochBoundCommands),
            is_bound_pause.then_some(Capability::PermissionReset),
        ];
        Rules::find_first_with(capabilities.into_iter().flatten())
    }

    /// Returns the request key, unless rules 4 ignore it. Trade ids make a group idempotent, and a
    /// claim that consumes its sequence has begun its epoch, so no key may reject it.
    pub fn get_effective_key(&self) -> Option<RequestKey> {
        let is_exempt = matches!(
            self.command,
            Command::SubmitTrades(_) | Command::SubmitRows(_) | Command::ClaimEpoch { .. }
        );
        self.request_key.filter(|it| it.key != Digest::ZERO && !is_exempt)
    }
}

/// A group has a shorter form of it, and a claim names nothing.
fn accepts_history_epoch(command: &Command) -> bool {
    use Command::*;
    !matches!(command, SubmitTrades(_) | ClaimEpoch { .. })
}

impl SignedCommand {
    pub fn sign(
        network_id: NetworkId,
        signer: Principal,
        sequence: u64,
        command: &Command,
        key: &SecretKey,
    ) -> Self {
        let payload = Self::encode_payload(command, None);
        Self::sign_payload(network_id, signer, sequence, payload, key)
    }

    /// Returns the payload of rules 6, which is a marker, `command`, and those `fields` that are set.
    pub fn encode_tagged_payload(command: &Command, fields: &CommandFields) -> Bytes {
        encode(&(TAGGED_MARKER, command, fields)).into()
    }

    pub fn is_tagged(&self) -> bool {
        self.payload.first() == Some(&TAGGED_MARKER)
    }

    pub fn encode_payload(command: &Command, request_key: Option<RequestKey>) -> Bytes {
        Self::encode_payload_in_epoch(command, request_key, None)
    }

    /// With `history_epoch`, which needs rules 4, or rules 5 on `SetPaused`, the payload ends with the eight bytes of that id.
    /// Any other epoch rejects the command, and leaves its key unused.
    pub fn encode_payload_in_epoch(
        command: &Command,
        request_key: Option<RequestKey>,
        history_epoch: Option<HistoryEpochId>,
    ) -> Bytes {
        let mut payload = encode(command);
        request_key.inspect(|request_key| encode_into(request_key, &mut payload));
        let history_epoch = history_epoch.filter(|_| accepts_history_epoch(command));
        payload.extend(history_epoch.into_iter().flat_map(|id| id.0.to_le_bytes()));
        payload.into()
    }

    /// With `holds_conflicts`, which needs rules 4, a row that conflicts with an unsettled trade
    /// that its counterparty submitted holds that trade, and a padded trade id is rejected.
    pub fn encode_trade_payload(group: TradeGroup, holds_conflicts: bool) -> Bytes {
        let mut payload = encode(&Command::SubmitTrades(group));
        payload.extend(holds_conflicts.then_some(HOLD_CONFLICTS_FLAG));
        payload.into()
    }

    /// Like [`Self::encode_trade_payload`]. With `history_epoch`, which needs rules 4, the flag is
    /// always present and is followed by that id. Any other epoch rejects the group.
    pub fn encode_trade_payload_in_epoch(
        group: TradeGroup,
        holds_conflicts: bool,
        history_epoch: Option<HistoryEpochId>,
    ) -> Bytes {
        match history_epoch {
            Some(id) => encode(&(Command::SubmitTrades(group), holds_conflicts, id)).into(),
            None => Self::encode_trade_payload(group, holds_conflicts),
        }
    }

    /// Like [`Self::encode_trade_payload_in_epoch`], with a flag that needs rules 5. The group needs
    /// no room, and a row that would add a trade gets [`crate::TradeRejection::Withdrawn`].
    pub fn encode_payload_without_new_trades(
        group: TradeGroup,
        holds_conflicts: bool,
        history_epoch: HistoryEpochId,
    ) -> Bytes {
        let flags = ADDS_NO_TRADE_FLAG | if holds_conflicts { HOLD_CONFLICTS_FLAG } else { 0 };
        encode(&(Command::SubmitTrades(group), flags, history_epoch)).into()
    }

    pub fn sign_payload(
        network_id: NetworkId,
        signer: Principal,
        sequence: u64,
        payload: Bytes,
        key: &SecretKey,
    ) -> Self {
        let unsigned = Self { signer, sequence, payload, signature: Signature([0; 64]) };
        Self { signature: key.sign(&unsigned.compute_digest(network_id)), ..unsigned }
    }

    /// Returns the digest that `signature` signs.
    pub fn compute_digest(&self, network_id: NetworkId) -> Digest {
        let header = encode(&(network_id, self.signer, self.sequence));
        Digest::hash_parts("kairn command", &[&header, &self.payload])
    }

    pub fn decode_command(&self) -> Result<Command, DecodeError> {
        Ok(self.decode_payload()?.0)
    }

    pub fn decode_payload(&self) -> Result<(Command, Option<RequestKey>), DecodeError> {
        self.decode_parts().map(|parts| (parts.command, parts.request_key))
    }

    pub fn decode_parts(&self) -> Result<PayloadParts, DecodeError> {
        if !self.is_tagged() {
            return self.decode_positional_parts();
        }
        let (_, command, fields): (u8, _, _) = decode(&self.payload)?;
        let CommandFields { history_epoch, version, request_key, expected_sequence } = fields;
        let (holds_conflicts, adds_no_trade, is_tagged) = (false, false, true);
        Ok(PayloadParts {
            command,
            request_key,
            holds_conflicts,
            adds_no_trade,
            history_epoch,
            version,
            expected_sequence,
            is_tagged,
        })
    }

    /// The length of what follows the command tells which parts are present.
    fn decode_positional_parts(&self) -> Result<PayloadParts, DecodeError> {
        let mut remainder = &self.payload[..];
        let command: Command = decode_next(&mut remainder)?;
        let mut history_epoch = None;
        if let Some((key, id)) = remainder.split_last_chunk()
            && [0, size_of::<RequestKey>()].contains(&key.len())
            && accepts_history_epoch(&command)
        {
            (remainder, history_epoch) = (key, Some(HistoryEpochId(u64::from_le_bytes(*id))));
        }
        let (mut holds_conflicts, mut adds_no_trade, mut request_key) = (false, false, None);
        match (&command, remainder) {
            (_, []) => {}
            (Command::SubmitTrades(_), [HOLD_CONFLICTS_FLAG]) => holds_conflicts = true,
            (Command::SubmitTrades(_), [flags, id @ ..])
                if remainder.len() < size_of::<RequestKey>() =>
            {
                holds_conflicts = decode(&[flags & !ADDS_NO_TRADE_FLAG])?;
                (adds_no_trade, history_epoch) =
                    (flags & ADDS_NO_TRADE_FLAG != 0, Some(decode(id)?));
            }
            _ => request_key = Some(decode(remainder)?),
        }
        let (version, expected_sequence, is_tagged) = (None, None, false);
        Ok(PayloadParts {
            command,
            request_key,
            holds_conflicts,
            adds_no_trade,
            history_epoch,
            version,
            expected_sequence,
            is_tagged,
        })
    }

    /// Returns whether the payload's variant is [`Command::SubmitTrades`] or, in a tagged payload,
    /// [`Command::SubmitRows`], without decoding it.
    pub fn is_trade_group(&self) -> bool {
        // The decoder also accepts a variant index that is padded to several bytes.
        let (mut command, index) = match &self.payload[..] {
            [TAGGED_MARKER, command @ ..] => (command, SUBMIT_ROWS_INDEX),
            command => (command, 0),
        };
        decode_next(&mut command) == Ok(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemberId, TradeDate};

    fn build_command(payload: Bytes) -> SignedCommand {
        let signer = Principal::Member(MemberId(0));
        SignedCommand { signer, sequence: 1, payload, signature: Signature([0; 64]) }
    }

    #[test]
    fn tagged_payload_has_only_the_fields_that_are_set_and_needs_later_rules() {
        let command = Command::SubmitRows(crate::RowGroup::pack(TradeDate(1), 0, [].iter()));
        let plain = SignedCommand::encode_tagged_payload(&command, &CommandFields::default());
        assert_eq!(plain.len(), 1 + encode(&command).len());
        assert!(build_command(plain).is_trade_group());

        let fields = CommandFields {
            history_epoch: Some(HistoryEpochId(0)),
            version: Some(RequestVersion(7)),
            request_key: Some(RequestKey::new(b"key", &1)),
            expected_sequence: Some(9),
        };
        let signed =
            build_command(SignedCommand::encode_tagged_payload(&Command::ReportReady, &fields));
        let parts = signed.decode_parts().unwrap();
        let PayloadParts { history_epoch, version, request_key, expected_sequence, .. } = parts;
        assert_eq!(
            CommandFields { history_epoch, version, request_key, expected_sequence },
            fields
        );
        assert_eq!(parts.get_required_rules(), Capability::TaggedPayloads.first_rules());
        assert!(!signed.is_trade_group());
    }

    #[test]
    fn recognises_a_trade_group_whose_variant_index_is_padded() {
        let command = Command::SubmitTrades(TradeGroup::pack(TradeDate(1), std::iter::empty()));
        let signed = build_command([&[0x80], &encode(&command)[..]].concat().into());
        assert_eq!(signed.decode_command(), Ok(command));
        assert!(signed.is_trade_group());
    }
}
