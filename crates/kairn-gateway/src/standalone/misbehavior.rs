//! For tests: what a faulty gateway can do to commands, replies and pages.

mod kind;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream, stream::BoxStream};
use kairn_api::{
    CommandId, MemberKeyring,
    proto::{EventPage, SubmitResponse},
};
use kairn_protocol::{
    AssetAmount, AssetId, Command, Outcome, Receipt, Rejection, SignedCommand, encode,
};
use tonic::Status;

pub use self::kind::Misbehavior;
use super::state::Gateway;
use crate::BundledCommand;

/// One message in this many is affected.
const FAULT_PERIOD: u64 = 3;
const MAX_DELAY_MS: u64 = 700;

fn draw_misbehavior(gateway: &Gateway) -> (Misbehavior, u64) {
    let (misbehavior, number) = (*gateway.misbehavior.borrow(), gateway.environment.generate_u64());
    let is_affected = number.is_multiple_of(FAULT_PERIOD);
    (if is_affected { misbehavior } else { Misbehavior::None }, number / FAULT_PERIOD)
}

async fn delay_message(random_number: u64) {
    tokio::time::sleep(Duration::from_millis(random_number % MAX_DELAY_MS)).await;
}

fn flip_last_bit(bytes: &mut Bytes) {
    let mut changed = bytes.to_vec();
    changed.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    *bytes = changed.into();
}

pub(super) async fn distort_commands(gateway: &Gateway, commands: &mut Vec<BundledCommand>) {
    let (misbehavior, number) = draw_misbehavior(gateway);
    match misbehavior {
        Misbehavior::None | Misbehavior::Omit => {}
        Misbehavior::Delay => delay_message(number).await,
        Misbehavior::Drop => commands.clear(),
        // The intake sends the removed command again, after later ones.
        Misbehavior::Reorder if commands.len() == 1 => commands.clear(),
        Misbehavior::Reorder => commands.reverse(),
        Misbehavior::Repeat => commands.extend_from_within(..),
        Misbehavior::Lie => {
            let forge = |(number, command)| forge_command(gateway, command, number);
            let forgeries: Vec<_> = (number..).zip(commands.clone()).map(forge).collect();
            commands.splice(..0, forgeries);
        }
    }
}

fn forge_command(gateway: &Gateway, mut forged: BundledCommand, number: u64) -> BundledCommand {
    let BundledCommand { command, endorsement: Some(endorsement), .. } = &mut forged else {
        return forged;
    };
    let (network_id, key) = (gateway.network_id, &gateway.key);
    let withdrawal = Command::Withdraw(AssetAmount { asset: AssetId::CASH, amount: 1 });
    match number % 5 {
        0 => command.payload = encode(&withdrawal).into(),
        1 => command.sequence += 1,
        2 => command.signature.0[40] ^= 1,
        variant => {
            *command =
                SignedCommand::sign(network_id, command.signer, command.sequence, &withdrawal, key);
            let keyring = MemberKeyring::new(network_id, key.clone(), &gateway.seed_replicas);
            endorsement.authenticator =
                keyring.create_authenticator(&CommandId::new(command, network_id));
            if variant == 3 {
                endorsement.member_key = key.public_key();
            }
        }
    }
    forged
}

pub(super) trait Forgeable: Clone + Send + 'static {
    /// `previous` is an earlier message of the same stream.
    fn forge_message(&mut self, previous: Option<&Self>, number: u64);

    fn omit_events(&mut self) {}
}

impl Forgeable for SubmitResponse {
    fn forge_message(&mut self, previous: Option<&Self>, number: u64) {
        let earlier = previous.and_then(|previous| previous.replies.first());
        for reply in &mut self.replies {
            let encode_unsealed = |outcome: Outcome| (encode(&outcome).into(), None);
            match (number % 4, earlier) {
                (0, _) => {
                    (reply.outcome, reply.seal) = encode_unsealed(Outcome::Applied(Receipt::Done))
                }
                (1, _) => {
                    (reply.outcome, reply.seal) =
                        encode_unsealed(Outcome::Rejected(Rejection::NotPermitted))
                }
                (2, Some(earlier)) => reply.outcome = earlier.outcome.clone(),
                _ if reply.seal.is_some() => flip_last_bit(&mut reply.outcome),
                _ => {}
            }
        }
    }
}

impl Forgeable for EventPage {
    fn forge_message(&mut self, previous: Option<&Self>, number: u64) {
        match (number % 4, previous) {
            (0, _) => (self.frames, self.seal) = (Bytes::new(), None),
            (1, _) => self.through_index += 100,
            (2, Some(previous)) => self.frames = previous.frames.clone(),
            _ => flip_last_bit(&mut self.frames),
        }
    }

    fn omit_events(&mut self) {
        if !self.frames.is_empty() {
            (self.frames, self.seal) = (Bytes::new(), None);
        }
    }
}

pub(super) fn distort_stream<T: Forgeable>(
    gateway: &Arc<Gateway>,
    messages: BoxStream<'static, Result<T, Status>>,
) -> BoxStream<'static, Result<T, Status>> {
    // Nobody can make this gateway faulty.
    if gateway.misbehavior.has_changed().is_err()
        && *gateway.misbehavior.borrow() == Misbehavior::None
    {
        return messages;
    }
    let state = (gateway.clone(), messages, None::<T>, None::<T>);
    let batches = stream::unfold(state, |mut state| async move {
        let (gateway, messages, previous, held) = &mut state;
        let message = match messages.next().await? {
            Ok(message) => message,
            Err(status) => return Some((vec![Err(status)], state)),
        };
        let mut batch = vec![message.clone()];
        batch.extend(held.take());
        match draw_misbehavior(gateway) {
            (Misbehavior::None, _) => {}
            (Misbehavior::Delay, number) => delay_message(number).await,
            (Misbehavior::Drop, _) => batch.clear(),
            (Misbehavior::Reorder, _) => *held = Some(batch.remove(0)),
            (Misbehavior::Repeat, _) => batch.extend(previous.clone()),
            (Misbehavior::Lie, number) => batch[0].forge_message(previous.as_ref(), number),
            (Misbehavior::Omit, _) => batch[0].omit_events(),
        }
        *previous = Some(message);
        Some((batch.into_iter().map(Ok).collect(), state))
    });
    batches.flat_map(stream::iter).boxed()
}
