//! The books of every member, which verify their streams and decide their funding.

use std::time::Duration;

use kairn_books::{Books, BooksUpdate};
use kairn_protocol::*;
use kairn_testkit::Workload;

use crate::measure;

pub struct MemberBooks {
    /// By member, with the frames that it has not read.
    books: Vec<(Books, Vec<u8>)>,
    log_index: LogIndex,
    genesis: Genesis,
    /// Any further member authorises without limit.
    workload_member_count: usize,
    /// If not, the books get no events.
    is_enabled: bool,
}

impl MemberBooks {
    pub fn new(genesis: &Genesis, workload_member_count: usize, is_enabled: bool) -> Self {
        let mut books = Self {
            books: Vec::new(),
            log_index: 0,
            genesis: genesis.clone(),
            workload_member_count,
            is_enabled,
        };
        (0..workload_member_count).for_each(|_| _ = books.add_member());
        books
    }

    pub fn add_member(&mut self) -> MemberId {
        let member = MemberId(self.books.len() as u16);
        self.books.push((Books::new(&self.genesis, member), Vec::new()));
        member
    }

    pub fn append_events(&mut self, events: &EventBuffer) {
        self.log_index += 1;
        for (stream, event) in events
            .iter()
            .take_while(|_| self.is_enabled)
            .filter(|(stream, _)| *stream != StreamId::NETWORK)
        {
            let frame = EventFrame { log_index: self.log_index, event };
            encode_into(&frame, &mut self.books[stream.to_index() - 1].1);
        }
    }

    /// Returns the time that all books took, one after the other.
    pub fn read_events(&mut self) -> Duration {
        let mut duration = Duration::ZERO;
        for (books, frames) in &mut self.books {
            let mut update = BooksUpdate::default();
            measure(&mut duration, || books.apply_page(frames, self.log_index, None, &mut update))
                .expect("the books accept the ledger's events");
            frames.clear();
        }
        duration
    }

    /// Answers each funding call among `events` by the workload's policy.
    pub fn build_authorisations(
        &self,
        workload: &Workload,
        events: &EventBuffer,
    ) -> Vec<(Principal, Command)> {
        let authorisations = events.iter().filter_map(|(stream, event)| {
            let Ok(Event::FundingCalled(call)) = decode(event) else { return None };
            let member = MemberId(stream.to_index() as u16 - 1);
            let (mut cash_cap, mut delivery_caps) = (limits::MAX_AMOUNT, Vec::new());
            if member.to_index() < self.workload_member_count {
                let decision = workload.decide_funding(member, &call)?;
                (cash_cap, delivery_caps) = (decision.cash_cap, decision.delivery_caps);
            }
            let (batch_id, call_digest) = (call.batch_id, call.compute_digest(member));
            let authorisation =
                BatchAuthorisation { batch_id, call_digest, cash_cap, delivery_caps };
            Some((Principal::Member(member), Command::AuthoriseBatch(authorisation)))
        });
        authorisations.collect()
    }
}

/// Returns the number of earlier trades that the statements among `events` list.
pub fn count_tried_trades(events: &EventBuffer) -> usize {
    let counts = events.iter().filter_map(|(_, event)| {
        let Ok(Event::Settled(certified)) = decode(event) else { return None };
        Some(decode::<Statement>(&certified.statement).unwrap().retried.len())
    });
    counts.sum::<usize>() / 2
}
