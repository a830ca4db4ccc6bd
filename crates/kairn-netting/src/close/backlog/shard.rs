//! One shard's waiting trades, with their queues by instrument.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use kairn_protocol::{MemberId, prefetch_line};

use super::{
    queue::{Entry, NO_DEBIT, Queue, UNBLOCKED, get_size_class},
    store::Store,
};
use crate::close::{Blocker, frozen::SlotKey, record::Record};

/// A position's net receipt from each counterparty, in ascending order of counterparty.
pub(in crate::close) type Legs = Vec<(MemberId, i128)>;

/// The summary of one member's waiting sales of one instrument.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
pub(in crate::close) struct Seller {
    pub member: MemberId,
    /// The least class of the sales that wait for securities.
    pub min_class: u16,
    pub sale_count: u32,
    /// The sum of all the quantities, in 96 bits.
    quantity_high: u32,
    quantity_low: u64,
}

impl Seller {
    fn new(member: MemberId) -> Self {
        Self { member, min_class: UNBLOCKED, sale_count: 0, quantity_high: 0, quantity_low: 0 }
    }

    #[inline]
    pub fn get_quantity(&self) -> i128 {
        (i128::from(self.quantity_high) << 64) | i128::from(self.quantity_low)
    }

    /// Adds a sale if `sign` is 1, and removes it if `sign` is -1.
    fn add_sale(&mut self, quantity: u64, sign: i32) {
        self.sale_count = self.sale_count.strict_add_signed(sign);
        let quantity = self.get_quantity() + i128::from(sign) * i128::from(quantity);
        (self.quantity_high, self.quantity_low) = ((quantity >> 64) as u32, quantity as u64);
    }
}

/// The waiting trades of one instrument. A payment, which has no quantity, is in no book.
#[derive(Debug, Default)]
pub(in crate::close) struct Book {
    /// The members with a waiting sale, in ascending order.
    pub sellers: Vec<Seller>,
    pub sales: Queue<true>,
    pub purchases: Queue<true>,
}

impl Book {
    /// `indexes` are those of all the book's trades in `store`.
    fn from_trades(store: &Store, indexes: &[u32]) -> Self {
        let mut trades =
            Vec::from_iter(indexes.iter().map(|index| (*index, *store.get_record(*index))));
        trades.sort_unstable_by_key(|(_, record)| (record.buyer(), record.order()));
        let mut entries = Vec::from_iter(
            trades
                .iter()
                .map(|(index, record)| (get_purchase_entry(*index, record), record.order())),
        );
        let purchases = Queue::from_sorted(&entries);
        trades.sort_unstable_by_key(|(_, record)| (record.seller(), record.order()));
        entries.clear();
        let sellers =
            trades.chunk_by(|left, right| left.1.seller() == right.1.seller()).map(|sales| {
                let mut seller = Seller::new(sales[0].1.seller());
                for (index, record) in sales {
                    let blocker = store.get_blocker(*index).expect("the trade is stored");
                    let sale = get_sale_entry(*index, record, blocker);
                    seller.add_sale(record.quantity, 1);
                    seller.min_class = seller.min_class.min(get_size_class(sale.debit));
                    entries.push((sale, record.order()));
                }
                seller
            });
        let mut sellers = Vec::from_iter(sellers);
        sellers.shrink_to_fit();
        Self { sellers, sales: Queue::from_sorted(&entries), purchases }
    }

    #[inline]
    fn find_seller_index(&self, member: MemberId) -> Result<usize, usize> {
        self.sellers.binary_search_by_key(&member, |seller| seller.member)
    }
}

/// Why the next close reads the cover of a position that has waiting sales.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub(in crate::close) enum Note {
    /// The last close debited it, so a new cap may give it more cover than the slack that remained.
    Debited,
    /// The caller reported a change, or the last close did not finish with it.
    Changed,
}

#[derive(Debug, Default)]
pub(in crate::close) struct BacklogShard {
    pub store: Store,
    books: Vec<Book>,
    pub notes: BTreeMap<SlotKey, Note>,
    /// A cache: the legs of the positions with many waiting trades that exclusion has read.
    pub legs: HashMap<SlotKey, Legs>,
    /// It rises with each change of a trade, and is no part of the state.
    pub change_count: u64,
}

