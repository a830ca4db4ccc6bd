//! Seeded traffic with every kind of change that the ledger can make.

use kairn_netting::close::EligibleTrade;
use kairn_protocol::MemberId;
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::network::Network;

pub struct Traffic {
    pub rng: ChaCha8Rng,
    pub member_count: u16,
    /// Instruments are spaced so that some share a shard.
    pub instrument_count: u32,
    pub trade_count: u32,
    pub max_size: u64,
    /// The deposits of securities and of cash in one step, in percent of the trades' sizes.
    pub deposit_percents: [u32; 2],
    /// The probability of each rare change in one step.
    pub event_probability: f64,
    pub withdrawn: Vec<EligibleTrade>,
}

impl Traffic {
    /// Draws the parameters of a small network.
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut choose = |values: &[u32]| values[rng.random_range(0..values.len())];
        Self {
            member_count: choose(&[2, 3, 5, 8, 20]) as u16,
            instrument_count: choose(&[1, 2, 6, 30]),
            trade_count: choose(&[3, 10, 40, 150]),
            max_size: 1 << choose(&[0, 2, 7, 20, 44]),
            deposit_percents: [choose(&[2, 10, 40, 200]), choose(&[2, 10, 200])],
            event_probability: f64::from(choose(&[0, 5, 25])) / 100.0,
            withdrawn: Vec::new(),
            rng,
        }
    }

    fn draw_size(&mut self) -> u64 {
        let max_size = (self.max_size >> self.rng.random_range(0..4)).max(1);
        self.rng.random_range(1..=max_size)
    }

    /// Low members and instruments are the busiest.
    fn draw_position(&mut self) -> (u16, u32) {
        let member = self.rng.random_range(0..self.member_count);
        let instrument = self.rng.random_range(0..self.instrument_count);
        let member = if self.rng.random() { self.rng.random_range(0..=member) } else { member };
        (member, 1 + 16 * self.rng.random_range(0..=instrument))
    }

    pub fn submit_trades(&mut self, network: &mut Network) {
        for _ in 0..self.rng.random_range(self.trade_count / 2..=self.trade_count) {
            let (seller, instrument) = self.draw_position();
            let buyer = (seller + self.rng.random_range(1..self.member_count)) % self.member_count;
            let (quantity, amount) = (self.draw_size(), self.draw_size());
            match self.rng.random_range(0..20) {
                0 => network.submit([seller, buyer], instrument, quantity, 0),
                1 => network.submit([seller, buyer], 0, 0, amount),
                _ => network.submit([seller, buyer], instrument, quantity, amount),
            };
        }
    }

    /// Deposits, withdraws, holds, releases, suspends, and changes caps and authorisations.
    pub fn change_network(&mut self, network: &mut Network) {
        for (is_cash, percent) in [false, true].into_iter().zip(self.deposit_percents) {
            for _ in 0..(self.trade_count * percent + self.rng.random_range(0..200)) / 200 {
                let ((member, instrument), size) = (self.draw_position(), self.draw_size() as i64);
                let change = if self.rng.random_bool(0.1) { -4 * size } else { size };
                network.deposit(member, if is_cash { 0 } else { instrument }, change);
            }
        }
        let [holds, releases, suspends, caps, authorises, switches] =
            [3.0, 3.0, 0.2, 3.0, 2.0, 0.5]
                .map(|it| self.rng.random_bool(it * self.event_probability));
        let (member, instrument) = self.draw_position();
        if holds {
            let pending =
                network.pending.iter().filter(|it| it.1.0.trade.buyer.0 < self.member_count);
            for number in pending.map(|it| *it.0).sample(&mut self.rng, 3) {
                self.withdrawn.push(network.withdraw(number));
            }
        }
        if releases {
            self.withdrawn.drain(..self.withdrawn.len().div_ceil(2)).for_each(|it| network.add(it));
        }
        if suspends {
            self.withdrawn.extend(network.withdraw_member(MemberId(member)));
        }
        if caps {
            let (asset, cap) = (if self.rng.random() { 0 } else { instrument }, self.draw_size());
            network.set_cap(member, asset, if self.rng.random() { cap } else { u64::MAX });
        }
        if authorises {
            network.set_authorised(member, self.rng.random_bool(0.7));
        }
        if switches {
            network.accounts.is_readmission_enabled = self.rng.random_bool(0.6);
        }
    }
}
