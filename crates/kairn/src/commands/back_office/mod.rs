//! A member's commands. They call the HTTP API of the member's node, which holds the key, the
//! outbox and the books.

mod agreements;
mod distribute;
mod events;
mod funding;
mod instruction_file;
mod instructions;
mod node_args;
mod optional_columns;
mod rate;
mod reports;
mod split;
mod standby;
mod statement;
mod submit;
mod submit_messages;
mod trade_instructions;

use crate::output::Output;
use instructions::{AssetAmountArgs, AssetArgs, AuthoriseArgs};
use kairn_member_api::types::InstructionKind;
use node_args::{NodeArgs, WithNode};
use trade_instructions::{TradeInstructionArgs, instruct_trades};

#[derive(Debug, clap::Subcommand)]
pub enum BackOfficeCommand {
    /// Member: submit the trades of a CSV file, or of message files. Safe to repeat with the same trade date
    Submit(WithNode<submit::SubmitArgs>),
    /// Member: look up one trade
    Trade(WithNode<reports::TradeArgs>),
    /// Member: list the unsettled trades, and why they rolled
    Pending(WithNode<reports::PendingArgs>),
    /// Member: list the due trades that did not settle, with their age and the party at fault
    Fails(WithNode<reports::PendingArgs>),
    /// Member: show balances and standing caps
    Balances(NodeArgs),
    /// Member: print the events after a cursor, or follow them
    Events(WithNode<events::EventsArgs>),
    /// Member: show the node's problems and what the next batch needs, or stop or resume funding
    Funding(WithNode<funding::FundingArgs>),
    /// Member: raise a standing cap, or authorise one batch
    Authorise(WithNode<AuthoriseArgs>),
    /// Member: cancel the part of a standing cap that is neither drawn nor reserved
    Revoke(WithNode<AssetArgs>),
    /// Member: redeem part of a balance
    Withdraw(WithNode<AssetAmountArgs>),
    /// Member: keep unsettled trades from settling: one, those of a file, or all with a counterparty
    Hold(WithNode<TradeInstructionArgs>),
    /// Member: lift one's own holds
    Release(WithNode<TradeInstructionArgs>),
    /// Member: agree to cancel unsettled trades. It needs both parties, unless a trade is unmatched
    Cancel(WithNode<TradeInstructionArgs>),
    /// Member: split a sale that has allows_partial into two trades, to deliver a part of it
    Split(WithNode<split::SplitArgs>),
    /// Paying agent: pay each holder of record of an instrument. Safe to repeat
    Distribute(WithNode<distribute::DistributeArgs>),
    /// Member: list or set the agreements under which others may submit trades with it
    Agreements(WithNode<agreements::AgreementsArgs>),
    /// Member: make the node replace its signing key
    RotateKey(NodeArgs),
    /// Member: make this node the active one. The member's other nodes can then no longer act
    Promote(WithNode<standby::PromoteArgs>),
    /// Member: write the node's unanswered trades, as a CSV file for `submit`
    Queued(NodeArgs),
    /// Member: write the statement of one day, as CSV, or with --json as a proof for `verify`
    Statement(WithNode<statement::StatementArgs>),
    /// Check a JSON statement against the replicas' signatures, offline
    Verify(statement::VerifyArgs),
}

pub fn run(command: BackOfficeCommand, output: Output) -> anyhow::Result<()> {
    use BackOfficeCommand::*;
    let instruct = |kind, command: WithNode<_>| {
        command.run(
            async |client, args, output| instruct_trades(client, kind, args, output).await,
            output,
        )
    };
    match command {
        Submit(it) => it.run(submit::submit_trades, output),
        Trade(it) => it.run(reports::show_trade, output),
        Pending(it) => it.run(reports::list_pending, output),
        Fails(it) => it.run(reports::list_fails, output),
        Balances(node) => node.run(reports::show_balances, output),
        Events(it) => it.run(events::list_events, output),
        Funding(it) => it.run(funding::show_funding, output),
        Authorise(it) => it.run(instructions::authorise_debit, output),
        Revoke(it) => it.run(instructions::revoke_cap, output),
        Withdraw(it) => it.run(instructions::withdraw_asset, output),
        Hold(it) => instruct(InstructionKind::Hold, it),
        Release(it) => instruct(InstructionKind::Release, it),
        Cancel(it) => instruct(InstructionKind::Cancel, it),
        Split(it) => it.run(split::split_trade, output),
        Distribute(it) => it.run(distribute::distribute_cash, output),
        Agreements(it) => it.run(agreements::update_agreements, output),
        RotateKey(node) => node.run(instructions::rotate_key, output),
        Promote(it) => it.run(standby::promote_node, output),
        Queued(node) => node.run(standby::list_queued, output),
        Statement(it) => it.run(statement::write_statement, output),
        Verify(args) => statement::verify_statement(args, output),
    }
}
