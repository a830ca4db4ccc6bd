//! Checks the promises against the [`Record`] of a run in which every trade has reached its end.

use std::collections::BTreeMap;

use kairn_member::TradeOutcome;
use kairn_protocol::*;

use super::record::{Booking, Record};
use crate::simulation::{
    Check,
    failure::{Verdict, require},
};

/// Non-zero amounts per asset.
pub(super) type Amounts = BTreeMap<AssetId, i128>;

fn sum_amounts(items: impl IntoIterator<Item = (AssetId, i128)>) -> Amounts {
    let mut sums = Amounts::new();
    items.into_iter().for_each(|(asset, amount)| *sums.entry(asset).or_default() += amount);
    sums.retain(|_, sum| *sum != 0);
    sums
}

/// Returns the net of `member` over the trades of `booking` whose outcome `is_included`.
fn compute_net(
    member: MemberId,
    booking: &Booking,
    is_included: fn(TradeOutcome) -> bool,
) -> Amounts {
    let trades = booking.trades.values().filter(|(_, outcome)| is_included(*outcome));
    sum_amounts(trades.flat_map(|(trade, _)| {
        let sign = if trade.buyer == member { 1 } else { -1 };
        let (quantity, amount) = (i128::from(trade.quantity), i128::from(trade.amount));
        [(trade.instrument, sign * quantity), (AssetId::CASH, -sign * amount)]
    }))
}

fn compute_settled_net(member: MemberId, booking: &Booking) -> Amounts {
    compute_net(member, booking, |outcome| outcome == TradeOutcome::Settled)
}

/// Checks all batches through `last_batch`, and returns each member's balances after it.
pub(super) fn check_promises(
    record: &Record,
    members: &[MemberId],
    last_batch: BatchId,
) -> Verdict<Vec<Amounts>> {
    record.trades.values().try_for_each(|trade| check_trade(record, trade, last_batch))?;
    check_requests(record)?;
    for batch_id in (1..=last_batch.0).map(BatchId) {
        check_positions(record, members, batch_id)?;
        members.iter().try_for_each(|member| check_transfers(record, *member, batch_id))?;
    }
    members.iter().map(|member| check_account(record, *member)).collect()
}

/// A trade is in the batch that acknowledged it, rolls any number of times, and ends exactly once.
fn check_trade(record: &Record, trade: &Trade, last_batch: BatchId) -> Verdict {
    let mut outcomes = Vec::new();
    for batch_id in (1..=last_batch.0).map(BatchId) {
        let [for_buyer, for_seller] = [trade.buyer, trade.seller].map(|party| {
            let entry = record.bookings[&(batch_id, party)].trades.get(&trade.number);
            // The parties see different reasons for one roll.
            entry.map(|(booked, outcome)| {
                (
                    booked,
                    Some(*outcome).filter(|outcome| !matches!(outcome, TradeOutcome::Rolled(_))),
                )
            })
        });
        require!(
            AtomicSettlement,
            for_buyer == for_seller,
            "in batch {batch_id} the buyer booked {for_buyer:?}, the seller {for_seller:?}"
        );
        if let Some((booked, end)) = for_buyer {
            require!(ExactlyOnce, booked == trade, "{trade:?} was booked as {booked:?}");
            outcomes.push((batch_id, end));
        }
    }
    let is_valid = outcomes.first().is_some_and(|(batch, _)| *batch == trade.number.batch_id())
        && outcomes.iter().position(|(_, end)| end.is_some()) == Some(outcomes.len() - 1);
    require!(ExactlyOnce, is_valid, "{trade:?} has the outcomes {outcomes:?}");
    Ok(())
}

