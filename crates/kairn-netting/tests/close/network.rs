//! A ledger that is just large enough to drive the close, and checks each result.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
};

use kairn_netting::{
    Cover, Parallelism,
    close::{
        Backlog, Blocker, Close, Collector, EligibleTrade, FrozenBatch, Funding, Prepared,
        SlotCache, close_batch,
    },
};
use kairn_protocol::{AssetId, BatchId, MemberId, Trade, TradeNumber};

use crate::checker::check_close;

pub type Position = (MemberId, AssetId);

#[derive(Clone, Default)]
pub struct Accounts {
    pub balances: BTreeMap<Position, u64>,
    /// The limits that apply again in every batch.
    pub caps: BTreeMap<Position, u64>,
    pub is_authorised: Vec<bool>,
    pub is_readmission_enabled: bool,
}

impl Cover for Accounts {
    fn get_cover(&self, member: MemberId, asset: AssetId) -> u64 {
        let balance = self.balances.get(&(member, asset)).copied().unwrap_or(0);
        let cap = self.caps.get(&(member, asset)).copied().unwrap_or(u64::MAX);
        if self.is_authorised[member.to_index()] { balance.min(cap) } else { 0 }
    }
}

impl Accounts {
    pub fn get_funding(&self) -> Funding<'_> {
        let Self { is_authorised, is_readmission_enabled, .. } = self;
        Funding { cover: self, is_authorised, is_readmission_enabled: *is_readmission_enabled }
    }
}

pub struct Network {
    pub accounts: Accounts,
    pub backlog: Backlog,
    pub collector: Collector,
    pub frozen: Option<FrozenBatch>,
    /// The collecting batch.
    pub batch_id: BatchId,
    /// Every eligible trade, with its blocker if it waits.
    pub pending: BTreeMap<TradeNumber, (EligibleTrade, Option<Blocker>)>,
    /// The pending trades that are in `collector`.
    collecting: BTreeSet<TradeNumber>,
    trade_count: u32,
    slot_cache: Cell<SlotCache>,
}

impl Network {
    pub fn new(member_count: usize) -> Self {
        let is_authorised = vec![true; member_count];
        Self {
            accounts: Accounts {
                is_authorised,
                is_readmission_enabled: true,
                ..Default::default()
            },
            backlog: Backlog::default(),
            collector: Collector::default(),
            frozen: None,
            batch_id: BatchId::FIRST,
            pending: BTreeMap::new(),
            collecting: BTreeSet::new(),
            trade_count: 0,
            slot_cache: Cell::default(),
        }
    }

    /// Like [`Self::new`], with two more members whose 1,100 trades wait for ever. A smaller backlog is
    /// tried whole in every close, which would hide the faults of the queues.
    pub fn with_large_backlog(member_count: usize) -> Self {
        let (mut network, first) = (Self::new(member_count + 2), member_count as u16);
        (0..1100).for_each(|index| _ = network.submit([first, first + 1], 1000 + index % 64, 1, 1));
        network.settle();
        network
    }

    /// `parties` are the seller and the buyer.
    pub fn submit(
        &mut self,
        parties: [u16; 2],
        instrument: u32,
        quantity: u64,
        amount: u64,
    ) -> TradeNumber {
        let (number, [seller, buyer]) =
            (TradeNumber::new(self.batch_id, self.trade_count), parties.map(MemberId));
        self.trade_count += 1;
        let trade =
            Trade { number, quantity, amount, instrument: AssetId(instrument), buyer, seller };
        self.add(EligibleTrade {
            trade,
            age: self.batch_id,
            is_submitted_by_buyer: self.trade_count.is_multiple_of(3),
        });
        number
    }

    pub fn add(&mut self, trade: EligibleTrade) {
        self.collector.add(trade);
        self.collecting.insert(trade.trade.number);
        self.pending.insert(trade.trade.number, (trade, None));
    }

    /// Withdraws a pending trade, and checks that exactly one stage had it.
    pub fn withdraw(&mut self, number: TradeNumber) -> EligibleTrade {
        let (expected, blocker) = self.pending.remove(&number).unwrap();
        assert_eq!(self.backlog.find_trade(number), blocker.map(|blocker| (expected, blocker)));
        let frozen = self.frozen.as_ref().and_then(|batch| batch.find_trade(&expected.trade));
        assert_eq!(
            frozen.or(self.collector.find_trade(&expected.trade)),
            blocker.is_none().then_some(expected)
        );
        let frozen = self.frozen.as_mut().and_then(|batch| batch.withdraw(&expected.trade));
        let found =
            [self.collector.withdraw(&expected.trade), frozen, self.backlog.withdraw(number)];
        assert_eq!(Vec::from_iter(found.into_iter().flatten()), [expected]);
        self.collecting.remove(&number);
        expected
    }

    pub fn withdraw_member(&mut self, member: MemberId) -> Vec<EligibleTrade> {
        let mut trades = self.collector.withdraw_member(member);
        trades.extend(self.frozen.iter_mut().flat_map(|batch| batch.withdraw_member(member)));
        trades.extend(self.backlog.withdraw_member(member));
        trades.sort_by_key(|it| it.trade.number);
        let expected = self
            .pending
            .extract_if(.., |_, (it, _)| [it.trade.buyer, it.trade.seller].contains(&member));
        assert_eq!(trades, Vec::from_iter(expected.map(|(_, (trade, _))| trade)));
        self.collecting.retain(|number| self.pending.contains_key(number));
        trades
    }

