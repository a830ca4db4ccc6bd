//! Applies trades, deposits, instructions and the member's own commands.

use kairn_protocol::{
    AgreementLimit, AssetAmount, AssetId, Command, Instruction, Outcome, Receipt, RecordedCommand,
    Rejection, Trade, TradeAck, TradeId, TradeNumber,
};

use super::{PendingTrade, Replay};
use crate::verification::checker::{
    sums::sum_amounts,
    trade_index::{AcceptedTrade, hash_trade, hash_trade_id},
    verdict::check,
};

impl Replay {
    pub(super) fn add_trade(&mut self, id_hash: u128, trade: Trade, accepted_index: Option<u32>) {
        let (is_rolled, is_held, is_cancelled) = Default::default();
        let hash = hash_trade(id_hash, &trade);
        let pending =
            PendingTrade { trade, hash, accepted_index, is_rolled, is_held, is_cancelled };
        let is_new = self.pending.insert(trade.number, pending).is_none();
        let batch_id = self.last_frozen.next();
        check!(
            self.verdict,
            ExactlyOnce,
            is_new && trade.number.batch_id() == batch_id,
            "member {}: {trade:?} is repeated, or not of collecting batch {batch_id}",
            self.member
        );
        self.collected.push(trade.number);
    }

    pub(super) fn apply_deposits(&mut self, amounts: Vec<AssetAmount>) {
        for &AssetAmount { asset, amount } in &amounts {
            self.account.update_holding(asset, |holding| holding.balance += i128::from(amount));
        }
        self.history.deposits.extend(amounts);
    }

    pub(super) fn apply_instruction(
        &mut self,
        number: TradeNumber,
        instruction: Instruction,
        party: usize,
    ) {
        let pending = self.pending.get_mut(&number);
        check!(
            self.verdict,
            ExactlyOnce,
            pending.is_some(),
            "member {}: {instruction:?} applied to trade {number}, which is not pending",
            self.member
        );
        match (pending, instruction) {
            (None, _) => {}
            (Some(pending), Instruction::Cancel) => pending.is_cancelled[party] = true,
            (Some(pending), _) => pending.is_held[party] = instruction == Instruction::Hold,
        }
    }

    pub(super) fn apply_command(&mut self, recorded: RecordedCommand) -> anyhow::Result<()> {
        let (member, sequence) = (self.member, recorded.command.sequence);
        check!(
            self.verdict,
            CommandsOnce,
            self.sequences.insert(sequence) && sequence > self.fence_sequence,
            "member {member}: sequence {sequence} applied twice, or after a higher Fence"
        );
        let command = recorded.command.decode_command()?;
        match (&command, &recorded.outcome) {
            (Command::SubmitTrades(group), Outcome::Applied(Receipt::Trades(acks))) => {
                for (row, ack) in group.iter_rows().zip(acks.iter()) {
                    let row = row?;
                    let trade_id = TradeId::from_parts(&group.id_prefix, row.id_suffix);
                    if let (TradeAck::Accepted(number), Some(trade_id)) = (ack, trade_id) {
                        let trade = row.terms.to_trade(member, number);
                        let id_hash = hash_trade_id(&trade_id);
                        let accepted_index = self.history.accepted.len().try_into()?;
                        self.add_trade(id_hash, trade, Some(accepted_index));
                        self.history.accepted.push(AcceptedTrade::new(id_hash, &trade));
                    }
                }
                return Ok(());
            }
            (&Command::Withdraw(AssetAmount { asset, amount }), outcome) => {
                self.apply_withdrawal(asset, amount.into(), outcome);
            }
            (_, Outcome::Rejected(_) | Outcome::Refused(_)) => {}
            (Command::Fence, _) => self.fence_sequence = sequence,
            (Command::SetAgreements(agreements), _) => {
                for agreement in agreements {
                    match agreement.limit {
                        AgreementLimit::Revoked => self.submitters.remove(&agreement.submitter),
                        _ => self.submitters.insert(agreement.submitter),
                    };
                }
            }
            (Command::Authorise(increments), _) => {
                for (asset, amount) in sum_amounts(increments) {
                    self.account.update_holding(asset, |holding| holding.standing_cap += amount);
                }
            }
            (&Command::Revoke { asset }, Outcome::Applied(receipt)) => {
                let amount = self.account.get_holding(asset).standing_cap as u64;
                check!(
                    self.verdict,
                    Authorisation,
                    *receipt == Receipt::Revoked { amount },
                    "member {member}: Revoke returned {receipt:?}, expected {amount}"
                );
                self.account.update_holding(asset, |holding| holding.standing_cap = 0);
            }
            (Command::AuthoriseBatch(authorisation), _) => {
                let batch = self.open_batches.get_mut(&authorisation.batch_id);
                check!(
                    self.verdict,
                    Authorisation,
                    batch.is_some(),
                    "member {member}: batch {} was authorised while not open",
                    authorisation.batch_id
                );
                if let Some(batch) = batch {
                    batch.authorisation = Some(authorisation.clone());
                }
            }
            (&Command::Hold { trade }, _) => self.apply_instruction(trade, Instruction::Hold, 0),
            (&Command::Release { trade }, _) => {
                self.apply_instruction(trade, Instruction::Release, 0)
            }
            (&Command::Cancel { trade }, _) => {
                self.apply_instruction(trade, Instruction::Cancel, 0)
            }
            _ => {}
        }
        self.history.commands.push((command, recorded.outcome));
        Ok(())
    }

    fn apply_withdrawal(&mut self, asset: AssetId, amount: i128, outcome: &Outcome) {
        let holding = self.account.get_holding(asset);
        let available = holding.balance - holding.reserved;
        let expected = if amount <= available {
            Outcome::Applied(Receipt::Done)
        } else {
            self.verdict.add_count("withdrawals_rejected", 1);
            Outcome::Rejected(Rejection::InsufficientBalance { available: available as u64 })
        };
        check!(
            self.verdict,
            Balances,
            *outcome == expected,
            "member {}: withdrawal of {amount} got {outcome:?}, expected {expected:?}",
            self.member
        );
        if matches!(outcome, Outcome::Applied(_)) {
            self.account.update_holding(asset, |holding| holding.balance -= amount);
        }
    }
}
