//! `kairn holders`: each balance of one asset after a final batch, and the pending trades in it.

use anyhow::Context;
use kairn_client::DirectoryCache;
use kairn_member_api::types::Holders;
use kairn_protocol::{BatchId, Capability, RecordPoint, TradeDate};

use super::operator::rules::require_capability;
use crate::{
    names::resolve_asset,
    output::{Output, format_flag, format_optional, format_table},
    session::{SessionArgs, choose_issuer_role},
};

#[derive(Debug, clap::Args)]
pub struct HoldersArgs {
    /// The currency code or an ISIN
    asset: String,
    #[command(flatten)]
    record: RecordArgs,
    #[command(flatten)]
    session: SessionArgs,
}

#[derive(Debug, clap::Args)]
#[group(multiple = false)]
pub struct RecordArgs {
    /// The record batch: a day's last, or the one that `kairn asset record` or `block` printed
    #[arg(long, value_name = "N")]
    batch: Option<u64>,
    /// The record date, which stands for its last batch
    #[arg(long, value_name = "YYYY-MM-DD")]
    date: Option<TradeDate>,
}

impl RecordArgs {
    pub fn to_record_point(&self) -> RecordPoint {
        let batch = self.batch.map(|batch_id| RecordPoint::Id(BatchId(batch_id)));
        batch.or(self.date.map(RecordPoint::LastOfDate)).unwrap_or(RecordPoint::Latest)
    }
}

pub fn list_holders(args: HoldersArgs, output: Output) -> anyhow::Result<()> {
    crate::block_on(async {
        let (client, cache) = (
            args.session.create_client(choose_issuer_role(&args.asset))?,
            DirectoryCache::default(),
        );
        require_capability(&client, Capability::AssetServicing).await?;
        let asset = resolve_asset(&*cache.refresh(&client).await?, &args.asset)?;
        let record = client.read_holders(asset, args.record.to_record_point()).await?;
        let holders = Holders::from_record(&*cache.refresh(&client).await?, &record);
        let holders = holders.context("the record names an unknown member")?;
        output.print(&holders, || format_holders(&holders))
    })
}

fn format_holders(
    Holders { asset, batch_id, business_date, supply, holders, pending_trades }: &Holders,
) -> String {
    let balances = holders.iter().map(|it| [it.member.clone(), it.balance.to_string()]);
    let trades = pending_trades.iter().map(|it| {
        [
            it.trade_number.to_string(),
            it.sender.clone(),
            it.receiver.clone(),
            it.quantity.to_string(),
            format_optional(it.settlement_date.as_ref()),
            format_flag(it.is_due),
        ]
    });
    let trades = match pending_trades.is_empty() {
        true => "no pending trades".to_owned(),
        false => format_table(
            [">pending trade", "from", "to", ">quantity", "settlement date", "due"],
            trades,
        ),
    };
    let balances = format_table(["holder", ">balance"], balances);
    format!(
        "{asset} after batch {batch_id} of {business_date}: supply {supply}\n\n{balances}\n{trades}"
    )
}
