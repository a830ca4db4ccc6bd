//! The key that one member shares with one replica, and what it protects from a gateway.
//!
//! Both sides derive it from their identities with X25519, so it needs no handshake. Commands carry
//! keyed BLAKE3 tags. Replies and pages are sealed with AES-256-GCM-SIV. `docs/gateways.md` gives
//! the argument.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use kairn_protocol::{
    Digest, HistoryEpochId, LogIndex, NetworkId, PublicKey, SecretKey, Signature, SignedCommand,
    StreamId, encode, encode_into, limits::MAX_REPLICAS,
};
use serde::{Deserialize, Serialize};

/// A forger can test a guess only by putting it into the log.
const TAG_BYTES: usize = 8;
/// An authenticator is one tag for each replica that the member knows, in any order.
pub const MAX_AUTHENTICATOR_BYTES: usize = MAX_REPLICAS * TAG_BYTES;
/// What [`PairKey::seal_message`] appends.
pub const SEAL_BYTES: usize = 16;
const MAX_CONTEXT_BYTES: usize = 128;

/// Identifies every byte of a [`SignedCommand`]. The digest alone does not cover the signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommandId {
    pub digest: Digest,
    pub signature: Signature,
}

impl CommandId {
    pub fn new(command: &SignedCommand, network_id: NetworkId) -> Self {
        Self { digest: command.compute_digest(network_id), signature: command.signature }
    }
}

/// A member's permission for one gateway to receive its sealed pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscriptionGrant {
    /// Random, so that no page of another subscription opens in this one.
    pub nonce: [u8; 32],
    pub signature: Signature,
}

impl SubscriptionGrant {
    pub fn sign(network: NetworkId, gateway: PublicKey, nonce: [u8; 32], key: &SecretKey) -> Self {
        Self { nonce, signature: key.sign(&hash_grant(network, gateway, nonce)) }
    }

    pub fn verify(&self, network: NetworkId, gateway: PublicKey, member: PublicKey) -> bool {
        member.verify(&hash_grant(network, gateway, self.nonce), &self.signature)
    }
}

fn hash_grant(network_id: NetworkId, gateway_key: PublicKey, nonce: [u8; 32]) -> Digest {
    Digest::hash_value("kairn subscription grant", &(network_id, gateway_key, nonce))
}

/// What a sealed message is bound to. It opens only with an equal context.
#[derive(Clone, Copy, Debug, Serialize)]
pub enum SealContext {
    Reply {
        command: CommandId,
        history_epoch: HistoryEpochId,
    },
    Page {
        nonce: [u8; 32],
        stream: StreamId,
        after_index: LogIndex,
        through_index: LogIndex,
        history_epoch: HistoryEpochId,
    },
}

impl SealContext {
    /// GCM-SIV stays secure when a nonce repeats, as it does for two replies to one command.
    fn to_parameters(self) -> (Nonce, Aad<Vec<u8>>) {
        let mut encoded = Vec::with_capacity(MAX_CONTEXT_BYTES);
        encode_into(&self, &mut encoded);
        let nonce = *blake3::hash(&encoded).as_bytes().first_chunk().expect("a hash has 32 bytes");
        (Nonce::assume_unique_for_key(nonce), Aad::from(encoded))
    }
}

pub struct PairKey {
    tag_key: [u8; 32],
    cipher: LessSafeKey,
}

impl PairKey {
    /// Returns `None` if `replica` is not a valid key.
    pub fn derive_as_member(
        network_id: NetworkId,
        member: &SecretKey,
        replica: PublicKey,
    ) -> Option<Self> {
        let secret = member.compute_shared_secret(replica)?;
        Some(Self::from_secret(secret, network_id, [member.public_key(), replica]))
    }

    /// Returns `None` if `member` is not a valid key.
    pub fn derive_as_replica(
        network_id: NetworkId,
        member: PublicKey,
        replica: &SecretKey,
    ) -> Option<Self> {
        let secret = replica.compute_shared_secret(member)?;
        Some(Self::from_secret(secret, network_id, [member, replica.public_key()]))
    }

    fn from_secret(secret: [u8; 32], network_id: NetworkId, parties: [PublicKey; 2]) -> Self {
        let material = encode(&(secret, network_id, parties));
        let cipher_key = blake3::derive_key("kairn replica-to-member cipher", &material);
        let cipher = UnboundKey::new(&AES_256_GCM_SIV, &cipher_key).expect("the key has 32 bytes");
        Self {
            tag_key: blake3::derive_key("kairn member-to-replica tag", &material),
            cipher: LessSafeKey::new(cipher),
        }
    }

    pub fn compute_tag(&self, command: &CommandId) -> [u8; TAG_BYTES] {
        let mut message = [0; 96];
        message[..32].copy_from_slice(&command.digest.0);
        message[32..].copy_from_slice(&command.signature.0);
        let hash = blake3::keyed_hash(&self.tag_key, &message);
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    /// Returns whether `authenticator` holds this key's tag of `command`.
    pub fn verify_authenticator(&self, command: &CommandId, authenticator: &[u8]) -> bool {
        // Integers compare in constant time.
        let expected = u64::from_le_bytes(self.compute_tag(command));
        authenticator.len() <= MAX_AUTHENTICATOR_BYTES
            && authenticator.as_chunks().0.iter().any(|tag| u64::from_le_bytes(*tag) == expected)
    }

    pub fn seal_message(&self, context: SealContext, mut message: Vec<u8>) -> Vec<u8> {
        let (nonce, associated_data) = context.to_parameters();
        message.reserve_exact(SEAL_BYTES);
        (self.cipher.seal_in_place_append_tag(nonce, associated_data, &mut message))
            .expect("a message is far below the cipher's limit");
        message
    }

    /// Returns `None` unless `sealed` was sealed with this key and `context`.
    pub fn open_message(&self, context: SealContext, mut sealed: Vec<u8>) -> Option<Vec<u8>> {
        let (nonce, associated_data) = context.to_parameters();
        let length = self.cipher.open_in_place(nonce, associated_data, &mut sealed).ok()?.len();
        sealed.truncate(length);
        Some(sealed)
    }
}
