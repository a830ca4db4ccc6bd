//! The leader's queue in a model of `market` traffic: 320 members with uneven rates, both of which submit each trade.
//!
//! The network serves a fixed number of rows in each step. A member keeps as many rows in flight as were answered in
//! the last second, and sends its matches ahead of its new trades.

use std::collections::VecDeque;

use kairn_coordinator::flow::{ExpectedMatches, StreamItem, TieredQueue};
use kairn_protocol::{MemberId, Principal};

const MEMBER_COUNT: usize = 320;
const STEP_SECONDS: f64 = 0.02;
const STEP_COUNT: usize = 600;
/// From a group's proposal to its answer.
const ANSWER_STEPS: usize = 4;
const CAPACITY_TRADES: f64 = 100_000.0;
/// The part of a full group that matches may take ahead of older rows.
const MATCH_SHARE: f64 = 15.0 / 16.0;
/// A back office submits only this many rows beyond its oldest unanswered one.
const OUTBOX_ROWS: f64 = 1e6;
/// A member is light below this part of the max-min fair share. With all of it, under 80% of the capacity is matched.
const LIGHT_FRACTION: f64 = 0.8;
const TERMS_BYTES: f64 = 50.0;
const MATCH_BYTES: f64 = 12.0;

struct Group {
    member: usize,
    /// By counterparty: the time up to which the member has signed its rows, with this group.
    progress: Vec<f64>,
    row_count: f64,
    oldest_time: f64,
}

impl StreamItem for Group {
    fn get_sequence(&self) -> Option<u64> {
        None
    }

    fn count_rows(&self) -> u64 {
        self.row_count.round() as u64
    }
}

impl PartialEq for Group {
    fn eq(&self, _: &Self) -> bool {
        false
    }
}

#[derive(Clone, Default)]
struct Member {
    /// These three are by counterparty: the trades a second, and the times up to which the member has signed them,
    /// and the network has applied them.
    rates: Vec<f64>,
    signed: Vec<f64>,
    applied: Vec<f64>,
    open_rows: f64,
    answer_rate: f64,
}

#[derive(Debug)]
struct Outcome {
    /// Of the light members' rows, those that waited over 250 ms.
    late_light_share: f64,
    /// The trades that both parties have submitted, as a part of the capacity.
    matched_share: f64,
    /// The longest time in which no group of the dealer was served.
    max_dealer_gap_seconds: f64,
}

fn create_members(load: f64) -> Vec<Member> {
    let mut weights =
        Vec::from_iter((0..MEMBER_COUNT).map(|rank| (rank as f64 + 2.0).powf(-0.875)));
    let other_sum: f64 = weights[1..].iter().sum();
    weights[0] = other_sum * 0.3 / 1.4;
    let get_weight = |a: usize, b: usize| if a == b { 0.0 } else { weights[a] * weights[b] };
    let sum: f64 =
        (0..MEMBER_COUNT.pow(2)).map(|it| get_weight(it / MEMBER_COUNT, it % MEMBER_COUNT)).sum();
    let create_member = |id| Member {
        rates: (0..MEMBER_COUNT)
            .map(|it| get_weight(id, it) * 2.0 * load * CAPACITY_TRADES / sum)
            .collect(),
        signed: vec![0.0; MEMBER_COUNT],
        applied: vec![0.0; MEMBER_COUNT],
        ..Member::default()
    };
    (0..MEMBER_COUNT).map(create_member).collect()
}

/// Signs up to `max_rows` of the rows before `ends`, and returns how many.
fn sign_rows(member: &mut Member, ends: &[f64], max_rows: f64) -> f64 {
    let gaps = || member.signed.iter().zip(ends).map(|(signed, end)| (end - signed).max(0.0));
    let row_count: f64 = gaps().zip(&member.rates).map(|(gap, rate)| gap * rate).sum();
    let part = (max_rows / row_count).min(1.0);
    member.signed = gaps().zip(&member.signed).map(|(gap, signed)| signed + gap * part).collect();
    row_count * part
}

/// Returns the member's next group and its bytes, if its window has room.
fn sign_group(members: &mut [Member], id: usize, time: f64) -> Option<(Group, u64)> {
    let (member, window) = (&members[id], members[id].answer_rate.max(512.0));
    let others = member.signed.iter().enumerate().filter(|it| it.0 != id);
    let oldest_time = others.fold(time, |oldest, it| oldest.min(*it.1));
    if member.open_rows >= window || oldest_time >= time {
        return None;
    }
    let (size, rate) = (window.min(4096.0), member.rates.iter().sum::<f64>());
    let end_time = time.min(oldest_time + OUTBOX_ROWS / rate);
    let known = Vec::from_iter(members.iter().map(|it| it.applied[id].min(end_time)));
    let member = &mut members[id];
    let match_count = sign_rows(member, &known, size * MATCH_SHARE);
    let mut row_count = match_count;
    // The oldest rows first. Those of one counterparty can be far older than the others.
    for factor in [1.0, 4.0, 16.0, 1e9] {
        let ends = vec![end_time.min(oldest_time + factor * size / rate); MEMBER_COUNT];
        row_count += sign_rows(member, &ends, (size - row_count).max(1e-9));
    }
    member.open_rows += row_count;
    let bytes = match_count * MATCH_BYTES + (row_count - match_count) * TERMS_BYTES;
    Some((
        Group { member: id, progress: member.signed.clone(), row_count, oldest_time },
        (bytes as u64).max(192),
    ))
}

