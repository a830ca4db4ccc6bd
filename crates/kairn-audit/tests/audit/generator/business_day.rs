//! Dated trades, kinds, successors, splits and calendars. Most are valid, and concern few members, so that
//! they often meet each other.

use kairn_protocol::*;
use rand::RngExt;

use super::Generator;

const HOUR_MS: u64 = 3_600_000;

/// A row with optional terms, as its first submitter sent it.
#[derive(Clone)]
pub(super) struct DatedRow {
    submitter: MemberId,
    trade_date: TradeDate,
    trade_id: TradeId,
    terms: TradeTerms,
    optional_terms: OptionalTerms,
}

impl DatedRow {
    fn to_trade(&self) -> Trade {
        self.terms.to_trade(self.submitter, TradeNumber(0))
    }
}

impl Generator {
    pub(super) fn apply_business_step(&mut self) {
        match self.rng.random_range(0..100) {
            0..26 => self.submit_dated_row(),
            26..32 => self.repeat_dated_row(),
            32..46 => self.split_recent_trades(),
            46..60 => self.instruct_dated_row(),
            60..62 => self.set_calendar(),
            62..67 => {
                let time_ms = self.get_next_close_ms() - self.draw_item(&[0, 0, 0, 2 * HOUR_MS]);
                self.send_command(Principal::Operator, &Command::ConfirmTime { time_ms });
            }
            67..76 => self.freeze_business_batch(),
            76 => {
                let threshold = self.draw_item(&[None, None, Some(0), Some(50), Some(u64::MAX)]);
                let signer = Principal::Member(self.draw_item(&[MemberId(0), MemberId(1)]));
                self.send_command(signer, &Command::SetSweepThreshold(threshold));
            }
            77..80 => self.enable_member(),
            80..90 => self.fund_and_close(),
            _ => self.network.settle_batch(),
        }
    }

    fn get_next_close_ms(&self) -> u64 {
        self.network.get_pipeline().next_close_ms.unwrap()
    }

    pub(super) fn freeze_business_batch(&mut self) {
        let minutes = self.draw_item(&[0, 0, 0, 0, 1, 1, 30, 59, 59, 61, 180, 480, 1440, -120]);
        self.network.freeze_batch_at_offset(minutes * 60_000);
    }

    /// A cut-off may be seconds before the next close, or just after it.
    fn set_calendar(&mut self) {
        let close_ms = self.get_next_close_ms();
        let first_date = TradeDate::from_time_ms(close_ms).0 - self.draw_item(&[0, 0, 1]);
        let mut days = Vec::new();
        for date in (first_date..first_date + 12).map(TradeDate) {
            let (opening_hours, cutoff_hours) =
                self.draw_item(&[(0, 24), (1, 23), (2, 20), (7, 25)]);
            let mut cutoff_ms = date.to_time_ms() + cutoff_hours * HOUR_MS;
            if date == TradeDate::from_time_ms(close_ms) && self.rng.random_bool(0.4) {
                cutoff_ms = close_ms + self.draw_item(&[0, 70_000, 85_000]) - 70_000;
            }
            let previous_ms = days.last().map_or(0, |day: &CalendarDay| day.cutoff_ms);
            let opening_ms = previous_ms.max(date.to_time_ms() + opening_hours * HOUR_MS);
            days.extend(self.rng.random_bool(0.85).then_some(CalendarDay {
                date,
                opening_ms,
                cutoff_ms,
            }));
        }
        if self.rng.random_bool(0.2) {
            days.clear();
        }
        self.send_command(Principal::Operator, &Command::SetCalendar(days));
    }

    /// Undoes what the other steps do to a member, so that its trades are accepted and can settle.
    fn enable_member(&mut self) {
        let member = MemberId(self.rng.random_range(0..3));
        let limit = self.draw_item(&[AgreementLimit::Unlimited, AgreementLimit::MatchedValue(200)]);
        let agreements = (0..3).map(|index| Agreement { submitter: MemberId(index), limit });
        for command in [
            Command::SetAgreements(agreements.collect()),
            Command::ReportFundingEnabled { is_enabled: true },
            Command::ReportRules { version: 6 },
        ] {
            self.execute_now(Principal::Member(member), &command);
        }
        self.execute_now(
            Principal::Operator,
            &Command::SetSuspended { member, is_suspended: false },
        );
        self.execute_now(Principal::Operator, &Command::SetPaused { is_paused: false });
    }

    fn fund_and_close(&mut self) {
        let batch_id = self.network.get_pipeline().last_closed.next();
        for member in (0..3).map(MemberId) {
            if self.rng.random_bool(0.9) {
                self.network.authorise_batch(member, batch_id, 200, Vec::new());
            }
        }
        self.network.close_funding();
    }

    fn draw_dated_row(&mut self) -> Option<DatedRow> {
        let max_age = self.draw_item(&[2, 5, 5, 12, 100]);
        self.dated_rows.iter().nth_back(self.rng.random_range(0..max_age)).cloned()
    }