    /// A negative `change` withdraws at most the balance.
    pub fn deposit(&mut self, member: u16, asset: u32, change: i64) {
        let balance = self.accounts.balances.entry((MemberId(member), AssetId(asset))).or_default();
        *balance = balance.saturating_add_signed(change);
        self.backlog.note_cover_change(MemberId(member), AssetId(asset));
        self.slot_cache.get_mut().note_cover_change(MemberId(member), Some(AssetId(asset)));
    }

    pub fn set_cap(&mut self, member: u16, asset: u32, cap: u64) {
        self.accounts.caps.insert((MemberId(member), AssetId(asset)), cap);
        self.backlog.note_cover_change(MemberId(member), AssetId(asset));
        self.slot_cache.get_mut().note_cover_change(MemberId(member), Some(AssetId(asset)));
    }

    pub fn set_authorised(&mut self, member: u16, is_authorised: bool) {
        self.accounts.is_authorised[usize::from(member)] = is_authorised;
        self.backlog.note_member_change(MemberId(member));
        self.slot_cache.get_mut().note_cover_change(MemberId(member), None);
    }

    pub fn freeze(&mut self) {
        let (collector, member_count) =
            (std::mem::take(&mut self.collector), self.accounts.is_authorised.len());
        self.frozen = Some(collector.freeze(self.batch_id, member_count, Parallelism::Sequential));
        self.collecting.clear();
        self.batch_id = self.batch_id.next();
    }

    /// Builds the cache that the next [`Self::compute_close`] uses.
    pub fn cache_slots(&mut self) {
        let batch = self.frozen.as_ref().unwrap();
        self.slot_cache.set(SlotCache::new(
            batch,
            &self.backlog,
            &self.accounts,
            Parallelism::Sequential,
        ));
    }

    /// Moves the waiting trades that `is_moved` accepts into the frozen batch.
    pub fn move_trades(&mut self, is_moved: impl Fn(&EligibleTrade) -> bool + Sync) {
        self.backlog.move_trades(self.frozen.as_mut().unwrap(), Parallelism::Sequential, is_moved);
    }

    pub fn compute_close(&self, prepared: Option<&Close>, parallelism: Parallelism) -> Close {
        let (batch, funding) = (self.frozen.as_ref().unwrap(), self.accounts.get_funding());
        let prepared = Prepared { close: prepared, slots: self.slot_cache.take() };
        close_batch(batch, &self.backlog, &funding, prepared, parallelism, &mut |_| ())
    }

    /// Checks and applies the close of the frozen batch. Returns the trades that settled.
    pub fn apply(&mut self, close: &Close) -> Vec<EligibleTrade> {
        let batch = self.frozen.take().unwrap();
        let trades =
            self.pending.values().filter(|it| !self.collecting.contains(&it.0.trade.number));
        let trades: Vec<_> = trades.copied().collect();
        let blockers = check_close(close, batch.batch_id(), &trades, &self.accounts);
        let mut settled = Vec::new();
        for ((trade, _), blocker) in trades.into_iter().zip(blockers) {
            match blocker {
                Some(_) => _ = self.pending.insert(trade.trade.number, (trade, blocker)),
                None => settled.extend(self.pending.remove(&trade.trade.number).map(|it| it.0)),
            }
        }
        let mut listed: Vec<_> = (0..close.shards.len())
            .flat_map(|it| close.iter_settled(it, &batch, &self.backlog))
            .collect();
        listed.sort_by_key(|it| it.trade.number);
        assert_eq!(listed, settled);
        let transfers = close.shards.iter().map(|shard| &*shard.transfers);
        for net in transfers.chain([&close.cash_transfers]).flat_map(|it| it.nets()) {
            let balance = self.accounts.balances.entry((net.member, net.asset)).or_default();
            *balance = balance.strict_add_signed(net.amount);
        }
        self.backlog.apply(&batch, close, Parallelism::Sequential);
        let mut waiting: Vec<_> = self.backlog.iter_trades().map(|it| (it.0, Some(it.1))).collect();
        waiting.sort_by_key(|it| it.0.trade.number);
        assert!(waiting.iter().eq(self.pending.values().filter(|it| it.1.is_some())));
        for member in (0..batch.member_count() as u16).map(MemberId) {
            let trades = waiting.iter().map(|it| it.0.trade);
            let count = trades.filter(|it| [it.buyer, it.seller].contains(&member)).count();
            assert_eq!(self.backlog.count_member_trades(member), count as u64);
        }
        settled
    }

    /// Freezes, closes and applies the collecting batch. Returns the close, and the numbers that settled.
    pub fn settle(&mut self) -> (Close, Vec<TradeNumber>) {
        self.freeze();
        let (batch, funding) = (self.frozen.as_mut().unwrap(), self.accounts.get_funding());
        self.backlog.move_recovered_trades(batch, &funding, Parallelism::Sequential);
        let close = self.compute_close(None, Parallelism::Sequential);
        let numbers = self.apply(&close).iter().map(|it| it.trade.number).collect();
        (close, numbers)
    }
}
