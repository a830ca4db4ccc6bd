//! What the member will owe when the collecting batch closes.

use std::sync::Arc;

use axum::{Json, extract::State};
use kairn_member::{
    FundingPolicy, MemberNode,
    books::{Case, Exposure, Exposures, NetTotals},
};
use kairn_protocol::{AssetId, Holding, Position, TradeDate};
use rustc_hash::FxHashMap;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    error::{ApiError, ApiResult, Query},
    names::{Names, resolve_names},
    state::ApiState,
    types::{
        DatedAsset, I128, LimitKind, LimitView, ProjectedAsset, ProjectedDate, Projection, U64,
        U128,
    },
};

fn to_debit(net: i128) -> u128 {
    net.min(0).unsigned_abs()
}

fn subtract_usage(limit: u64, used: u128) -> u64 {
    u128::from(limit).saturating_sub(used) as u64
}

/// Compares the member's exposures with its funding policy.
struct FundingPlan<'a> {
    exposures: &'a Exposures,
    /// The date of the collecting batch.
    date: TradeDate,
}

impl FundingPlan<'_> {
    /// Returns the cash that the batches of `date` have debited, or will before the batch at `index`.
    fn sum_committed_cash(&self, case: Case, date: TradeDate, index: usize) -> u128 {
        let nets = self.exposures.assets[&AssetId::CASH].nets[case as usize];
        let earlier = self.exposures.calls.iter().zip(nets).take(index);
        let debits = earlier.filter(|(call, _)| call.date == date).map(|(_, net)| to_debit(net));
        u128::from(self.exposures.cash_paid.get(&date).copied().unwrap_or(0)) + debits.sum::<u128>()
    }

    /// Returns the cash cap of each unsettled batch and then of the collecting one, or `None` for a
    /// batch that gets no authorisation.
    fn list_cash_caps(&self, case: Case, policy: Option<&FundingPolicy>) -> Vec<Option<u64>> {
        let frozen = self.exposures.calls.iter().map(|call| (call.date, call.authorised_cash));
        let caps = frozen.chain([(self.date, None)]).enumerate().map(|(index, (date, cap))| {
            let committed_cash = self.sum_committed_cash(case, date, index);
            let committed_cash = committed_cash.try_into().unwrap_or(u64::MAX);
            cap.or_else(|| Some(policy?.decide_funding(u128::MAX, committed_cash)?.cash_cap))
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
        let frozen_count = self.exposures.calls.len();
        let cash_net =
            self.exposures.assets[&AssetId::CASH].nets[Case::AllSettle as usize][frozen_count];
        let committed_cash = self.sum_committed_cash(Case::AllSettle, self.date, frozen_count);
        for (kind, limit, used) in [
            (LimitKind::BatchCash, policy.and_then(|it| it.batch_cash_limit), 0),
            (LimitKind::DailyCash, policy.and_then(|it| it.daily_cash_limit), committed_cash),
        ] {
            let Some(limit) = limit else { continue };
            add_limit(kind, names.get_asset_name(AssetId::CASH), limit, used + to_debit(cash_net));
        }
        let cash_caps = Case::ALL.map(|case| self.list_cash_caps(case, policy));
        let mut assets = Vec::with_capacity(self.exposures.assets.len());
        for (&asset, exposure) in &self.exposures.assets {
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
        for (submitter, (limit, used)) in &self.exposures.agreements {
            add_limit(LimitKind::Agreement, names.get_bic(*submitter), *limit, *used);
        }
        assets[1..].sort_by_key(|it| (it.shortfall.0 == 0, it.worst_case_shortfall.0 == 0));
        limits.sort_by_key(|it| (it.kind == LimitKind::StandingCap, it.remaining.0 > 0));
        Projection {
            batch_id: self.exposures.batch_id.0,
            close_time_ms: None,
            trade_count: self.exposures.trade_count,
            withheld_count: self.exposures.parked_count,
            asset_count: assets.len() as u64,
            short_count: assets.iter().filter(|asset| asset.shortfall.0 > 0).count() as u64,
            assets,
            limits,
            dates: Vec::new(),
        }
    }

    /// Lists at most `limit` assets of each date.
    fn describe_dates(&self, names: &Names, limit: usize) -> Vec<ProjectedDate> {
        let Exposures { dates, assets, balances, .. } = self.exposures;
        let sum_nets = |asset| {
            assets.get(&asset).map_or(0, |it| it.nets[Case::AllSettle as usize].iter().sum())
        };
        let mut projected_balances = FxHashMap::<AssetId, i128>::default();
        let dates = dates.iter().map(|(date, exposure)| {
            let NetTotals { trade_count, mut positions, .. } = exposure.net.compute_totals();
            if positions.first().is_none_or(|position| position.asset != AssetId::CASH) {
                positions.insert(0, Position { asset: AssetId::CASH, net: 0 });
            }
            let mut rows = Vec::from_iter(positions.into_iter().map(|Position { asset, net }| {
                let balance = projected_balances
                    .entry(asset)
                    .or_insert_with(|| i128::from(balances.get(asset)) + sum_nets(asset));
                *balance += net;
                (asset, net, to_debit(*balance))
            }));
            rows[1..].sort_by_key(|(.., shortfall)| *shortfall == 0);
            let describe = |&(asset, net, shortfall): &_| DatedAsset {
                asset: names.get_asset_name(asset),
                net: I128(net),
                shortfall: U128(shortfall),
            };
            ProjectedDate {
                settlement_date: date.to_string(),
                trade_count,
                withheld_count: exposure.parked_count,
                assets: rows.iter().take(limit).map(describe).collect(),
                asset_count: rows.len() as u64,
                short_count: rows.iter().filter(|(.., shortfall)| *shortfall > 0).count() as u64,
            }
        });
        dates.collect()
    }
}

async fn read_exposures(state: &ApiState, node: &MemberNode) -> Arc<Exposures> {
    let context = node.context();
    let scan = async {
        let snapshot = context.books.read().await.take_snapshot();
        context.disk.environment.run_blocking(move || Arc::new(snapshot.compute_exposures())).await
    };
    // A key rotation replaces the node, and the books of the previous one no longer advance.
    state.exposure_scans.run_scan(Arc::as_ptr(context).addr(), scan).await
}

/// Returns the projected shortfall of the asset `name`, unless it is 0.
pub(super) async fn find_shortfall(
    state: &ApiState,
    node: &MemberNode,
    name: String,
) -> Result<Option<U128>, ApiError> {
    let asset = resolve_names(node, |names| names.find_asset(&name)).await?;
    let exposures = read_exposures(state, node).await;
    let exposure = asset.and_then(|asset| exposures.assets.get(&asset));
    Ok(exposure.map(Exposure::compute_shortfall).filter(|shortfall| *shortfall > 0).map(U128))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct ProjectionParameters {
    /// The most assets, also of each date, and the most limits, to list. The default is all.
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
    let close_time_ms = state.probe_network(&node).await.next_close_ms;
    // After a missed close, such as in a pause, the trades settle under the limit of the present date.
    let time_ms = node.context().disk.environment.get_time_ms();
    let date = TradeDate::from_time_ms(close_time_ms.unwrap_or(0).max(time_ms));
    let date = node
        .context()
        .books
        .read()
        .await
        .get_business_day()
        .map_or(date, |day| TradeDate(day.date.0 + u16::from(day.is_last)));
    let limit = parameters.limit.unwrap_or(usize::MAX);
    let exposures = read_exposures(&state, &node).await;
    let policy = state.is_funding_enabled(&node).then(|| state.funding.clone());
    let describe = move |names: &Names, (exposures, policy): &(Arc<Exposures>, Option<_>)| {
        let plan = FundingPlan { exposures, date };
        Projection {
            dates: plan.describe_dates(names, limit),
            ..plan.describe(names, policy.as_ref())
        }
    };
    let mut projection = state.convert(&node, (exposures, policy), describe).await?;
    projection.assets.truncate(limit);
    projection.limits.truncate(limit);
    Ok(Json(Projection { close_time_ms, ..projection }))
}