/// Returns the max-min fair share of the rows.
fn compute_fair_rate(rates: &[f64]) -> f64 {
    let sum_rates = |limit: f64| rates.iter().map(|rate| rate.min(limit)).sum::<f64>();
    (1..100_000)
        .map(|it| 10.0 * it as f64)
        .find(|it| sum_rates(*it) >= 2.0 * CAPACITY_TRADES)
        .unwrap()
}

/// `load` is the offered rate, as a multiple of the capacity.
fn run_model(load: f64) -> Outcome {
    let mut members = create_members(load);
    let rates = Vec::from_iter(members.iter().map(|it| it.rates.iter().sum::<f64>()));
    let light_rate = compute_fair_rate(&rates) * LIGHT_FRACTION;
    let mut queue = TieredQueue::default();
    queue.max_saved_rows = (1 << 20) / MEMBER_COUNT as u64;
    let (mut proposed, mut budget_rows) = (VecDeque::<(usize, Group)>::new(), 0.0);
    let (mut timely_rows, mut expected) = (0.0, ExpectedMatches::default());
    let (mut dealer_time, mut max_dealer_gap_seconds) = (0.0, 0.0_f64);
    // The part of a new trade that each member's count in `expected` lacks.
    let mut fractions = vec![0.0; MEMBER_COUNT];
    for step in 1..=STEP_COUNT {
        let time = step as f64 * STEP_SECONDS;
        queue.set_shares(expected.list_shares());
        for id in 0..MEMBER_COUNT {
            members[id].answer_rate *= 1.0 - STEP_SECONDS;
            while (id < 20 || (id + step) % 2 == 0)
                && let Some((group, bytes)) = sign_group(&mut members, id, time)
            {
                let is_full = group.row_count > 500.0;
                queue.push((Principal::Member(MemberId(id as u16)), None), group, bytes);
                if !is_full {
                    break;
                }
            }
        }
        // A close takes a quarter of the capacity for 1.5 s in every 10, which the other time makes up for. Heavy
        // groups wait for it.
        let is_closing = time % 10.0 > 8.5;
        let speed = if is_closing { 0.75 } else { 1.06 };
        budget_rows = f64::min(budget_rows, 0.0) + 2.0 * CAPACITY_TRADES * STEP_SECONDS * speed;
        while budget_rows > 0.0
            && let Some((_, group, _)) = queue.pop_item(is_closing)
        {
            let (id, mut match_count) = (group.member, 0.0);
            for (other, end_time) in group.progress.iter().enumerate() {
                let duration =
                    end_time.min(members[other].applied[id]) - members[id].applied[other];
                match_count += duration.max(0.0) * members[id].rates[other];
                let new_duration = end_time - members[id].applied[other] - duration.max(0.0);
                let new_count: f64 = fractions[other] + new_duration * members[id].rates[other];
                expected
                    .add_trades(std::iter::repeat_n(MemberId(other as u16), new_count as usize));
                fractions[other] = new_count.fract();
            }
            members[id].applied.clone_from(&group.progress);
            expected.take_matches(MemberId(id as u16), None, match_count.round() as u32);
            budget_rows -= group.row_count;
            if id == 0 {
                dealer_time = time;
            }
            proposed.push_back((step + ANSWER_STEPS, group));
        }
        max_dealer_gap_seconds = max_dealer_gap_seconds.max(time - dealer_time);
        while let Some((_, group)) = proposed.pop_front_if(|it| it.0 <= step) {
            members[group.member].open_rows -= group.row_count;
            members[group.member].answer_rate += group.row_count;
            if rates[group.member] < light_rate && time - group.oldest_time <= 0.25 {
                timely_rows += group.row_count;
            }
        }
    }
    let duration = STEP_COUNT as f64 * STEP_SECONDS;
    // The rows of the last six steps are still in flight.
    let light_rows =
        rates.iter().filter(|it| **it < light_rate).sum::<f64>() * (duration - 6.0 * STEP_SECONDS);
    let count_matched = |(a, b): (usize, usize)| {
        members[a].rates[b] * members[a].applied[b].min(members[b].applied[a])
    };
    let matched: f64 =
        (0..MEMBER_COUNT).flat_map(|a| (0..a).map(move |b| (a, b))).map(count_matched).sum();
    Outcome {
        late_light_share: 1.0 - timely_rows / light_rows,
        matched_share: matched / duration / CAPACITY_TRADES,
        max_dealer_gap_seconds,
    }
}

#[test]
fn light_members_are_served_at_once_and_most_rows_of_the_others_are_matches() {
    let outcome = run_model(2.0);
    assert!(outcome.late_light_share < 0.01 && outcome.matched_share > 0.8, "{outcome:?}");
}

#[test]
fn dealer_waits_at_most_a_second_beyond_a_close_in_a_slight_overload() {
    let outcome = run_model(1.2);
    assert!(outcome.max_dealer_gap_seconds < 2.5 && outcome.matched_share > 0.85, "{outcome:?}");
}
