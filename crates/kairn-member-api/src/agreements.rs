//! Translates agreements between the API and the ledger.

use std::{collections::BTreeMap, sync::Arc};

use axum::{Json, extract::State};
use kairn_member::{Books, MemberNode};
use kairn_protocol::{Agreement, AgreementLimit, AgreementMode, Command, MemberId};

use super::{
    error::{ApiError, ApiResult},
    names::{Names, resolve_names},
    state::ApiState,
    types::{AgreementLimitView, AgreementModeView, AgreementView, DefaultAgreement, U64},
};

/// Lists the members that may submit trades with this member.
#[utoipa::path(get, path = "/v1/agreements",
    responses((status = OK, description = "The agreements", body = Vec<AgreementView>)))]
pub(super) async fn list_agreements(
    State(state): State<Arc<ApiState>>,
) -> ApiResult<Vec<AgreementView>> {
    let node = state.get_ready_node()?;
    let agreements = node.read_books(Books::list_agreements).await;
    let views = state.convert(&node, agreements, |names, agreements: &Vec<Agreement>| {
        agreements.iter().map(|agreement| describe_agreement(names, agreement)).collect()
    });
    Ok(Json(views.await?))
}

/// Returns the agreement with each member, present or future, for which this member has set none.
#[utoipa::path(get, path = "/v1/default-agreement",
    responses((status = OK, description = "The default agreement", body = DefaultAgreement)))]
pub(super) async fn get_default_agreement(
    State(state): State<Arc<ApiState>>,
) -> ApiResult<DefaultAgreement> {
    let node = state.get_ready_node()?;
    let read = |books: &Books| (books.get_default_agreement(), books.list_revoked_submitters());
    let (limit, revoked) = node.read_books(read).await;
    let revoked =
        resolve_names(&node, |names| revoked.iter().map(|it| names.get_bic(*it)).collect());
    Ok(Json(DefaultAgreement { limit: describe_limit(limit), revoked_submitters: revoked.await? }))
}

fn describe_limit(limit: AgreementLimit) -> AgreementLimitView {
    match limit.get_value() {
        Some(value) => AgreementLimitView::Value(U64(value)),
        None if limit == AgreementLimit::Revoked => AgreementLimitView::Revoked,
        None => AgreementLimitView::Unlimited,
    }
}

pub(super) fn resolve_limit(view: AgreementLimitView, mode: AgreementMode) -> AgreementLimit {
    match view {
        AgreementLimitView::Revoked => AgreementLimit::Revoked,
        AgreementLimitView::Unlimited => AgreementLimit::new(mode, None),
        AgreementLimitView::Value(value) => AgreementLimit::new(mode, Some(value.0)),
    }
}

fn describe_agreement(names: &Names, &Agreement { submitter, limit }: &Agreement) -> AgreementView {
    AgreementView {
        submitter: names.get_bic(submitter),
        limit: describe_limit(limit),
        mode: limit.get_mode().map(|mode| match mode {
            AgreementMode::Matched => AgreementModeView::Matched,
            AgreementMode::Trusted => AgreementModeView::Trusted,
        }),
    }
}

/// Returns whether `command` sets agreements, and later requests have set the same ones.
pub(super) async fn has_agreements(node: &MemberNode, command: &Command) -> Result<bool, ApiError> {
    let Command::SetAgreements(agreements) = command else { return Ok(false) };
    node.context().wait_for_books().await?;
    let books = node.context().books.read().await;
    let revoked =
        books.list_revoked_submitters().into_iter().map(|it| (it, AgreementLimit::Revoked));
    let current =
        books.list_agreements().into_iter().map(|it| (it.submitter, it.limit)).chain(revoked);
    let current = BTreeMap::from_iter(current);
    Ok(agreements.iter().all(|it| current.get(&it.submitter) == Some(&it.limit)))
}

/// A request to set agreements, and what decides their modes.
struct AgreementChange {
    views: Vec<AgreementView>,
    current_limits: BTreeMap<MemberId, AgreementLimit>,
    requires_own_record: bool,
}

pub(super) async fn resolve_agreements(
    state: &ApiState,
    node: &MemberNode,
    views: Vec<AgreementView>,
) -> Result<Vec<Agreement>, ApiError> {
    // A mode from books that lack an earlier command could turn a matched agreement back to trusted.
    let guard = node.context().exclude_back_office().await?;
    let current = node.read_books(Books::list_agreements).await;
    drop(guard);
    let change = AgreementChange {
        views,
        current_limits: current.into_iter().map(|it| (it.submitter, it.limit)).collect(),
        requires_own_record: node.requires_own_record(),
    };
    state.convert(node, change, |names, change: &AgreementChange| change.resolve(names)).await?
}

impl AgreementChange {
    fn resolve(&self, names: &Names) -> Result<Vec<Agreement>, ApiError> {
        let mut limits = BTreeMap::new();
        for view in &self.views {
            let create_error =
                |cause| ApiError::invalid(format!("submitter {:?} {cause}", view.submitter));
            let submitter = names.find_member(&view.submitter);
            let submitter = submitter.ok_or_else(|| create_error("is not a member"))?;
            let mode = self.choose_mode(submitter, view.mode).map_err(create_error);
            let limit = match view.limit {
                AgreementLimitView::Revoked => AgreementLimit::Revoked,
                limit => resolve_limit(limit, mode?),
            };
            if limits.insert(submitter, limit).is_some_and(|earlier| earlier != limit) {
                return Err(create_error("is listed twice, with different terms"));
            }
        }
        Ok(limits.into_iter().map(|(submitter, limit)| Agreement { submitter, limit }).collect())
    }

    fn choose_mode(
        &self,
        submitter: MemberId,
        requested: Option<AgreementModeView>,
    ) -> Result<AgreementMode, &'static str> {
        use AgreementMode::*;
        let current = self.current_limits.get(&submitter).and_then(|limit| limit.get_mode());
        let mode = match requested {
            Some(AgreementModeView::Matched) => Matched,
            Some(AgreementModeView::Trusted) => Trusted,
            None => current.filter(|_| !self.requires_own_record).unwrap_or(Matched),
        };
        match mode {
            Trusted if self.requires_own_record => {
                Err("cannot be trusted while funding.requires_own_record is set")
            }
            mode => Ok(mode),
        }
    }
}
