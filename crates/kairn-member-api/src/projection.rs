//! What the member will owe when the collecting batch closes.

use std::{collections::BTreeMap, sync::Arc};

use axum::{Json, extract::State};
use kairn_client::Directory;
use kairn_member::{Books, CurrentShortfalls, FundingPolicy, MemberNode};
use kairn_protocol::{
    AssetId, BatchId, Holding, MemberId, RollReason, Side, TradeDate, limits::MAX_BATCHES_IN_FLIGHT,
};
use rustc_hash::FxHashMap;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    error::{ApiError, ApiResult, Query},
    names::{Names, find_withholding},
    shortfalls::read_shortfalls,
    state::ApiState,
    types::{I128, LimitKind, LimitView, ProjectedAsset, Projection, U64, U128},
};

/// Trades of different stages do not offset each other in the worst case.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Stage {
    /// With its index in [`BatchNets`].
    Batch(usize),
    /// Withheld or uncovered, but it can settle without an action of the member.
    Contingent,
}

/// The net of each unsettled batch, oldest first, and then that of the collecting one.
type BatchNets = [i128; MAX_BATCHES_IN_FLIGHT as usize + 1];

/// Which trades settle. The member needs cover for both cases.
#[derive(Clone, Copy)]
enum Case {
    AllSettle,
    /// The trades that last rolled for a counterparty's cover roll again.
    ShortagesLast,
}

const CASES: [Case; 2] = [Case::AllSettle, Case::ShortagesLast];

#[derive(Clone, Copy, Default)]
struct Exposure {
    holding: Holding,
    nets: [BatchNets; CASES.len()],
    worst_case_debit: u128,
}

fn to_debit(net: i128) -> u128 {
    net.min(0).unsigned_abs()
}

fn subtract_usage(limit: u64, used: u128) -> u64 {
    u128::from(limit).saturating_sub(used) as u64
}

impl Exposure {
    /// Returns the balance that the batches need. A batch cannot pay with a later one's credit.
    fn compute_peak_debit(&self) -> u128 {
        let sums = self.nets.iter().flat_map(|nets| {
            nets.iter().scan(0, |sum, net| {
                *sum += net;
                Some(*sum)
            })
        });
        sums.map(to_debit).max().unwrap_or(0)
    }

    fn compute_shortfall(&self) -> u128 {
        self.compute_peak_debit().saturating_sub(self.holding.balance.into())
    }
}

/// What decides the caps of an unsettled batch.
struct FrozenCall {
    authorised_cash: Option<u64>,
    date: TradeDate,
}

#[derive(Default)]
pub(super) struct Exposures {
    batch_id: BatchId,
    trade_count: u64,
    withheld_count: u64,
    assets: BTreeMap<AssetId, Exposure>,
    /// The limit and the used value of each agreement that has a limit.
    agreements: BTreeMap<MemberId, (u64, u128)>,
    calls: Vec<FrozenCall>,
    /// The date of the collecting batch.
    date: TradeDate,
    /// By the dates of `calls`, and by `date`.
    daily_cash_paid: BTreeMap<TradeDate, u64>,
}

