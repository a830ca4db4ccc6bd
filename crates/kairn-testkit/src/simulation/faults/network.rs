//! Faults of the network.

use std::time::Duration;

use futures::future::try_join_all;
use kairn_protocol::ReplicaId;
use kairn_replica::testing::get_replica_host;

use super::Fault;
use crate::simulation::{check::check_refusal, failure::Verdict, world::World};

type Links = Vec<(String, String)>;

/// Returns the hosts of all replicas and members, in random order.
fn shuffle_hosts(world: &World) -> Vec<String> {
    let replicas = world.list_replicas().into_iter().map(get_replica_host);
    let members = world.members.values().map(|member| member.bic.clone());
    world.random.shuffle_items(replicas.chain(members).collect())
}

fn list_links(from_hosts: &[String], to_hosts: &[String]) -> Links {
    let list_from = |from: &String| to_hosts.iter().map(|to| (from.clone(), to.clone())).collect();
    from_hosts.iter().flat_map::<Links, _>(list_from).filter(|(from, to)| from != to).collect()
}

fn list_two_way_links(left: &[String], right: &[String]) -> Links {
    [list_links(left, right), list_links(right, left)].concat()
}

/// Returns the links, in both directions, between two sets of replicas.
pub(super) fn list_replica_links(left: &[ReplicaId], right: &[ReplicaId]) -> Links {
    let [left, right] =
        [left, right].map(|ids| ids.iter().copied().map(get_replica_host).collect::<Vec<_>>());
    list_two_way_links(&left, &right)
}

async fn block_for_duration(fault: Fault<'_>, links: Links) -> Verdict {
    fault.world.block_links(&links, fault.wait_for_duration()).await;
    Ok(())
}

pub(super) async fn slow_links(fault: Fault<'_>) -> Verdict {
    let (world, hosts) = (fault.world, shuffle_hosts(fault.world));
    let max_delay = Duration::from_millis(world.random.choose_item([50, 200, 600]));
    fault.trace_start((&hosts[0], max_delay));
    let network = world.cluster.borrow().network.clone();
    let links = list_links(&hosts[..1], &hosts);
    for (from, to) in &links {
        network.set_link_delay(from, to, Some(Duration::ZERO..=max_delay));
    }
    fault.wait_for_duration().await;
    links.iter().for_each(|(from, to)| network.set_link_delay(from, to, None));
    Ok(())
}

pub(super) async fn cut_off_minority(fault: Fault<'_>) -> Verdict {
    let world = fault.world;
    let mut minority = world.shuffle_replicas().await;
    let mut others = minority.split_off(world.random.draw_from(1..=fault.get_max_minority()));
    // A replacement may add a replica meanwhile.
    others.extend(world.list_future_replicas());
    fault.trace_start(&minority);
    let checks = try_join_all(minority.iter().map(|id| check_refusal(world, *id)));
    world.block_links(&list_replica_links(&minority, &others), checks).await.map(drop)
}

pub(super) async fn partition_hosts(fault: Fault<'_>) -> Verdict {
    let hosts = shuffle_hosts(fault.world);
    let (left, right) = hosts.split_at(fault.world.random.draw_from(1..hosts.len()));
    fault.trace_start(left);
    block_for_duration(fault, list_two_way_links(left, right)).await
}

pub(super) async fn partition_one_way(fault: Fault<'_>) -> Verdict {
    let world = fault.world;
    let replicas = world.shuffle_replicas().await.into_iter().map(get_replica_host);
    let minority: Vec<_> =
        replicas.take(world.random.draw_from(1..=fault.get_max_minority())).collect();
    let (hosts, can_send) = (shuffle_hosts(world), world.random.draw_bool(0.5));
    fault.trace_start((&minority, can_send));
    let (from, to) = if can_send { (&hosts, &minority) } else { (&minority, &hosts) };
    block_for_duration(fault, list_links(from, to)).await
}

pub(super) async fn block_random_links(fault: Fault<'_>) -> Verdict {
    let hosts: Vec<_> = fault.world.list_replicas().into_iter().map(get_replica_host).collect();
    let mut links = list_links(&hosts, &hosts);
    links.retain(|_| fault.world.random.draw_bool(0.3));
    fault.trace_start(&links);
    block_for_duration(fault, links).await
}

pub(super) async fn reset_connections(fault: Fault<'_>) -> Verdict {
    let (world, host) = (fault.world, shuffle_hosts(fault.world).remove(0));
    fault.trace_start(&host);
    for _ in 0..world.random.draw_from(1..=8) {
        world.cluster.borrow().network.reset_connections(&host);
        world.sleep_randomly(300).await;
    }
    Ok(())
}
