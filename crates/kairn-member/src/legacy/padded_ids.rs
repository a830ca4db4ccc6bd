//! Refuses the trade dates on which release 0.4.0 may have accepted an id such as `"T1 "`.
//!
//! The API rejects that spelling. The ledger has only a hash of each id, so it would accept the
//! corrected `"T1"` as a second trade.

use kairn_client::{Client, ClientError};
use kairn_protocol::{Answer, Capability, Genesis, Query, Rules, TradeDate};

use crate::{
    MemberError, archive::ignore_corruption, context::Context, continuity::retry_query, disk::Disk,
};

/// Release 0.4.0 cannot run under rules that have it.
const STRICT_IDS_CAPABILITY: Capability = Capability::Matching;

pub fn can_have_padded_ids(genesis: &Genesis) -> bool {
    !Rules::new(genesis.rules_version).has(STRICT_IDS_CAPABILITY)
}

/// Returns the last trade date that can have such an id, unless the retention window has passed it.
pub async fn find_last_padded_date(
    context: &Context,
    genesis: &Genesis,
) -> Result<Option<TradeDate>, MemberError> {
    if !can_have_padded_ids(genesis) {
        return Ok(None);
    }
    let (client, now_ms) = (&context.client, context.disk.environment.get_time_ms());
    let network = retry_query(|| client.get_network()).await?;
    let activation_ms = match find_activation_time_ms(client).await? {
        None => context.disk.run(find_statement_time_ms).await?,
        time_ms => time_ms,
    };
    let activation_ms = activation_ms.unwrap_or(network.time_ms.max(now_ms));
    // A batch accepts the date after its own.
    let last_date = TradeDate(TradeDate::from_time_ms(activation_ms).0.saturating_add(1));
    // A ledger's clock that is ahead may be rewound.
    let retention_days = context.directory.get().parameters().retention_days;
    let local_floor = TradeDate(TradeDate::from_time_ms(now_ms).0.saturating_sub(retention_days));
    Ok((last_date >= network.retention_floor.min(local_floor)).then_some(last_date))
}

/// Returns the close of the first batch with [`STRICT_IDS_CAPABILITY`], unless it is unsettled or lost.
async fn find_activation_time_ms(client: &Client) -> Result<Option<u64>, ClientError> {
    let Answer::Activations(activations) =
        retry_query(|| client.query(&Query::Activations)).await?
    else {
        return Ok(None);
    };
    let mut activations = activations.into_iter();
    let first = activations.find(|(_, version)| Rules::new(*version).has(STRICT_IDS_CAPABILITY));
    let Some((batch_id, _)) = first else { return Ok(None) };
    let certificate = client.get_batch(batch_id).await.ok().flatten().and_then(|it| it.certificate);
    Ok(certificate.map(|certificate| certificate.result.close_time_ms))
}

/// Returns an upper bound of the activation time: a close on the first date that has a stored statement
/// with [`STRICT_IDS_CAPABILITY`].
fn find_statement_time_ms(disk: &Disk) -> Result<Option<u64>, MemberError> {
    for date in disk.list_dates()? {
        let Some(batch_id) = disk.list_batches(date)?.pop() else { continue };
        let Some(record) = ignore_corruption(disk.read_statement(date, batch_id))? else {
            continue;
        };
        let result = &record.certified.certificate.result;
        if Rules::new(result.rules_version).has(STRICT_IDS_CAPABILITY) {
            return Ok(Some(result.close_time_ms));
        }
    }
    Ok(None)
}

/// `last_padded_date` is the result of [`find_last_padded_date`].
pub fn check_trade_date(
    trade_date: TradeDate,
    last_padded_date: Option<TradeDate>,
) -> Result<(), MemberError> {
    match last_padded_date {
        Some(last_date) if trade_date <= last_date => {
            Err(MemberError::PaddedIdsPossible(last_date))
        }
        _ => Ok(()),
    }
}
