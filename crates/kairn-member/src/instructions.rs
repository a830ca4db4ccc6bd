//! Holds, releases and cancels trades, whether the network has accepted them or not.

use futures::{StreamExt, TryStreamExt, stream};
use kairn_client::ClientError;
use kairn_outbox::RequestStart;
use kairn_protocol::{
    Command, Instruction, InstructionOutcome, Receipt, RequestKey, TradeDate, TradeId,
    TradeInstruction, TradeNumber, TradeReference,
};

use crate::{BookedTrade, Books, MemberError, context::Context};

/// This many of the longest items fit one command.
pub const MAX_KEYED_INSTRUCTIONS: usize = 4096;
/// Few, because an authorisation has to wait for them.
const MAX_COMMANDS_IN_FLIGHT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct InstructedTrade {
    pub trade_date: TradeDate,
    pub trade_id: TradeId,
    /// Selects a pending child of the trade with that date and id.
    pub child: Option<TradeNumber>,
}

impl InstructedTrade {
    pub fn new(trade_date: TradeDate, trade_id: TradeId) -> Self {
        Self { trade_date, trade_id, child: None }
    }
}

impl From<&BookedTrade> for InstructedTrade {
    fn from(trade: &BookedTrade) -> Self {
        Self {
            child: trade.link.map(|_| trade.number),
            ..Self::new(trade.trade_date, trade.trade_id)
        }
    }
}

/// `None` is a cancellation that a later request has superseded.
type Item = Option<(TradeReference, TradeInstruction)>;

/// A number also finds a trade whose date has left the retention window.
fn create_item(
    books: &Books,
    InstructedTrade { trade_date, trade_id, child }: InstructedTrade,
    instruction: Instruction,
) -> (TradeReference, TradeInstruction) {
    // The ledger applies an instruction for a split trade to its descendants.
    let family = books.iter_family(trade_date, trade_id.compute_key());
    // Every descendant has the root's digest, and a child that was split again may have left the books.
    let pending = family.map(|pending| pending.trade.number).min();
    let number = child.or_else(|| Some(books.find_root(pending?)?.number));
    let instruction = match instruction {
        Instruction::Hold => TradeInstruction::Hold,
        Instruction::Release => TradeInstruction::Release {
            accepted_terms: pending.and_then(|number| books.compute_terms_digest(number)),
        },
        Instruction::Cancel => TradeInstruction::Cancel,
    };
    (number.map_or(TradeReference::Id(trade_date, trade_id), TradeReference::Number), instruction)
}

fn get_cancelled_number(item: &Item) -> Option<TradeNumber> {
    match item {
        Some((TradeReference::Number(number), TradeInstruction::Cancel)) => Some(*number),
        _ => None,
    }
}

impl Context {
    /// Returns one outcome for each of `trades`. With `key`, they are at most [`MAX_KEYED_INSTRUCTIONS`].
    pub(crate) async fn instruct_trades(
        &self,
        instruction: Instruction,
        trades: &[InstructedTrade],
        key: Option<RequestKey>,
        start: RequestStart,
    ) -> Result<Vec<InstructionOutcome>, MemberError> {
        assert!(key.is_none() || trades.len() <= MAX_KEYED_INSTRUCTIONS, "a key names one command");
        self.role.check_active()?;
        if instruction == Instruction::Release {
            self.order
                .record_releases(&start, trades.iter().map(|it| (it.trade_date, it.trade_id)))?;
        }
        let commands = (trades.chunks(MAX_KEYED_INSTRUCTIONS))
            .map(|trades| self.send_instructions(instruction, trades, key, start));
        stream::iter(Vec::from_iter(commands)).buffered(MAX_COMMANDS_IN_FLIGHT).try_concat().await
    }

