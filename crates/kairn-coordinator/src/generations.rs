//! Fences the older of two processes of one replica, such as one that a move has left running.
//!
//! Rejoin bounds what earlier processes *have* promised. One that still runs would go on promising.
//! So each process has a [`Generation`] above those of its predecessors, and every message carries
//! the highest generation that its sender knows of each replica. A receiver merges that
//! vector first, and discards the requests and replies of a lower generation.
//!
//! A process gets its floors from every other voter, or by an entry that a majority of them commits.
//! All of those know its generation by then, so no majority can count an older process again.

use std::collections::BTreeMap;

use kairn_protocol::ReplicaId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation {
    number: u64,
    /// Orders two processes that chose the same number.
    incarnation: u64,
}

pub type GenerationVector = BTreeMap<ReplicaId, Generation>;

/// No replica has this id. Its entry's number is the history epoch to which the vector belongs.
const EPOCH_KEY: ReplicaId = ReplicaId(0);

pub fn get_epoch(vector: &GenerationVector) -> u64 {
    vector.get(&EPOCH_KEY).map_or(0, |entry| entry.number)
}

fn raise_generations<'a>(
    vector: &mut GenerationVector,
    entries: impl IntoIterator<Item = (&'a ReplicaId, &'a Generation)>,
) {
    for (&id, &generation) in entries {
        let known = vector.entry(id).or_insert(generation);
        *known = generation.max(*known);
    }
}

/// A newer process of this replica has started, and this one must stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Superseded;

/// What one process knows of the generations.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Generations {
    own_id: ReplicaId,
    vector: GenerationVector,
    /// Floors hold only for the generation under which they were requested.
    has_floors: bool,
    /// What the messages of later epochs said before the floors. Such an epoch may be a rehearsal's or an
    /// abandoned one, so its vector is neither stored nor passed on until the own vote is in it.
    later_vectors: BTreeMap<u64, GenerationVector>,
    /// What each sender said of itself before the floors. It holds in any epoch.
    sender_generations: GenerationVector,
}

impl Generations {
    /// Safety does not depend on `time_ms`, the Unix time. It keeps a process on an empty disk above
    /// an aborted predecessor of which only a stopped peer knows.
    pub fn new(
        own_id: ReplicaId,
        mut stored: GenerationVector,
        time_ms: u64,
        incarnation: u64,
    ) -> Self {
        let number = stored.get(&own_id).map_or(0, |it| it.number.saturating_add(1)).max(time_ms);
        stored.insert(own_id, Generation { number, incarnation });
        Self {
            own_id,
            vector: stored,
            has_floors: false,
            later_vectors: BTreeMap::new(),
            sender_generations: GenerationVector::new(),
        }
    }

    pub fn get_vector(&self) -> &GenerationVector {
        &self.vector
    }

    pub fn get_epoch(&self) -> u64 {
        get_epoch(&self.vector)
    }

    pub fn get_own(&self) -> Generation {
        self.vector[&self.own_id]
    }

    /// Returns whether floors that were requested under `generation` may be used.
    pub fn accept_floors(&mut self, generation: Generation) -> bool {
        let is_current = generation == self.get_own();
        self.has_floors |= is_current;
        is_current
    }

    /// Takes the epoch of the own vote. If it is later than the vector's, only the generations that hold in
    /// it remain. A restore erases the record of the others on most replicas, so successors may have lower ones.
    pub fn enter_epoch(&mut self, epoch: u64) {
        if epoch > get_epoch(&self.vector) {
            let own = self.get_own();
            self.vector = self.later_vectors.remove(&epoch).unwrap_or_default();
            raise_generations(&mut self.vector, &std::mem::take(&mut self.sender_generations));
            self.vector.insert(self.own_id, own);
            self.vector.insert(EPOCH_KEY, Generation { number: epoch, incarnation: 0 });
        }
    }