/// Each answered request is in its member's stream with that answer, and none is there twice.
fn check_requests(record: &Record) -> Verdict {
    let mut recorded = Vec::new();
    for ((member, _), (_, entry)) in &record.commands {
        recorded.push((*member, decode_command(entry)?, &entry.outcome));
    }
    let (answered, unanswered): (Vec<_>, Vec<_>) =
        record.requests.iter().partition(|request| request.outcome.is_some());
    for request in answered.into_iter().chain(unanswered) {
        let index = recorded.iter().position(|(member, command, outcome)| {
            (*member, command) == (request.member, &request.command)
                && request.outcome.as_ref().is_none_or(|answer| answer == *outcome)
        });
        let is_found = index.map(|index| recorded.swap_remove(index)).is_some();
        require!(
            ExactlyOnce,
            is_found || request.outcome.is_none(),
            "the stream of member {} lacks {:?} with {:?}",
            request.member,
            request.command,
            request.outcome
        );
    }
    // A node sends commands of the other kinds by itself.
    let repeated = recorded.iter().find(|(_, command, _)| {
        matches!(command, Command::Withdraw(_) | Command::Authorise(_) | Command::Revoke { .. })
    });
    require!(ExactlyOnce, repeated.is_none(), "{repeated:?} was recorded more often than sent");
    Ok(())
}

fn decode_command(recorded: &RecordedCommand) -> Verdict<Command> {
    recorded.command.decode_command().map_err(|error| Check::ExactlyOnce.to_failure(error))
}

/// The funding calls equal the members' own nets, sum to zero, and are what was certified.
fn check_positions(record: &Record, members: &[MemberId], batch_id: BatchId) -> Verdict {
    let (mut all_positions, mut call_digests) = (Vec::new(), Vec::new());
    for &member in members {
        let called = &record.calls[&(batch_id, member)].positions;
        let positions = sum_amounts(called.iter().map(|position| (position.asset, position.net)));
        let booking = &record.bookings[&(batch_id, member)];
        let net = compute_net(member, booking, |outcome| outcome != TradeOutcome::Cancelled);
        require!(
            FrozenPositions,
            positions == net,
            "member {member} was called for {positions:?} in batch {batch_id}, expected {net:?}"
        );
        all_positions.extend(positions);
        call_digests.push(compute_call_digest(batch_id, member, called));
    }
    let sums = sum_amounts(all_positions);
    require!(FrozenPositions, sums.is_empty(), "the positions of batch {batch_id} sum to {sums:?}");
    let salts = members.iter().map(|member| record.bookings[&(batch_id, *member)].statement_salt);
    let is_certified = compute_positions_digest(compute_batch_salt(salts), &call_digests)
        == record.positions_digests[&batch_id];
    require!(FrozenPositions, is_certified, "batch {batch_id} certified other positions");
    Ok(())
}

/// The transfers of `member` carry out exactly its settled trades, and each has its other half.
fn check_transfers(record: &Record, member: MemberId, batch_id: BatchId) -> Verdict {
    let booking = &record.bookings[&(batch_id, member)];
    let moved = sum_amounts(booking.transfers.iter().map(|item| (item.asset, item.amount.into())));
    let expected = compute_settled_net(member, booking);
    require!(
        AtomicSettlement,
        moved == expected,
        "batch {batch_id} moved {moved:?} for member {member}, expected {expected:?}"
    );
    for transfer in &booking.transfers {
        let mirror =
            StatementTransfer { counterparty: member, amount: -transfer.amount, ..*transfer };
        let is_mirrored =
            record.bookings[&(batch_id, transfer.counterparty)].transfers.contains(&mirror);
        require!(
            AtomicSettlement,
            is_mirrored,
            "only member {member} has {transfer:?} in batch {batch_id}"
        );
    }
    Ok(())
}

/// A member's balances and authorisations, from its own commands and bookings in log order.
#[derive(Default)]
struct Account {
    balances: Amounts,
    standing_caps: Amounts,
    batch_authorisations: BTreeMap<BatchId, Vec<BatchAuthorisation>>,
}