impl Exposures {
    fn compute(
        books: &Books,
        directory: &Directory,
        member: MemberId,
        date: TradeDate,
        shortfalls: &CurrentShortfalls,
    ) -> Self {
        let calls = books.list_calls();
        let batch_id = BatchId(books.get_first_unsettled_batch().0 + calls.len() as u64);
        let limits = books.list_agreements().into_iter();
        let mut exposures = Self {
            batch_id,
            assets: BTreeMap::from([(AssetId::CASH, Exposure::default())]),
            agreements: limits
                .filter_map(|it| Some((it.submitter, (it.limit.get_value()?, 0))))
                .collect(),
            daily_cash_paid: (calls.iter().map(|it| it.date).chain([date]))
                .map(|date| (date, books.get_daily_cash_paid(date)))
                .collect(),
            calls: (calls.iter())
                .map(|it| FrozenCall { authorised_cash: it.authorised_cash, date: it.date })
                .collect(),
            date,
            ..Self::default()
        };
        let mut legs = FxHashMap::<(Stage, MemberId, AssetId), i128>::default();
        for (pending, call_index) in books.iter_pending_with_call() {
            let (number, terms) = (pending.trade.number, pending.trade.terms);
            if !pending.trade.is_own_submission
                && let Some((_, used)) = exposures.agreements.get_mut(&terms.counterparty)
            {
                *used += u128::from(terms.amount);
            }
            let withholding =
                find_withholding(directory, member, &pending, &books.get_instructions(number));
            exposures.withheld_count += u64::from(withholding.is_some());
            if let Some(RollReason::Cancelling | RollReason::OwnHold | RollReason::OwnUnmatched) =
                withholding
            {
                continue;
            }
            let index = call_index.unwrap_or(calls.len());
            exposures.trade_count += u64::from(withholding.is_none() && call_index.is_none());
            let is_uncovered =
                pending.roll_reason.is_some_and(RollReason::is_counterparty_shortage);
            let may_lack_receipt = pending.roll_reason.is_some_and(RollReason::is_own_shortage)
                && shortfalls.blocked_instruments.contains(&terms.instrument);
            let sign = if terms.side == Side::Buy { 1 } else { -1 };
            for (asset, net) in [
                (AssetId::CASH, -sign * i128::from(terms.amount)),
                (terms.instrument, sign * i128::from(terms.quantity)),
            ] {
                if withholding.is_none() && !is_uncovered && !(may_lack_receipt && net > 0) {
                    *legs.entry((Stage::Batch(index), terms.counterparty, asset)).or_default() +=
                        net;
                    continue;
                }
                *legs.entry((Stage::Contingent, terms.counterparty, asset)).or_default() +=
                    net.min(0);
                if withholding.is_none() {
                    let exposure = exposures.assets.entry(asset).or_default();
                    exposure.nets[Case::AllSettle as usize][index] += net;
                }
            }
        }
        for ((stage, _, asset), net) in legs {
            let exposure = exposures.assets.entry(asset).or_default();
            exposure.worst_case_debit += to_debit(net);
            if let Stage::Batch(index) = stage {
                exposure.nets.iter_mut().for_each(|nets| nets[index] += net);
            }
        }
        for holding in books.compute_holdings() {
            if holding.standing_cap > 0 || exposures.assets.contains_key(&holding.asset) {
                exposures.assets.entry(holding.asset).or_default().holding = holding;
            }
        }
        exposures
    }

    /// Returns the cash that the batches of `date` have debited, or will before the batch at `index`.
    fn sum_committed_cash(&self, case: Case, date: TradeDate, index: usize) -> u128 {
        let nets = self.assets[&AssetId::CASH].nets[case as usize];
        let earlier = self.calls.iter().zip(nets).take(index);
        let debits = earlier.filter(|(call, _)| call.date == date).map(|(_, net)| to_debit(net));
        u128::from(self.daily_cash_paid[&date]) + debits.sum::<u128>()
    }

    /// Returns the cash cap of each unsettled batch and then of the collecting one, or `None` for a
    /// batch that gets no authorisation.
    fn list_cash_caps(&self, case: Case, policy: Option<&FundingPolicy>) -> Vec<Option<u64>> {
        let collecting = FrozenCall { authorised_cash: None, date: self.date };
        let caps = self.calls.iter().chain([&collecting]).enumerate().map(|(index, call)| {
            let committed_cash = self.sum_committed_cash(case, call.date, index);
            let committed_cash = committed_cash.try_into().unwrap_or(u64::MAX);
            let decide_cap = || Some(policy?.decide_funding(u128::MAX, committed_cash)?.cash_cap);
            call.authorised_cash.or_else(decide_cap)
        });
        caps.collect()
    }

    /// `policy` is `None` while the node answers no funding call.
    fn describe(&self, names: &Names, policy: Option<&FundingPolicy>) -> Projection {
        let mut limits = Vec::new();
        let mut add_limit = |kind, subject, limit, used| {
            let remaining = U64(subtract_usage(limit, used));
            limits.push(LimitView {
                kind,
                subject,
                limit: U64(limit),
                used: U128(used),
                remaining,
            });
        };
        let frozen_count = self.calls.len();
        let cash_net = self.assets[&AssetId::CASH].nets[Case::AllSettle as usize][frozen_count];
        let committed_cash = self.sum_committed_cash(Case::AllSettle, self.date, frozen_count);
        for (kind, limit, used) in [
            (LimitKind::BatchCash, policy.and_then(|it| it.batch_cash_limit), 0),
            (LimitKind::DailyCash, policy.and_then(|it| it.daily_cash_limit), committed_cash),
        ] {
            let Some(limit) = limit else { continue };
            add_limit(kind, names.get_asset_name(AssetId::CASH), limit, used + to_debit(cash_net));
        }
        let cash_caps = CASES.map(|case| self.list_cash_caps(case, policy));
        let mut assets = Vec::with_capacity(self.assets.len());
        for (&asset, exposure) in &self.assets {
            let Exposure { holding: Holding { balance, standing_cap, .. }, nets, worst_case_debit } =
                *exposure;
            let compute_draw = |(net, cash_cap): (&i128, &Option<u64>)| match cash_cap {
                None => to_debit(*net),
                Some(cap) if asset == AssetId::CASH => to_debit(*net).saturating_sub((*cap).into()),
                // An authorisation covers all the deliveries of its batch.
                Some(_) => 0,
            };
            let draws = (nets.iter().zip(&cash_caps))
                .map(|(nets, caps)| nets.iter().zip(caps).map(compute_draw).sum::<u128>());
            let draw = draws.max().unwrap_or(0);
            let nets = nets[Case::AllSettle as usize];
            if standing_cap > 0 {
                add_limit(LimitKind::StandingCap, names.get_asset_name(asset), standing_cap, draw);
            }
            assets.push(ProjectedAsset {
                asset: names.get_asset_name(asset),
                balance: U64(balance),
                frozen_net: I128(nets[..frozen_count].iter().sum()),
                net: I128(nets[frozen_count]),
                worst_case_debit: U128(worst_case_debit),
                shortfall: U128(exposure.compute_shortfall()),
                worst_case_shortfall: U128(worst_case_debit.saturating_sub(balance.into())),
                surplus: U64(subtract_usage(balance, exposure.compute_peak_debit())),
                unauthorised: U128(draw.saturating_sub(standing_cap.into())),
            });
        }
        for (submitter, (limit, used)) in &self.agreements {
            add_limit(LimitKind::Agreement, names.get_bic(*submitter), *limit, *used);
        }
        assets[1..].sort_by_key(|it| (it.shortfall.0 == 0, it.worst_case_shortfall.0 == 0));
        limits.sort_by_key(|it| (it.kind == LimitKind::StandingCap, it.remaining.0 > 0));
        Projection {
            batch_id: self.batch_id.0,
            close_time_ms: None,
            trade_count: self.trade_count,
            withheld_count: self.withheld_count,
            asset_count: assets.len() as u64,
            short_count: assets.iter().filter(|asset| asset.shortfall.0 > 0).count() as u64,
            assets,
            limits,
        }
    }
}

