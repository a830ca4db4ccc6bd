//! Signs the probe member's commands without a node, so that a test chooses their order and their replica.

use anyhow::{Result, bail};
use futures::future::try_join_all;
use kairn_client::Client;
use kairn_protocol::*;
use parking_lot::Mutex;

use super::SubmittedTrade;
use crate::{clock::sleep_ms, driver::Endpoint};

const DEFERRAL_RETRY_INTERVAL_MS: u64 = 100;

#[derive(Default)]
struct SignerState {
    history_epoch: HistoryEpochId,
    /// By [`CommandStream`]: every signed command, in order of sequence.
    streams: [Vec<SignedCommand>; 2],
}

/// It claims no node epoch. The caller must submit each command that it signs until that has an answer,
/// because the later ones of its stream wait for it.
pub struct DirectSigner {
    member: MemberId,
    endpoint: Endpoint,
    client: Client,
    state: Mutex<SignerState>,
}

/// Returns a group of `trades`, which have one date. Its conflicting rows dispute nothing.
pub fn build_row_group(
    trade_date: TradeDate,
    rows: impl Iterator<Item = (TradeId, TradeTerms)>,
) -> Command {
    let rows = Vec::from_iter(rows.map(|(trade_id, terms)| {
        let row = TermsRow::new(trade_id, terms, RequestVersion(0));
        Row::Terms(TermsRow { ignores_conflict: true, ..row })
    }));
    Command::SubmitRows(RowGroup::pack(trade_date, 0, rows.iter()))
}

/// Returns the acknowledgement of each row, or `None` for a deferred one.
pub fn list_acks(receipt: &Receipt) -> Result<Vec<Option<TradeAck>>> {
    let Receipt::Rows(results) = receipt else { bail!("a group of rows got {receipt:?}") };
    let convert_result = |result| match result {
        RowResult::Accepted { number, .. } => Some(TradeAck::Accepted(number)),
        RowResult::Duplicate(number) => Some(TradeAck::Duplicate(number)),
        RowResult::Rejected(rejection) => Some(TradeAck::Rejected(rejection)),
        RowResult::Deferred(_) => None,
    };
    results.iter().map(|result| Ok(convert_result(result?))).collect()
}

impl DirectSigner {
    pub fn new(member: MemberId, endpoint: Endpoint) -> Self {
        Self { member, client: endpoint.create_client(), endpoint, state: Mutex::default() }
    }

    /// Takes the next sequence of the command's stream. Without `version`, that is also its version.
    pub fn sign_command(
        &self,
        command: &Command,
        version: Option<RequestVersion>,
    ) -> SignedCommand {
        let state = &mut *self.state.lock();
        let stream = match command {
            Command::SubmitRows(_) => CommandStream::Trades,
            _ => CommandStream::Control,
        };
        let signed = &mut state.streams[stream as usize];
        let sequence = stream.compute_first_sequence(NodeEpoch(0)).max(1) + signed.len() as u64;
        let history_epoch = Some(state.history_epoch);
        let fields = CommandFields { history_epoch, version, ..CommandFields::default() };
        let payload = SignedCommand::encode_tagged_payload(command, &fields);
        let (network_id, signer) = (self.client.network_id(), Principal::Member(self.member));
        signed.push(SignedCommand::sign_payload(
            network_id,
            signer,
            sequence,
            payload,
            &self.endpoint.key,
        ));
        signed[signed.len() - 1].clone()
    }

    /// Returns `None` if a restore has made `signed` invalid.
    pub async fn submit_command(&self, signed: SignedCommand) -> Result<Option<Outcome>> {
        let outcome = self.client.submit_without_timeout(signed).await?;
        if outcome != Outcome::Rejected(Rejection::WrongHistoryEpoch) {
            return Ok(Some(outcome));
        }
        self.update_history_epoch().await.map(|()| None)
    }

    pub async fn execute_command(&self, command: &Command) -> Result<Outcome> {
        loop {
            if let Some(outcome) = self.submit_command(self.sign_command(command, None)).await? {
                return Ok(outcome);
            }
        }
    }

    /// `trades` are plain, and have one date. It sends a deferred row again until that has a final result.
    pub async fn submit_trades(&self, trades: &[SubmittedTrade]) -> Result<Vec<TradeAck>> {
        let mut acks = vec![None; trades.len()];
        loop {
            let indexes = Vec::from_iter((0..acks.len()).filter(|index| acks[*index].is_none()));
            let rows = indexes.iter().map(|index| (trades[*index].trade_id, trades[*index].terms));
            let outcome =
                self.execute_command(&build_row_group(trades[0].trade_date, rows)).await?;
            let Outcome::Applied(receipt) = outcome else { bail!("a group got {outcome:?}") };
            indexes
                .into_iter()
                .zip(list_acks(&receipt)?)
                .for_each(|(index, ack)| acks[index] = ack);
            if let Some(acks) = acks.iter().copied().collect() {
                return Ok(acks);
            }
            sleep_ms(DEFERRAL_RETRY_INTERVAL_MS).await;
        }
    }

    /// After a restore, submits the commands that the backup lacks. The new history epoch rejects them,
    /// which consumes their sequences.
    pub async fn resume_streams(&self) -> Result<()> {
        self.update_history_epoch().await?;
        let client = self.endpoint.create_client();
        let next_sequences =
            [client.get_identity().await?.next_sequence, client.get_trade_sequence().await?];
        let streams = self.state.lock().streams.clone();
        let lost =
            streams.into_iter().zip(next_sequences).flat_map(|(mut signed, next_sequence)| {
                signed.retain(|it| it.sequence >= next_sequence);
                signed
            });
        try_join_all(lost.map(|it| client.submit_without_timeout(it))).await?;
        Ok(())
    }

    async fn update_history_epoch(&self) -> Result<()> {
        let last_epoch = self.client.get_network().await?.epochs.last().map(|epoch| epoch.id);
        self.state.lock().history_epoch = last_epoch.unwrap_or_default();
        Ok(())
    }
}
