//! Admits and funds the members of a fresh network, and starts their nodes.

use std::sync::Arc;

use anyhow::{bail, ensure};
use futures::future::{join_all, try_join_all};
use kairn_member::MemberNode;
use kairn_protocol::{
    Agreement, AgreementLimit, AssetAmount, AssetId, Command, Deposit, IssuerId, MemberId,
    Parameters, Receipt, compute_isin_check_digit, limits::MAX_COMMAND_ITEMS,
};

use super::{
    Keys, Options, Platform, Recorder, start_node,
    workload::{AMPLE_AMOUNT, Profile, Workload, get_profile},
};
use crate::verification::{Exchange, RecordSink};

fn format_isin(index: u32) -> String {
    let body = format!("XS{index:09}");
    let check_digit = compute_isin_check_digit(body.as_bytes()).expect("the body is alphanumeric");
    format!("{body}{}", char::from(check_digit))
}

/// Returns the nodes of all members but the last, by member id.
pub async fn provision_network(
    recorder: &Arc<Recorder>,
    platform: &Platform,
    keys: &Keys,
    options: &Options,
    workload: &Workload,
) -> anyhow::Result<Vec<MemberNode>> {
    let operator = platform.create_client(&keys.operator);
    let directory = operator.get_directory(0, 0).await?;
    ensure!(directory.bics.is_empty(), "the network has members; start the replicas without data");
    let batch_interval_ms = options.batch_interval_ms;
    let parameters = Parameters { batch_interval_ms, ..directory.parameters };
    let admissions = keys.members.iter().map(|(admission, _)| admission.clone()).collect();
    operator.execute(&Command::SetParameters(parameters)).await?;
    operator.execute(&Command::AdmitMembers(admissions)).await?;
    operator.execute(&Command::AdmitAuditor { key: keys.auditor.public_key() }).await?;
    let admit_issuer = Command::AdmitIssuer { key: keys.depository.public_key() };
    let Receipt::Assigned { first_id } = operator.execute(&admit_issuer).await? else {
        bail!("AdmitIssuer returned no issuer id");
    };
    let isins: Vec<_> = (0..options.instrument_count).map(format_isin).collect();
    for isins in isins.chunks(MAX_COMMAND_ITEMS) {
        let issuer = IssuerId(first_id as u16);
        operator.execute(&Command::ListInstruments { issuer, isins: isins.to_vec() }).await?;
    }

    let ((_, probe_key), node_keys) = keys.members.split_last().expect("there are members");
    let probe_member = MemberId(node_keys.len() as u16);
    let mut deposits = workload.list_deposits();
    deposits.push(Deposit { member: probe_member, asset: AssetId::CASH, amount: AMPLE_AMOUNT });
    recorder.send_deposits(deposits).await;
    let start_us = recorder.get_time_us();
    let command =
        Command::Authorise(vec![AssetAmount { asset: AssetId::CASH, amount: AMPLE_AMOUNT }]);
    let answer = Ok(Ok(platform.create_client(probe_key).execute(&command).await?));
    let (member, command) = (Some(probe_member), Box::new(command));
    recorder.record_exchange(start_us, Exchange::Command { member, command, answer });

    let nodes =
        try_join_all((0..).map(MemberId).zip(node_keys).map(|(member, (admission, key))| {
            start_node(recorder, platform, member, options.data_directory.join(&admission.bic), key)
        }));
    let nodes = nodes.await?;
    join_all(nodes.iter().map(async |node| {
        let member = node.member_id();
        let submitters = (0..=probe_member.0).map(MemberId).filter(|other| *other != member);
        let agreements =
            submitters.map(|submitter| Agreement { submitter, limit: AgreementLimit::Unlimited });
        recorder.send_command(node, Command::SetAgreements(agreements.collect())).await;
        if get_profile(member) == Profile::StandingCap {
            let inventory = workload.inventories[member.to_index()].iter();
            let caps = inventory.map(|&asset| AssetAmount { asset, amount: AMPLE_AMOUNT });
            recorder.send_command(node, Command::Authorise(caps.collect())).await;
        }
    }))
    .await;
    let first_close_ms = platform.environment.get_time_ms() + batch_interval_ms;
    operator.execute(&Command::SetSchedule { first_close_ms }).await?;
    Ok(nodes)
}