/// Also returns the scheduled close.
async fn read_exposures(state: &ApiState, node: &MemberNode) -> (Arc<Exposures>, Option<u64>) {
    // A key rotation replaces the node, and the books of the previous one no longer advance.
    let node_address = Arc::as_ptr(node.context()).addr();
    state.exposure_scans.run_scan(node_address, scan_exposures(state, node)).await
}

async fn scan_exposures(state: &ApiState, node: &MemberNode) -> (Arc<Exposures>, Option<u64>) {
    let (probe, member) = (state.probe_network(node).await, node.member_id());
    let (close_ms, time_ms) = (probe.next_close_ms, node.context().disk.environment.get_time_ms());
    // After a missed close, such as in a pause, the trades settle under the limit of the present date.
    let date = TradeDate::from_time_ms(close_ms.unwrap_or(0).max(time_ms));
    let shortfalls = read_shortfalls(state, node).await;
    let compute =
        move |books: &Books| Exposures::compute(books, &probe.directory, member, date, &shortfalls);
    (Arc::new(node.scan_books_for_read(compute).await), close_ms)
}

/// Returns the projected shortfall of the asset `name`, unless it is 0.
pub(super) async fn find_shortfall(
    state: &ApiState,
    node: &MemberNode,
    name: String,
) -> Result<Option<U128>, ApiError> {
    let asset = state.convert(node, name, |names, name: &String| names.find_asset(name)).await?;
    let (exposures, _) = read_exposures(state, node).await;
    let exposure = asset.and_then(|asset| exposures.assets.get(&asset));
    Ok(exposure.map(Exposure::compute_shortfall).filter(|shortfall| *shortfall > 0).map(U128))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct ProjectionParameters {
    /// The most assets, and the most limits, to list. The default is all.
    limit: Option<usize>,
}

/// Returns what the member will owe per asset if the collecting batch closes now, what it lacks for
/// that, and what remains of each limit.
///
/// It includes every trade and deposit that was acknowledged before, so it needs the network.
#[utoipa::path(get, path = "/v1/projection", params(ProjectionParameters),
    responses((status = OK, description = "The projection", body = Projection)))]
pub(super) async fn get_projection(
    State(state): State<Arc<ApiState>>,
    Query(parameters): Query<ProjectionParameters>,
) -> ApiResult<Projection> {
    let node = state.get_current_node().await?;
    // The probe falls back to the cached suspensions.
    node.context().directory.refresh(node.client()).await?;
    let (exposures, close_time_ms) = read_exposures(&state, &node).await;
    let policy = state.is_funding_enabled(&node).then(|| state.funding.clone());
    let describe = |names: &Names, (exposures, policy): &(Arc<Exposures>, Option<_>)| {
        exposures.describe(names, policy.as_ref())
    };
    let mut projection = state.convert(&node, (exposures, policy), describe).await?;
    projection.assets.truncate(parameters.limit.unwrap_or(usize::MAX));
    projection.limits.truncate(parameters.limit.unwrap_or(usize::MAX));
    Ok(Json(Projection { close_time_ms, ..projection }))
}
