//! Fair and random schedules of the model's messages and faults.

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::cluster::*;

impl Cluster {
    fn draw_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.rng).unwrap()
    }

    /// Returns `count` members of `mask`, or all if there are fewer.
    pub fn draw_subset(&mut self, mut mask: Mask, count: u32) -> Mask {
        while mask.count_ones() > count {
            mask &= !(1 << self.rng.random_range(0..SIZE));
        }
        mask
    }

    /// Delivers the selected messages, and the selected ones that those cause, in random order.
    pub fn deliver_messages(&mut self, is_selected: impl Fn(&Message) -> bool) {
        for _ in 0..600 {
            let (count, offset) =
                (self.messages.len(), self.rng.random_range(0..=self.messages.len()));
            let mut indexes = (offset..count).chain(0..offset);
            let Some(index) = indexes.find(|&it| is_selected(&self.messages[it])) else { return };
            let message = self.messages.swap_remove(index);
            self.deliver_message(message);
        }
    }

    /// Runs the timers of `connected`, a write, and with `may_change` the leader's next change. Elects if nothing commits.
    pub fn run_fair_round(&mut self, connected: Mask, may_change: bool) {
        let committed_count = self.committed.len();
        for id in iter_ids(connected) {
            if contains(self.select_leaders(), id) {
                if may_change {
                    self.change_active_set(id, connected & self.select_running(|_| true), ALL);
                }
                self.append_entry(id, None);
            }
            self.handle_timer(id);
            self.deliver_messages(|message| message.is_within(connected));
        }
        let candidate = iter_ids(connected).choose(&mut self.rng).unwrap();
        // The first attempt may only learn the highest ballot.
        for _ in 0..if self.committed.len() == committed_count { 2 } else { 0 } {
            self.start_election(candidate);
            self.deliver_messages(|message| message.is_within(connected));
        }
    }

    /// Returns whether a new entry reaches all of `connected`, and exactly those are the voters and are polled.
    pub fn run_until_progress(&mut self, connected: Mask) -> bool {
        let committed_count = self.committed.len();
        self.unsynced_probability = 0.0;
        iter_ids(connected).for_each(|id| self.start_replica(id));
        (0..120).any(|_| {
            self.run_fair_round(connected, true);
            let current = self.select_running(|Replica { process, disk, .. }| {
                let active_set = disk.get_active_set();
                process.is_rejoined()
                    && disk.log.len() > committed_count
                    && [&active_set.voters, &active_set.polled].map(to_mask) == [connected; 2]
            });
            self.committed.len() > committed_count && current & connected == connected
        })
    }

    /// Gives the replica an empty disk or an earlier one.
    pub fn damage_disk(&mut self, id: usize) {
        let backups = &self.replicas[id].backups;
        let age = if self.rng.random_bool(0.5) {
            self.rng.random_range(0..=backups.len())
        } else {
            self.rng.random_range(0..4)
        };
        self.replace_disk(id, backups.iter().nth_back(age).cloned().unwrap_or_else(Disk::new));
    }

    fn back_up_disks(&mut self, ids: Mask) {
        for id in iter_ids(ids) {
            let replica = &mut self.replicas[id];
            replica.backups.push(replica.disk.clone());
        }
    }

    /// Starts the replica, and runs its Rejoin against `peers`.
    pub fn rejoin_replica(&mut self, id: usize, peers: Mask, is_poll_only: bool) {
        self.start_replica(id);
        for _ in 0..4 {
            self.deliver_messages(|it| {
                it.is_within(peers | 1 << id)
                    && !it.is_election()
                    && (it.is_poll_or_copy() || !is_poll_only)
            });
            self.handle_timer(id);
        }
    }

    /// `voter` answers `candidate`, returns to its disk from before that, and rejoins without the candidate.
    pub fn forget_vote(&mut self, voter: usize, candidate: usize, is_poll_only: bool) {
        let disk = self.replicas[voter].disk.clone();
        self.deliver_messages(|it| it.is_election() && it.is_within(1 << voter | 1 << candidate));
        self.replace_disk(voter, disk);
        self.rejoin_replica(voter, ALL & !(1 << candidate), is_poll_only);
    }

    /// The leader may take any replica for responsive or silent, as the operator's change takes all for responsive.
    fn change_randomly(&mut self, leader: usize, target: &mut Mask) {
        let silent = if self.rng.random_bool(0.85) { ALL } else { self.draw_subset(ALL, 2) };
        if !self.change_active_set(leader, *target, silent) || self.rng.random_bool(0.15) {
            let peer_count = self.draw_item(&[2, 2, 3, 3, 4]);
            *target = self.draw_subset(ALL & !(1 << leader), peer_count) | 1 << leader;
        }
    }

    /// Runs steps of many messages each, which reach long sequences of changes and faults.
    pub fn run_compound_steps(&mut self) {
        let (mut target, drop_probability) = (ALL, self.draw_item(&[0.3, 0.7, 0.95]));
        for _ in 0..self.draw_item(&[30, 80, 160]) {
            let (id, count) = (self.rng.random_range(0..SIZE), self.draw_item(&[2, 3, 3, 4, 4, 5]));
            let peers =
                if self.rng.random_bool(0.3) { target } else { self.draw_subset(ALL, count) };
            let leader = iter_ids(self.select_leaders()).choose(&mut self.rng);
            let is_poll_only = self.rng.random_bool(0.6);
            self.back_up_disks(peers);
            match (self.rng.random_range(0..16), leader) {
                (action @ 0..=5, Some(leader)) => {
                    if action < 4 {
                        self.change_randomly(leader, &mut target)
                    } else {
                        self.append_entry(leader, None)
                    }
                    if self.rng.random_bool(0.75) {
                        self.handle_timer(leader);
                        self.deliver_messages(|it| {
                            !it.is_election() && it.is_within(peers | 1 << leader)
                        });
                    }
                }
                (0..=6, _) => {
                    self.start_election(id);
                    self.deliver_messages(|it| {
                        (is_poll_only || it.is_election()) && it.is_within(peers | 1 << id)
                    });
                }
                (7, _) => self.start_election(id),
                (8..=9, _) => {
                    let requests = self
                        .messages
                        .iter()
                        .filter(|it| matches!(it.body, Body::RequestVote { .. }));
                    if let Some(&Message { from, to, .. }) = requests.choose(&mut self.rng) {
                        self.forget_vote(to, from, is_poll_only);
                    }
                }
                (10..=11, _) => {
                    self.damage_disk(id);
                    self.rejoin_replica(id, peers, is_poll_only);
                }
                (12, _) => {
                    for id in iter_ids(peers) {
                        if self.rng.random_bool(0.4) {
                            self.damage_disk(id)
                        } else {
                            self.stop_replica(id)
                        }
                        self.start_replica(id);
                    }
                    iter_ids(peers).for_each(|id| self.rejoin_replica(id, peers, is_poll_only));
                }
                (13..=14, _) => {
                    let rival = leader.unwrap_or(id);
                    let inactive =
                        ALL & !to_mask(&self.replicas[rival].disk.get_active_set().voters);
                    let candidate = iter_ids(inactive).choose(&mut self.rng).unwrap_or(id);
                    let voters = self.draw_subset(ALL & !(1 << candidate | 1 << rival), 2);
                    self.race_forgotten_votes(candidate, voters, rival, is_poll_only);
                }
                _ => iter_ids(peers).for_each(|id| self.rejoin_replica(id, peers, is_poll_only)),
            }
            if self.rng.random_bool(drop_probability) {
                self.messages.retain(Message::is_election);
            }
        }
    }

    /// `voters` forget their votes for `candidate`, and commit with `rival`. Then the remaining votes arrive.
    pub fn race_forgotten_votes(
        &mut self,
        candidate: usize,
        voters: Mask,
        rival: usize,
        is_poll_only: bool,
    ) {
        self.messages.clear();
        self.start_election(candidate);
        iter_ids(voters).for_each(|voter| self.forget_vote(voter, candidate, is_poll_only));
        self.start_election(rival);
        self.handle_timer(rival);
        self.deliver_messages(|it| it.is_within(voters | 1 << rival));
        self.deliver_messages(Message::is_election);
    }

    /// Runs steps of one message or one fault each.
    pub fn run_message_steps(&mut self) {
        let weights = [
            [400, 1200],
            [20, 60],
            [4, 30],
            [0, 10],
            [0, 6],
            [4, 25],
            [30, 30],
            [3, 20],
            [20, 120],
            [0, 10],
        ];
        let weights = weights.map(|pair| self.draw_item(&pair));
        let (loss_probability, fault_probability) =
            (self.draw_item(&[0.0, 0.1]), self.draw_item(&[0.0, 0.03, 0.2]));
        let (mut target, mut side) = (ALL, ALL);
        for _ in 0..self.draw_item(&[300, 1000, 2500]) {
            let mut remainder = self.rng.random_range(0..weights.iter().sum::<i32>());
            let action = weights.iter().position(|weight| {
                remainder -= weight;
                remainder < 0
            });
            let (id, leaders) = (self.rng.random_range(0..SIZE), self.select_leaders());
            match action.unwrap() {
                0 => self.deliver_one_message(side, loss_probability, fault_probability),
                1 => self.handle_timer(id),
                2 => self.start_election(id),
                3 => iter_ids(leaders).for_each(|leader| self.append_entry(leader, None)),
                4 => self.stop_replica(id),
                5 => self.damage_disk(id),
                6 => self.start_replica(id),
                7 => {
                    let random_side = self.rng.random_range(0..=ALL);
                    side = self.draw_item(&[ALL, target, random_side]);
                }
                8 => iter_ids(leaders).for_each(|leader| self.change_randomly(leader, &mut target)),
                _ => {
                    self.back_up_disks(target);
                    self.run_fair_round(target, true);
                }
            }
        }
    }

    /// Delivers a message that does not cross the border of `side`. Its receiver may lose what it has just stored.
    fn deliver_one_message(&mut self, side: Mask, loss_probability: f64, fault_probability: f64) {
        let is_deliverable = |index: &usize| {
            self.messages[*index].is_within(side) || self.messages[*index].is_within(!side)
        };
        let offset = self.rng.random_range(0..=self.messages.len());
        let Some(index) = (offset..self.messages.len()).chain(0..offset).find(is_deliverable)
        else {
            return;
        };
        let message = if self.rng.random_bool(0.03) {
            self.messages[index].clone()
        } else {
            self.messages.swap_remove(index)
        };
        let (id, previous) = (message.to, self.replicas[message.to].disk.clone());
        if !self.rng.random_bool(loss_probability) {
            self.deliver_message(message);
        }
        let Replica { disk, backups, .. } = &mut self.replicas[id];
        if (disk.vote, disk.get_last_log_id()) != (previous.vote, previous.get_last_log_id()) {
            backups.push(previous);
            if self.rng.random_bool(fault_probability) {
                self.damage_disk(id);
                self.start_replica(id);
            }
        }
    }
}