fn get_sale_entry(index: u32, record: &Record, blocker: Blocker) -> Entry {
    let is_blocked = blocker == Blocker::Securities;
    let debit = if is_blocked { record.quantity } else { NO_DEBIT };
    Entry { index, tag: record.seller().0, debit }
}

fn get_purchase_entry(index: u32, record: &Record) -> Entry {
    Entry { index, tag: record.buyer().0, debit: NO_DEBIT }
}

impl BacklogShard {
    pub(super) fn from_store(store: Store) -> Self {
        let mut indexes_by_book = Vec::<Vec<u32>>::new();
        for index in store.iter_indexes().filter(|index| store.get_record(*index).quantity > 0) {
            let book = store.get_record(index).book();
            indexes_by_book.resize_with(indexes_by_book.len().max(book + 1), Vec::new);
            indexes_by_book[book].push(index);
        }
        let books = indexes_by_book.into_iter().map(|indexes| Book::from_trades(&store, &indexes));
        Self { books: books.collect(), store, ..Self::default() }
    }

    pub(super) fn estimate_memory(&self) -> usize {
        let books = self.books.iter().map(|Book { sellers, sales, purchases }| {
            sellers.capacity() * size_of::<Seller>()
                + sales.estimate_memory()
                + purchases.estimate_memory()
        });
        self.store.estimate_memory()
            + self.books.capacity() * size_of::<Book>()
            + books.sum::<usize>()
    }

    #[inline]
    pub fn get_book(&self, book: u16) -> Option<&Book> {
        self.books.get(usize::from(book))
    }

    #[inline]
    pub fn find_seller(&self, key: SlotKey) -> Option<&Seller> {
        let book = self.get_book(key.book)?;
        Some(&book.sellers[book.find_seller_index(key.member).ok()?])
    }

    #[inline]
    pub fn prefetch_trade(&self, index: u32) {
        prefetch_line(std::slice::from_ref(self.store.get_record(index)), 0);
    }

    #[inline]
    pub fn prefetch_sellers(&self, book: u16) {
        self.get_book(book)
            .inspect(|book| prefetch_line(&book.sellers, size_of_val(&book.sellers[..]) / 2));
    }

    #[inline]
    pub fn prefetch_sales(&self, book: u16) {
        self.get_book(book).inspect(|book| book.sales.prefetch_chunks());
    }

    /// Returns every position with a waiting sale, in ascending order.
    pub fn iter_sellers(&self) -> impl Iterator<Item = (SlotKey, &Seller)> {
        self.books.iter().enumerate().flat_map(|(index, book)| {
            book.sellers.iter().map(move |seller| (SlotKey::new(index, seller.member), seller))
        })
    }

    /// Adds the stored trade at `index` to its book.
    pub(super) fn enqueue_trade(&mut self, index: u32) {
        self.change_count += 1;
        let record = *self.store.get_record(index);
        if record.quantity == 0 {
            return;
        }
        if self.books.len() <= record.book() {
            self.books.resize_with(record.book() + 1, Book::default);
        }
        let blocker = self.store.get_blocker(index).expect("the trade is stored");
        let (book, sale) =
            (&mut self.books[record.book()], get_sale_entry(index, &record, blocker));
        let get_order = |entry: &Entry| self.store.get_record(entry.index).order();
        book.sales.insert(sale, record.order(), get_order);
        book.purchases.insert(get_purchase_entry(index, &record), record.order(), get_order);
        let member = record.seller();
        let seller_index = book.find_seller_index(member).unwrap_or_else(|seller_index| {
            if book.sellers.len() == book.sellers.capacity() {
                book.sellers.reserve_exact(1 + book.sellers.len() / 4);
            }
            book.sellers.insert(seller_index, Seller::new(member));
            seller_index
        });
        let seller = &mut book.sellers[seller_index];
        seller.add_sale(record.quantity, 1);
        seller.min_class = seller.min_class.min(get_size_class(sale.debit));
        self.update_legs(&record, record.quantity.into());
    }

