//! Reads the holders of an asset.

use futures::{StreamExt, stream::FuturesUnordered};
use kairn_protocol::{Answer, AssetId, HolderRecord, Query, RecordPoint};

use crate::{Client, ClientError};

impl Client {
    /// For the issuer of `asset` and its paying agent. A distribution pays by a stored record, so two replicas must
    /// give the same one, unless the network has only one. One replica answers for [`RecordPoint::Latest`].
    pub async fn read_holders(
        &self,
        asset: AssetId,
        batch: RecordPoint,
    ) -> Result<HolderRecord, ClientError> {
        if batch == RecordPoint::Latest {
            return self
                .query_holders(asset, batch)
                .await?
                .ok_or_else(|| build_missing_error(batch, 0));
        }
        // This updates the replica set.
        self.get_directory(u32::MAX, u32::MAX).await?;
        let replicas = self.list_replicas();
        let reads = replicas
            .iter()
            .map(|it| async move { self.with_replica(it.id).query_holders(asset, batch).await });
        let (mut reads, mut records) = (FuturesUnordered::from_iter(reads), Vec::new());
        let (mut missing_count, mut failure) = (0, None);
        while let Some(result) = reads.next().await {
            match result {
                Ok(Some(record)) if replicas.len() == 1 || records.contains(&record) => {
                    return Ok(record);
                }
                Ok(Some(record)) => records.push(record),
                Ok(None) => missing_count += 1,
                Err(error @ ClientError::PermissionDenied(_)) => failure = Some(error),
                Err(error) => _ = failure.get_or_insert(error),
            }
        }
        Err(match failure {
            _ if records.len() > 1 => {
                ClientError::InvalidResponse("the replicas give different holders".to_owned())
            }
            Some(error) if !records.is_empty() || missing_count <= replicas.len() / 2 => error,
            _ => build_missing_error(batch, records.len()),
        })
    }

    async fn query_holders(
        &self,
        asset: AssetId,
        batch: RecordPoint,
    ) -> Result<Option<HolderRecord>, ClientError> {
        let Answer::Holders(record) = self.query(&Query::Holders { asset, batch }).await? else {
            return Err(ClientError::InvalidResponse("expected Answer::Holders".to_owned()));
        };
        let is_consistent = |record: &HolderRecord| {
            let balances = record.balances.iter().map(|(_, balance)| u128::from(*balance));
            record.asset == asset && balances.sum::<u128>() == record.supply.into()
        };
        match record.as_ref().is_none_or(is_consistent) {
            true => Ok(record),
            false => Err(ClientError::InvalidResponse(
                "the balances do not sum to the asset's supply".to_owned(),
            )),
        }
    }
}

fn build_missing_error(batch: RecordPoint, copy_count: usize) -> ClientError {
    let subject = match batch {
        RecordPoint::Latest => "the last batch".to_owned(),
        RecordPoint::Id(batch_id) => format!("batch {batch_id}"),
        RecordPoint::LastOfDate(date) => format!("the last batch of {date}"),
    };
    ClientError::InvalidRequest(match copy_count {
        0 => format!(
            "no replica has a record of the holders after {subject}; records exist for each day's last batch in the \
             retention window, and for the batch that `kairn asset record` or `kairn asset block` printed, once it has settled"
        ),
        _ => format!(
            "only one replica has a record of the holders after {subject}, and two must agree; the others were rebuilt \
             since. For a distribution that has not begun, the issuer can request a new record with `kairn asset record`"
        ),
    })
}