    /// Takes the vector of a message from `sender`. Of another epoch's vector, only the sender's own
    /// generation counts. A process without floors moves above any rival.
    pub fn merge(&mut self, sender: ReplicaId, other: &GenerationVector) -> Result<(), Superseded> {
        if !self.has_floors {
            raise_generations(&mut self.sender_generations, other.get_key_value(&sender));
            if get_epoch(other) > self.get_epoch() {
                raise_generations(self.later_vectors.entry(get_epoch(other)).or_default(), other);
            }
        }
        let (own, is_same_epoch) = (self.get_own(), get_epoch(other) == get_epoch(&self.vector));
        let rival = other.get(&self.own_id).filter(|generation| **generation > own);
        let rival = rival.filter(|_| is_same_epoch || !self.has_floors);
        if rival.is_some() && self.has_floors {
            return Err(Superseded);
        }
        let entries = other.iter().filter(|(id, _)| is_same_epoch || **id == sender);
        raise_generations(&mut self.vector, entries);
        if let Some(rival) = rival {
            let number = rival.number.saturating_add(1);
            self.vector.insert(self.own_id, Generation { number, ..own });
        }
        Ok(())
    }

    /// Returns whether the message with `vector` is from the newest known process of `sender`.
    pub fn is_current(&self, sender: ReplicaId, vector: &GenerationVector) -> bool {
        let later_vector = self.later_vectors.get(&get_epoch(vector)).filter(|_| !self.has_floors);
        let known = later_vector.unwrap_or(&self.vector).get(&sender);
        vector.get(&sender).is_none_or(|generation| Some(generation) >= known)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_of_a_restored_copy_before_the_floors_does_not_replace_the_running_peers() {
        let [first, second, own_id] = [1, 2, 3].map(ReplicaId);
        let start_process = |id, time_ms| Generations::new(id, [].into(), time_ms, 0);
        // Replica 1 has restarted since the copies began, and replica 2 has not.
        let running = [(first, start_process(first, 30)), (second, start_process(second, 10))];
        let mut copies = [first, second].map(|id| start_process(id, 20));
        copies.iter_mut().for_each(|copy| copy.enter_epoch(7));
        let [first_copy, second_copy] = &mut copies;
        first_copy.merge(second, second_copy.get_vector()).unwrap();
        let mut previous = start_process(own_id, 10);
        running.iter().for_each(|(id, peer)| previous.merge(*id, peer.get_vector()).unwrap());

        let mut own = Generations::new(own_id, previous.get_vector().clone(), 40, 1);
        own.merge(first, first_copy.get_vector()).unwrap();
        assert!(own.accept_floors(own.get_own()));
        assert!(running.iter().all(|(id, peer)| own.is_current(*id, peer.get_vector())));
        assert!(!own.is_current(first, first_copy.get_vector()));
        // A generation above the known one must first answer at the replica's address.
        assert!(own.get_vector()[&second] < second_copy.get_own());
    }

    #[test]
    fn later_epoch_is_passed_on_only_after_the_own_vote_and_fences_from_then_on() {
        let [own_id, sender, third] = [1, 2, 3].map(ReplicaId);
        let start_process = |id, time_ms| {
            let mut generations = Generations::new(id, [].into(), time_ms, 0);
            generations.enter_epoch(7);
            generations
        };
        let (mut peer, older_process) = (start_process(sender, 1), start_process(third, 1));
        peer.merge(third, start_process(third, 2).get_vector()).unwrap();
        let mut own = Generations::new(own_id, [].into(), 1, 0);
        own.merge(sender, peer.get_vector()).unwrap();
        assert_eq!(Vec::from_iter(own.get_vector().keys().copied()), [own_id, sender]);
        assert!(!own.is_current(third, older_process.get_vector()));
        own.accept_floors(own.get_own());
        own.enter_epoch(7);
        assert!(!own.is_current(third, older_process.get_vector()));
    }
}
