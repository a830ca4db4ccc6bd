//! Issuers' commands for their instruments, and distributions.

use kairn_protocol::*;
use rand::RngExt;

use super::Generator;
use crate::network::{BANK, BOND, DEPOSITORY, EQUITY};

const ISINS: [&str; 4] = ["DE0001102580", "FR0000120271", "XS0000000017", "XS0000000018"];

impl Generator {
    pub(super) fn apply_servicing_step(&mut self) {
        use {AssetAction::*, InstrumentStatus::*};
        let member = Principal::Member(self.draw_member());
        let signer = match self.rng.random_bool(0.9) {
            true => DEPOSITORY,
            false => self.draw_item(&[BANK, Principal::Operator, member]),
        };
        let action = match self.rng.random_range(0..100) {
            0..35 => return self.submit_distribution(),
            35..40 => {
                let (issuer, isin) = (IssuerId(self.draw_item(&[0, 1, 1])), self.draw_item(&ISINS));
                return self.send_command(
                    signer,
                    &Command::ListInstruments { issuer, isins: vec![isin.to_owned()] },
                );
            }
            40..45 => RecordHolders,
            45..55 => SetPayingAgent(
                self.draw_item(&[None, Some(0), Some(0), Some(1), Some(9)]).map(MemberId),
            ),
            55..73 => SetStatus(Blocked),
            73..97 => SetStatus(Active),
            _ => SetStatus(Retired),
        };
        let assets = match self.rng.random_bool(0.85) {
            true => vec![self.draw_item(&[BOND, EQUITY])],
            false => self.draw_list(|generator| AssetId(generator.rng.random_range(0..4))),
        };
        self.send_command(signer, &Command::ServiceAssets { action, assets });
    }

    fn submit_distribution(&mut self) {
        let (submitter, isin) =
            (MemberId(self.draw_item(&[0, 0, 1])), self.draw_item(&[ISINS[0], ISINS[1], "X"]));
        let trade_id = format!("{DISTRIBUTION_ID_PREFIX}{isin}/{}", self.rng.random_range(0..20));
        let (kind, instrument, quantity) = match self.rng.random_bool(0.9) {
            true => (TradeKind::Payment, AssetId::CASH, 0),
            false => (TradeKind::Dvp, BOND, 1),
        };
        let side = self.draw_item(&[Side::Buy, Side::Buy, Side::Buy, Side::Sell]);
        let terms =
            TradeTerms { side, counterparty: self.draw_member(), instrument, quantity, amount: 70 };
        let (signer, trade_id) =
            (Principal::Member(submitter), TradeId::new(trade_id.as_bytes()).unwrap());
        let row = Row::Terms(TermsRow {
            optional_terms: (kind != TradeKind::Dvp)
                .then(|| Box::new(OptionalTerms { kind, ..Default::default() })),
            ..TermsRow::new(trade_id, terms, self.draw_version(signer))
        });
        let today = TradeDate::from_time_ms(self.network.ledger.admission().time_ms());
        self.send_tagged_command(
            signer,
            &Command::SubmitRows(RowGroup::pack(today, 0, [row].iter())),
            None,
            None,
        );
    }

    /// The balances after a batch sum to the supply, and no later entry changes them.
    pub(super) fn check_holders(&mut self) {
        for asset in [AssetId::CASH, BOND, EQUITY] {
            let Some(copy) = self.network.ledger.settlement().copy_holders(asset) else { return };
            let HolderRecord { batch_id, supply, balances, .. } =
                copy.iter_records().next().unwrap();
            assert_eq!(balances.iter().map(|(_, balance)| balance).sum::<u64>(), supply);
            assert_eq!(
                *self.holders.entry((batch_id, asset)).or_insert(balances.clone()),
                balances
            );
        }
    }
}
