//! All members together, and the operator who closes their batches.

use std::{convert::Infallible, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use kairn_client::Client;
use kairn_protocol::{BatchId, Command, TradeAck, TradeDate};
use kairn_replica::Faults;

use tokio::task::JoinSet;

use super::{Calendar, HistoryPlan, REPLICA, member::Member, report::Resubmissions};
use crate::{
    DEALER, RunPlan, Workload,
    clock::{Poller, get_unix_time},
    driver::*,
    process::LocalCluster,
};

const BATCH_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) struct Market {
    pub members: Vec<Arc<Member>>,
    pub workload: Workload,
    pub auditor: Client,
    pub collecting_batch: BatchId,
    pub accepted_count: u64,
    operator: Client,
    calendar: Calendar,
    retention_days: u16,
    control_file: PathBuf,
}

impl Market {
    /// Also returns the tasks that read the members' streams, which end only with an error.
    pub async fn connect(
        cluster: &LocalCluster,
        plan: &HistoryPlan,
        run_plan: &RunPlan,
    ) -> Result<(Self, JoinSet<Result<Infallible>>)> {
        let (scenario, workload) = (&run_plan.scenario, run_plan.get_workload());
        let workload = workload.context("the plan has no generated workload")?.clone();
        let layout = &cluster.layout;
        let today = TradeDate::from_time_ms(layout.load_network()?.genesis.time_ms);
        let calendar = Calendar {
            first_date: TradeDate(today.0 + 1),
            day_count: plan.day_count,
            batches_per_day: plan.batches_per_day,
        };
        layout.sign_agreements(run_plan, scenario.iter_member_ids().collect()).await?;
        let members = scenario.iter_member_ids().zip(&scenario.members).map(|(id, member)| {
            let client = layout.create_member_client(&member.bic)?;
            anyhow::Ok(Arc::new(Member::new(id, client, workload.clone(), calendar)))
        });
        let members = members.collect::<Result<Vec<_>>>()?;
        let event_consumers =
            members.clone().into_iter().map(async |member| member.consume_events().await);
        let event_consumers = event_consumers.collect();
        let market = Self {
            members,
            workload,
            auditor: cluster.create_endpoint(Host::Role(AUDITOR))?.create_client(),
            collecting_batch: BatchId::FIRST,
            accepted_count: 0,
            operator: cluster.create_endpoint(Host::Role(OPERATOR))?.create_client(),
            calendar,
            retention_days: run_plan.parameters.retention_days,
            control_file: layout.get_fault_control_file(REPLICA),
        };
        Ok((market, event_consumers))
    }

    async fn run_on_members<T, F>(&self, task: impl Fn(Arc<Member>) -> F) -> Result<Vec<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let tasks: JoinSet<_> = self.members.iter().cloned().map(task).collect();
        tasks.join_all().await.into_iter().collect()
    }

    /// Returns once the batch has frozen, so that it settles while the next one collects.
    pub async fn play_batch(&mut self) -> Result<()> {
        let batch_id = self.collecting_batch;
        self.move_clock()?;
        let submit = |member: Arc<Member>| async move { member.submit_batch(batch_id).await };
        self.accepted_count += self.run_on_members(submit).await?.iter().sum::<u64>();
        // In real time too, a batch is final long before the next one closes.
        self.wait_for_settlement().await?;
        self.freeze_batch().await
    }

    /// Sets the replica's clock to the close of the collecting batch.
    fn move_clock(&self) -> Result<()> {
        let close_ms = self.calendar.compute_close_ms(self.collecting_batch);
        let clock_offset_ms = close_ms.saturating_sub(get_unix_time().as_millis() as u64);
        let faults = Faults { clock_offset_ms, ..Faults::default() };
        Ok(kairn_api::save_toml(&self.control_file, &faults)?)
    }

    pub async fn freeze_batch(&mut self) -> Result<()> {
        let batch_id = self.collecting_batch;
        let first_close_ms = self.calendar.compute_close_ms(batch_id);
        self.operator.execute(&Command::SetSchedule { first_close_ms }).await?;
        let poller = Poller::new(format!("batch {batch_id} freezes"), BATCH_TIMEOUT);
        while self.operator.get_status().await?.pipeline.last_frozen < batch_id {
            poller.wait_for_retry().await?;
        }
        self.collecting_batch = batch_id.next();
        Ok(())
    }

    fn get_last_frozen(&self) -> BatchId {
        BatchId(self.collecting_batch.0 - 1)
    }

    /// Waits until every member has the statement of every frozen batch.
    pub async fn wait_for_settlement(&self) -> Result<()> {
        let batch_id = self.get_last_frozen();
        for member in &self.members {
            let mut progress = member.progress.subscribe();
            let settled = progress.wait_for(|progress| progress.settled_batch >= batch_id);
            tokio::time::timeout(BATCH_TIMEOUT, settled)
                .await
                .with_context(|| format!("batch {batch_id} did not settle"))??;
        }
        Ok(())
    }

    pub fn count_received(&self) -> u64 {
        self.members.iter().map(|member| member.progress.borrow().received_count).sum()
    }

    fn compute_retention_floor(&self) -> TradeDate {
        TradeDate(self.calendar.compute_date(self.get_last_frozen()).0 - self.retention_days)
    }

    /// Returns the frozen batches whose trade ids are still de-duplicated, oldest first.
    pub fn list_retained_batches(&self) -> Vec<BatchId> {
        let floor = self.compute_retention_floor();
        let batches = (1..self.collecting_batch.0).map(BatchId);
        batches.filter(|batch_id| self.calendar.compute_date(*batch_id) >= floor).collect()
    }

    /// Makes every member submit again a sample of each day so far. Each call takes other batches.
    pub async fn check_resubmissions(&self) -> Result<Resubmissions> {
        let (floor, batches_per_day) =
            (self.compute_retention_floor(), self.calendar.batches_per_day);
        let last_batch = self.get_last_frozen().0;
        let first_batch = 1 + (last_batch + 7 * (last_batch / batches_per_day)) % batches_per_day;
        let mut total = Resubmissions::default();
        for batch_id in (first_batch..=last_batch).step_by(batches_per_day as usize).map(BatchId) {
            let check = |member: Arc<Member>| async move {
                member.check_resubmissions(batch_id, floor).await
            };
            self.run_on_members(check).await?.into_iter().for_each(|counts| total += counts);
        }
        Ok(total)
    }

    /// Returns once the replica has acknowledged a duplicate of a trade of the last frozen batch.
    pub async fn resubmit_last_trade(&self) -> Result<()> {
        let dealer = &self.members[DEALER.to_index()];
        let trades = dealer.recall_trades(self.get_last_frozen(), 1);
        dealer.resubmit_trades(&trades, TradeAck::Duplicate).await.map(drop)
    }
}