    /// Gives the trade at `index` another blocker, or removes it. The caller must then call
    /// [`Self::update_seller`] for its seller's position.
    pub(super) fn change_trade(&mut self, index: u32, blocker: Option<Blocker>) {
        self.change_count += 1;
        let record = *self.store.get_record(index);
        if let Some(blocker) = blocker {
            self.store.blockers[index as usize] = Some(blocker);
            let sale = get_sale_entry(index, &record, blocker);
            return self.books[record.book()].sales.set_debit(sale, record.order());
        }
        self.store.remove(index);
        if record.quantity > 0 {
            let book = &mut self.books[record.book()];
            book.sales.remove(index, record.seller().0, record.order());
            book.purchases.remove(index, record.buyer().0, record.order());
            let seller_index = book.find_seller_index(record.seller()).expect("it had a sale");
            book.sellers[seller_index].add_sale(record.quantity, -1);
            self.update_legs(&record, -i128::from(record.quantity));
        }
    }

    /// Removes the trades that `is_removed` accepts, and returns them with their blockers. It makes one
    /// pass over the store and each queue. The caller updates the members.
    pub(super) fn extract_trades(
        &mut self,
        is_removed: impl Fn(&Record, Blocker) -> bool,
    ) -> (Vec<Record>, Vec<Blocker>) {
        let (records, blockers) = self.store.extract_trades(is_removed);
        if records.is_empty() {
            return (records, blockers);
        }
        self.change_count += 1;
        let Self { store, books, notes, legs, .. } = self;
        legs.clear();
        for book in books.iter_mut().filter(|book| !book.sellers.is_empty()) {
            let is_stored = |entry: &Entry| store.get_blocker(entry.index).is_some();
            let old_count = book.sales.count_entries();
            book.sales.retain_entries(is_stored);
            if book.sales.count_entries() == old_count {
                continue;
            }
            book.purchases.retain_entries(is_stored);
            book.sellers.retain_mut(|seller| {
                *seller = Seller::new(seller.member);
                for sale in book.sales.iter_group(seller.member.0, NO_DEBIT) {
                    seller.add_sale(store.get_record(sale.index).quantity, 1);
                    seller.min_class = seller.min_class.min(get_size_class(sale.debit));
                }
                seller.sale_count > 0
            });
            book.sellers.shrink_to_fit();
        }
        notes.retain(|key, _| books[usize::from(key.book)].find_seller_index(key.member).is_ok());
        (records, blockers)
    }

    pub(super) fn update_seller(&mut self, key: SlotKey) {
        let Some(book) = self.books.get_mut(usize::from(key.book)) else { return };
        let Ok(seller_index) = book.find_seller_index(key.member) else { return };
        if book.sellers[seller_index].get_quantity() == 0 {
            book.sellers.remove(seller_index);
            book.sellers.shrink_to(2 * book.sellers.len());
            self.legs.remove(&key);
            self.notes.remove(&key);
        } else {
            let min_debit = book.sales.find_min_debit(key.member.0).expect("the seller has a sale");
            book.sellers[seller_index].min_class = get_size_class(min_debit);
        }
    }

    fn update_legs(&mut self, record: &Record, quantity: i128) {
        let (buyer, seller) = (record.buyer(), record.seller());
        for (member, counterparty, receipt) in
            [(buyer, seller, quantity), (seller, buyer, -quantity)]
        {
            if let Some(legs) = self.legs.get_mut(&SlotKey::new(record.book(), member)) {
                match legs.binary_search_by_key(&counterparty, |leg| leg.0) {
                    Ok(index) => legs[index].1 += receipt,
                    Err(index) => legs.insert(index, (counterparty, receipt)),
                }
            }
        }
    }

    /// Returns the counterparty and the receipt of each waiting trade of a position.
    pub fn iter_receipts(&self, key: SlotKey) -> impl Iterator<Item = (MemberId, i128)> {
        self.get_book(key.book).into_iter().flat_map(move |book| {
            let [sales, purchases] = [&book.sales, &book.purchases].map(|queue| {
                queue.iter_group(key.member.0, NO_DEBIT).map(|it| self.store.get_record(it.index))
            });
            let sales = sales.map(|record| (record.buyer(), -i128::from(record.quantity)));
            sales.chain(purchases.map(|record| (record.seller(), i128::from(record.quantity))))
        })
    }

    /// Notes a position, unless it has no waiting sale. Returns whether it has one.
    pub(super) fn note_position(&mut self, key: SlotKey, note: Note) -> bool {
        let has_sales = self.find_seller(key).is_some();
        if has_sales {
            self.notes.entry(key).and_modify(|old| *old = note.max(*old)).or_insert(note);
        }
        has_sales
    }
}