    async fn send_instructions(
        &self,
        instruction: Instruction,
        trades: &[InstructedTrade],
        key: Option<RequestKey>,
        start: RequestStart,
    ) -> Result<Vec<InstructionOutcome>, MemberError> {
        let items = self.create_items(instruction, trades, start).await?;
        let command = Command::InstructTrades(items.iter().flatten().copied().collect());
        let receipt = match key {
            _ if items.iter().any(Option::is_some) => {
                self.execute_back_office_command(command, key, start).await?
            }
            None => Receipt::InstructionOutcomes(Vec::new()),
            // An earlier attempt may have applied since the caller looked for its result.
            Some(key) => self.find_result(key).await?.ok_or(MemberError::RequestSuperseded)?,
        };
        let Receipt::InstructionOutcomes(outcomes) = receipt else {
            return Err(
                ClientError::InvalidResponse(format!("instructions got {receipt:?}")).into()
            );
        };
        if outcomes.len() == items.len() {
            return Ok(outcomes);
        }
        let mut outcomes = outcomes.into_iter();
        let outcomes = items.iter().map(|item| item.and_then(|_| outcomes.next()));
        Ok(outcomes.map(|outcome| outcome.unwrap_or(InstructionOutcome::Superseded)).collect())
    }

    /// The ledger keeps no version of a cancellation, which must not apply to a trade that the back office has
    /// submitted or released since.
    async fn create_items(
        &self,
        instruction: Instruction,
        trades: &[InstructedTrade],
        start: RequestStart,
    ) -> Result<Vec<Item>, MemberError> {
        let (version, mut selected) =
            (self.order.get_version(&start)?, Vec::from_iter(trades.iter().copied().map(Some)));
        if instruction == Instruction::Cancel && self.order.has_later_submission(&start)? {
            // In this order, a row that is accepted meanwhile is in the outbox or in the books.
            for trade in &mut selected {
                trade.take_if(|trade| {
                    let variants =
                        self.outbox.read(|it| it.list_variants(trade.trade_id.compute_key()));
                    variants.iter().any(|it| it.0 == trade.trade_date && it.1 > version)
                });
            }
            self.wait_for_log_end().await?;
        }
        let create_items = move |books: &Books| {
            let items = selected.into_iter().map(|it| Some(create_item(books, it?, instruction)));
            let items = Vec::from_iter(items);
            let is_later = |it: &TradeNumber| books.get_submission_version(*it) > Some(version);
            let later = items.iter().filter_map(get_cancelled_number).filter(is_later).collect();
            (items, later)
        };
        let (mut items, mut later_numbers) = self.look_up_trades(trades.len(), create_items).await;
        self.order.remove_earlier_matches(&mut later_numbers, version);
        for (item, trade) in
            items.iter_mut().zip(trades).filter(|_| instruction == Instruction::Cancel)
        {
            if get_cancelled_number(item).is_some_and(|it| later_numbers.contains(&it))
                || self.order.has_later_release(&start, (trade.trade_date, trade.trade_id))?
            {
                *item = None;
            }
        }
        if instruction == Instruction::Release {
            self.remove_unseen_terms(&mut items, trades, start)?;
        }
        Ok(items)
    }

    /// A release that began before the counterparty's trade arrived meant the member's own row. It must not end that
    /// row's dispute.
    fn remove_unseen_terms(
        &self,
        items: &mut [Item],
        trades: &[InstructedTrade],
        start: RequestStart,
    ) -> Result<(), MemberError> {
        let Some(first_number) = self.order.find_first_unread_trade(&start)? else { return Ok(()) };
        for (item, InstructedTrade { trade_date, trade_id, .. }) in items.iter_mut().zip(trades) {
            let key = trade_id.compute_key();
            // In this order, a row that is rejected meanwhile is found.
            if let Some((
                TradeReference::Number(number),
                TradeInstruction::Release { accepted_terms },
            )) = item
                && *number >= first_number
                && (self.outbox.list_queued_dates(key).contains(trade_date)
                    || self.order.has_later_rejection(&start, *trade_date, key)?)
            {
                *accepted_terms = None;
            }
        }
        Ok(())
    }
}