impl Account {
    fn apply_command(&mut self, command: Command, receipt: &Receipt) {
        match (command, receipt) {
            (Command::Withdraw(item), _) => {
                add_amount(&mut self.balances, item.asset, -i128::from(item.amount))
            }
            (Command::Authorise(items), _) => {
                items.iter().for_each(|item| {
                    add_amount(&mut self.standing_caps, item.asset, item.amount.into())
                });
            }
            (Command::Revoke { asset }, Receipt::Revoked { amount }) => {
                add_amount(&mut self.standing_caps, asset, -i128::from(*amount));
            }
            (Command::AuthoriseBatch(authorisation), _) => {
                self.batch_authorisations
                    .entry(authorisation.batch_id)
                    .or_default()
                    .push(authorisation);
            }
            _ => {}
        }
    }

    fn apply_batch(&mut self, batch_id: BatchId, net: Amounts) {
        let authorisations = self.batch_authorisations.remove(&batch_id).unwrap_or_default();
        for (asset, amount) in net {
            // The simulated members cap no delivery.
            let batch_caps = authorisations.iter().map(|authorisation| match asset {
                AssetId::CASH => authorisation.cash_cap,
                _ => u64::MAX,
            });
            let standing_draw = (-amount - i128::from(batch_caps.max().unwrap_or(0))).max(0);
            add_amount(&mut self.standing_caps, asset, -standing_draw);
            add_amount(&mut self.balances, asset, amount);
        }
    }
}

fn add_amount(amounts: &mut Amounts, asset: AssetId, amount: i128) {
    *amounts.entry(asset).or_default() += amount;
}

/// One step of an [`Account`]. Within a log entry deposits come first, since their order among its
/// commands is not visible to the member.
enum Step<'a> {
    Deposit(&'a [AssetAmount]),
    Command(&'a RecordedCommand),
    Batch(BatchId, &'a Booking),
}

/// No balance or standing cap of `member` is ever negative. Returns its final balances.
fn check_account(record: &Record, member: MemberId) -> Verdict<Amounts> {
    let mut steps = Vec::new();
    for ((_, log_index), amounts) in record.credits.range((member, 0)..=(member, LogIndex::MAX)) {
        steps.push(((*log_index, None), Step::Deposit(amounts)));
    }
    for (_, (log_index, entry)) in record.commands.range((member, 0)..=(member, u64::MAX)) {
        steps.push(((*log_index, Some(entry.index_in_entry)), Step::Command(entry)));
    }
    for ((batch_id, _), booking) in record.bookings.iter().filter(|((_, id), _)| *id == member) {
        steps.push(((booking.log_index, None), Step::Batch(*batch_id, booking)));
    }
    steps.sort_by_key(|(order, _)| *order);

    let (mut account, mut credited) = (Account::default(), Vec::new());
    for ((log_index, _), step) in steps {
        match step {
            Step::Deposit(amounts) => {
                amounts.iter().for_each(|item| {
                    add_amount(&mut account.balances, item.asset, item.amount.into())
                });
                credited.extend(amounts.iter().map(|item| (item.asset, i128::from(item.amount))));
            }
            Step::Command(entry) => {
                if let Outcome::Applied(receipt) = &entry.outcome {
                    account.apply_command(decode_command(entry)?, receipt);
                }
            }
            Step::Batch(batch_id, booking) => {
                account.apply_batch(batch_id, compute_settled_net(member, booking))
            }
        }
        let Account { balances, standing_caps, .. } = &account;
        require!(
            Authorisation,
            balances.values().chain(standing_caps.values()).all(|amount| *amount >= 0),
            "at log index {log_index} member {member} has {balances:?}, with caps {standing_caps:?}"
        );
    }
    let deposits = record.deposits.iter().filter(|deposit| deposit.member == member);
    let expected = sum_amounts(deposits.map(|deposit| (deposit.asset, deposit.amount.into())));
    let credited = sum_amounts(credited);
    require!(
        ExactlyOnce,
        credited == expected,
        "member {member} was credited {credited:?}, expected {expected:?}"
    );
    Ok(sum_amounts(account.balances))
}
