//! The commands that only rules 6 have. Streams apply in order, so random versions stand for delays.

use kairn_protocol::*;
use rand::RngExt;

use super::Generator;

impl Generator {
    /// Under either rules, a few payloads have the form of the other.
    pub(super) fn is_next_payload_tagged(&mut self) -> bool {
        self.target_rules >= 6 && self.network.has_ordered_streams() == self.rng.random_bool(0.97)
    }

    /// Returns a version near the next control sequence of `signer`, or rarely one of another node epoch.
    pub(super) fn draw_version(&mut self, signer: Principal) -> RequestVersion {
        let offset = match self.rng.random_bool(0.04) {
            true => self.draw_item(&[-(1 << 36), 1 << 36]),
            false => self.rng.random_range(-8..4),
        };
        RequestVersion(self.network.get_next_sequence(signer).saturating_add_signed(offset))
    }

    pub(super) fn send_tagged_command(
        &mut self,
        signer: Principal,
        command: &Command,
        request_key: Option<RequestKey>,
        history_epoch: Option<HistoryEpochId>,
    ) {
        let version = self.rng.random_bool(0.8).then(|| self.draw_version(signer));
        let fields =
            CommandFields { history_epoch, version, request_key, ..CommandFields::default() };
        let payload = SignedCommand::encode_tagged_payload(command, &fields);
        let is_in_trade_stream =
            matches!(command, Command::SubmitRows(_)) == self.rng.random_bool(0.98);
        let trade_sequence = match signer {
            Principal::Member(member) if is_in_trade_stream => {
                self.network.ledger.admission().get_stream_sequence(member, CommandStream::Trades)
            }
            _ => None,
        };
        let sequence = trade_sequence.unwrap_or_else(|| self.take_sequence(signer));
        let signed = self.network.sign_payload(signer, sequence, payload.into());
        // The copy arrives later, as a repeat.
        self.delayed_commands.extend(self.rng.random_bool(0.05).then(|| signed.clone()));
        self.apply_commands(vec![signed]);
    }

    pub(super) fn submit_row_group(
        &mut self,
        member: MemberId,
        trade_date: TradeDate,
        rows: Vec<(String, TradeTerms)>,
    ) {
        if self.rng.random_bool(0.2) {
            self.instruct_recent_row();
        }
        let signer = Principal::Member(member);
        if let Some((_, terms)) = rows.first().filter(|_| self.rng.random_bool(0.1)) {
            let instruction =
                self.draw_item(&[Instruction::Hold, Instruction::Release, Instruction::Cancel]);
            let counterparty = terms.counterparty;
            self.send_command(signer, &Command::InstructCounterparty { counterparty, instruction });
        }
        let mut rows = Vec::from_iter(rows.into_iter().map(|(name, terms)| {
            let trade_id = TradeId::new(name.as_bytes()).unwrap();
            if let Some(&number) = self.numbers.get(&(trade_date, name))
                && self.rng.random_bool(0.4)
            {
                let trade = terms.to_trade(member, number);
                let digest = trade.compute_match_digest(trade_date, trade_id.compute_key(), None);
                return Row::Match { number, digest };
            }
            let partial = OptionalTerms { allows_partial: true, ..OptionalTerms::default() };
            Row::Terms(TermsRow {
                optional_terms: self.rng.random_bool(0.02).then(|| Box::new(partial)),
                is_held: self.rng.random_bool(0.08),
                ignores_conflict: self.rng.random_bool(0.3),
                ..TermsRow::new(trade_id, terms, self.draw_version(signer))
            })
        }));
        if self.rng.random_bool(0.3) {
            rows.extend_from_within(..);
        }
        let mut group = RowGroup::pack(trade_date, self.draw_item(&[0, 0, 1, 3]), rows.iter());
        if self.rng.random_bool(0.02) {
            group.id_prefix = vec![0].into();
        }
        let epoch = self.rng.random_bool(0.05).then_some(HistoryEpochId(0));
        self.send_tagged_command(signer, &Command::SubmitRows(group), None, epoch);
    }

    /// Lets the parties of a recent row, which may not be accepted, instruct it by id or by number.
    pub(super) fn instruct_recent_row(&mut self) {
        use TradeInstruction::*;
        let max_age = self.draw_item(&[2, 10, 10, 100]);
        let row = self.submitted_rows.iter().nth_back(self.rng.random_range(0..max_age));
        let Some((submitter, (trade_date, name, terms))) = row.cloned() else { return };
        let id = TradeReference::Id(trade_date, TradeId::new(name.as_bytes()).unwrap());
        let number =
            self.numbers.get(&(trade_date, name)).map_or(id, |it| TradeReference::Number(*it));
        let digest = terms.to_trade(submitter, TradeNumber(0)).compute_terms_digest(None);
        let [release, other_release, plain_release] =
            [Some(digest), Some(TermsDigest([1; 16])), None]
                .map(|accepted_terms| Release { accepted_terms });
        let instruction = self.draw_item(&[
            Hold,
            Hold,
            Dispute,
            Cancel,
            Cancel,
            release,
            release,
            other_release,
            plain_release,
        ]);
        for party in [submitter, terms.counterparty, self.draw_member()] {
            if party.0 < self.network.member_count && self.rng.random_bool(0.6) {
                let mut items = vec![(self.draw_item(&[id, number]), instruction)];
                items.extend(self.rng.random_bool(0.2).then_some((id, release)));
                self.send_command(Principal::Member(party), &Command::InstructTrades(items));
            }
        }
    }

    /// The first `Freeze` of rules 6 needs this.
    pub(super) fn settle_frozen_batches(&mut self) {
        while self.network.get_pipeline().last_settled < self.network.get_pipeline().last_frozen {
            self.network.close_funding();
            self.network.settle_batch();
        }
    }
}