    fn submit_dated_row(&mut self) {
        use TradeKind::*;
        let first = self.rng.random_range(0..3);
        let mut parties = [first, (first + self.rng.random_range(1..3)) % 3].map(MemberId);
        let today = TradeDate::from_time_ms(self.network.ledger.admission().time_ms());
        let trade_date = TradeDate(today.0 - self.draw_item(&[0, 0, 0, 1, 5]));
        let trade_id = TradeId::new(format!("D{}", self.dated_rows.len()).as_bytes()).unwrap();
        let mut after = None;
        if let Some(earlier) = self.draw_dated_row().filter(|_| self.rng.random_bool(0.45)) {
            let id = (earlier.trade_date, earlier.trade_id);
            after = Some(if self.rng.random_bool(0.03) { (trade_date, trade_id) } else { id });
            if self.rng.random_bool(0.9) {
                parties = [earlier.submitter, earlier.terms.counterparty];
                parties.rotate_left(self.rng.random_range(0..2));
            }
        }
        let kind = self.draw_item(&[Dvp, Dvp, Dvp, Dvp, Free, Payment]);
        let mut terms = TradeTerms {
            side: self.draw_item(&[Side::Buy, Side::Sell]),
            counterparty: parties[1],
            instrument: AssetId(self.rng.random_range(1..3)),
            quantity: self.rng.random_range(1..60),
            amount: self.rng.random_range(1..40),
        };
        match kind {
            _ if self.rng.random_bool(0.05) => {}
            Dvp => {}
            Free => terms.amount = 0,
            Payment => (terms.instrument, terms.quantity) = (AssetId::CASH, 0),
        }
        let close_date = TradeDate::from_time_ms(self.get_next_close_ms()).0;
        let dates = [close_date, close_date, close_date + 1, close_date + 1, close_date + 2];
        let limits = [trade_date.0 - 1, trade_date.0, trade_date.0 + 1100, trade_date.0 + 1101];
        let date = match self.rng.random_bool(0.9) {
            true => self.draw_item(&dates),
            false => self.draw_item(&limits),
        };
        let optional_terms = OptionalTerms {
            settlement_date: self.rng.random_bool(0.4).then_some(TradeDate(date)),
            kind,
            after,
            allows_partial: self.rng.random_bool(0.7),
        };
        let row = DatedRow { submitter: parties[0], trade_date, trade_id, terms, optional_terms };
        self.dated_rows.push(row.clone());
        self.send_dated_row(parties[0], &row);
        if self.rng.random_bool(0.7) {
            self.send_dated_row(parties[1], &row);
        }
    }

    /// Either party sends the row again, perhaps with one other optional term.
    fn repeat_dated_row(&mut self) {
        let Some(mut row) = self.draw_dated_row() else { return };
        let terms = &mut row.optional_terms;
        match self.rng.random_range(0..10) {
            0 => terms.allows_partial ^= true,
            1 => terms.settlement_date = terms.settlement_date.xor(Some(row.trade_date)),
            2 => terms.after = terms.after.xor(Some((row.trade_date, row.trade_id))),
            _ => {}
        }
        let party =
            self.draw_item(&[row.submitter, row.terms.counterparty, row.terms.counterparty]);
        self.send_dated_row(party, &row);
    }

    fn find_number(&self, row: &DatedRow) -> Option<TradeNumber> {
        self.numbers.get(&(row.trade_date, row.trade_id.as_str().to_owned())).copied()
    }

    fn send_dated_row(&mut self, party: MemberId, row: &DatedRow) {
        let (signer, trade, key) =
            (Principal::Member(party), row.to_trade(), row.trade_id.compute_key());
        let sent = match self.find_number(row).filter(|_| self.rng.random_bool(0.3)) {
            Some(number) => {
                let digest =
                    trade.compute_match_digest(row.trade_date, key, Some(&row.optional_terms));
                Row::Match { number, digest }
            }
            None => Row::Terms(TermsRow {
                optional_terms: Some(Box::new(row.optional_terms)),
                is_held: self.rng.random_bool(0.05),
                ..TermsRow::new(row.trade_id, trade.to_terms(party), self.draw_version(signer))
            }),
        };
        let group = RowGroup::pack(row.trade_date, 0, [sent].iter());
        self.send_tagged_command(signer, &Command::SubmitRows(group), None, None);
    }

    /// Returns the number of the row's trade, or of one of its descendants.
    fn draw_family_number(&mut self, row: &DatedRow) -> Option<TradeNumber> {
        let mut numbers = vec![self.find_number(row)?];
        for split in &self.splits {
            if numbers.contains(&split.parent) {
                numbers.extend(split.children.map(|child| child.number));
            }
        }
        Some(self.draw_item(&numbers))
    }

    fn split_recent_trades(&mut self) {
        let Some(row) = self.draw_dated_row() else { return };
        let requests = self.draw_list(|generator| {
            let trade = generator.draw_family_number(&row).unwrap_or(TradeNumber(0));
            SplitRequest { trade, quantity: generator.draw_item(&[0, 1, 2, 3, 5, 8, 13, 21]) }
        });
        let Trade { buyer, seller, .. } = row.to_trade();
        let signer = self.draw_item(&[seller, seller, seller, seller, seller, buyer, MemberId(3)]);
        self.send_command(Principal::Member(signer), &Command::SplitTrades(requests));
    }

    fn instruct_dated_row(&mut self) {
        use TradeInstruction::*;
        let Some(row) = self.draw_dated_row() else { return };
        let digest = row.to_trade().compute_terms_digest(Some(&row.optional_terms));
        let release = Release { accepted_terms: Some(digest) };
        let instruction =
            self.draw_item(&[Hold, Dispute, Cancel, Cancel, release, release, release]);
        let number = self.draw_family_number(&row).filter(|_| self.rng.random_bool(0.6));
        let reference =
            number.map_or(TradeReference::Id(row.trade_date, row.trade_id), TradeReference::Number);
        let command = match number {
            Some(number) if self.rng.random_bool(0.1) => {
                Command::RequireMatch { trades: vec![number] }
            }
            Some(number) if self.rng.random_bool(0.2) => {
                let digest = self.draw_item(&[digest, digest, digest, TermsDigest([1; 16])]);
                Command::MatchTrades(vec![(number, digest)])
            }
            _ => Command::InstructTrades(vec![(reference, instruction)]),
        };
        for party in [row.submitter, row.terms.counterparty] {
            if self.rng.random_bool(0.7) {
                self.send_command(Principal::Member(party), &command);
            }
        }
    }
}
