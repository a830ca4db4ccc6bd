//! `account_events.csv`: merges what took effect in all streams into log order.

use std::path::Path;

use kairn_protocol::{
    AssetAmount, AssetId, BatchId, Command, Deposit, LogIndex, MemberId, Principal, Receipt,
};

use super::{OutputError, TableWriter, names::Names};

/// A log index, and a command's index within that entry.
pub(super) type LogPosition = (LogIndex, u32);

struct AccountEvent {
    position: LogPosition,
    action: &'static str,
    /// Absent for `settle`.
    account: Option<(MemberId, AssetAmount)>,
    batch_id: Option<BatchId>,
}

pub(super) struct AccountEventWriter {
    table: TableWriter,
    unwritten: Vec<AccountEvent>,
    written_count: u64,
    /// The deposits still to skip because they are opening balances.
    remaining_opening_count: usize,
}

impl AccountEventWriter {
    pub(super) fn create(
        output_directory: &Path,
        opening_balance_count: usize,
    ) -> Result<Self, OutputError> {
        let header = "sequence,action,member,asset,amount,batch_id";
        Ok(Self {
            table: TableWriter::create(output_directory, "account_events.csv", header)?,
            unwritten: Vec::new(),
            written_count: 0,
            remaining_opening_count: opening_balance_count,
        })
    }

    /// Records a command that applied.
    pub(super) fn record_command(
        &mut self,
        position: LogPosition,
        signer: Principal,
        command: &Command,
        receipt: &Receipt,
    ) {
        let mut push_event = |action, member, asset, amount, batch_id| {
            let account = Some((member, AssetAmount { asset, amount }));
            self.unwritten.push(AccountEvent { position, action, account, batch_id });
        };
        match (signer, command, receipt) {
            (_, Command::Deposit(deposits), _) => {
                let opening_count = self.remaining_opening_count.min(deposits.len());
                self.remaining_opening_count -= opening_count;
                for Deposit { member, asset, amount } in &deposits[opening_count..] {
                    push_event("deposit", *member, *asset, *amount, None);
                }
            }
            (Principal::Member(member), Command::Authorise(increments), _) => {
                for AssetAmount { asset, amount } in increments {
                    push_event("authorise", member, *asset, *amount, None);
                }
            }
            (Principal::Member(member), Command::Withdraw(withdrawal), _) => {
                push_event("withdraw", member, withdrawal.asset, withdrawal.amount, None);
            }
            (Principal::Member(member), Command::Revoke { asset }, Receipt::Revoked { amount }) => {
                push_event("revoke", member, *asset, *amount, None);
            }
            (Principal::Member(member), Command::AuthoriseBatch(answer), _) => {
                let batch_id = Some(answer.batch_id);
                push_event("authorise_batch", member, AssetId::CASH, answer.cash_cap, batch_id);
            }
            _ => {}
        }
    }

    pub(super) fn record_settle(&mut self, log_index: LogIndex, batch_id: BatchId) {
        let (position, batch_id) = ((log_index, 0), Some(batch_id));
        self.unwritten.push(AccountEvent { position, action: "settle", account: None, batch_id });
    }

    /// Writes the events up to `log_index`, which every stream has reached, except those of
    /// batches after `last_batch`.
    pub(super) fn write_through(
        &mut self,
        log_index: LogIndex,
        last_batch: BatchId,
        names: &Names,
    ) -> Result<(), OutputError> {
        self.unwritten.sort_by_key(|event| event.position);
        let count = self.unwritten.partition_point(|event| event.position.0 <= log_index);
        for event in self.unwritten.drain(..count).filter(|it| it.batch_id <= Some(last_batch)) {
            self.written_count += 1;
            let row = self.table.push_integer(self.written_count).push_name(event.action);
            match event.account {
                Some((member, AssetAmount { asset, amount })) => row
                    .push_name(names.get_bic(member))
                    .push_name(names.get_asset_name(asset))
                    .push_integer(amount),
                None => row.push_name("").push_name("").push_name(""),
            };
            match event.batch_id {
                Some(batch_id) => row.push_integer(batch_id.0).end_row()?,
                None => row.push_name("").end_row()?,
            }
        }
        Ok(())
    }

    pub(super) fn finish(self) -> Result<(), OutputError> {
        self.table.finish()
    }
}
