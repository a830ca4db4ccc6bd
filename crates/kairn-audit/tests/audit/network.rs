//! A ledger with real keys, which records its history.

use std::collections::BTreeMap;

use kairn_ledger::{Ledger, SettlementOptions};
use kairn_protocol::*;

use crate::history::{Chunk, Record};

pub const TRADE_DATE: TradeDate = TradeDate(20_000);
pub const BOND: AssetId = AssetId(1);
pub const EQUITY: AssetId = AssetId(2);
pub const BUYER: Principal = Principal::Member(MemberId(0));
pub const SELLER: Principal = Principal::Member(MemberId(1));
pub const FIRST_TRADE: TradeNumber = TradeNumber::new(BatchId(1), 0);
pub const BANK: Principal = Principal::Issuer(IssuerId::CENTRAL_BANK);
pub const DEPOSITORY: Principal = Principal::Issuer(IssuerId(1));

pub fn derive_key(name: impl std::fmt::Display) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value("test key", &name.to_string()).0)
}

pub fn list_replica_keys() -> Vec<(ReplicaId, SecretKey)> {
    (1..=3).map(ReplicaId).map(|id| (id, derive_key(Principal::Replica(id)))).collect()
}

pub struct Network {
    pub genesis: Genesis,
    pub ledger: Ledger,
    /// The keys that replaced the derived ones.
    pub rotated_keys: BTreeMap<Principal, SecretKey>,
    /// The last chunk is still open.
    pub chunks: Vec<Chunk>,
    pub call_digests: BTreeMap<(BatchId, MemberId), Digest>,
    pub member_count: u16,
}

impl Default for Network {
    fn default() -> Self {
        Self::new(4, 100, Parameters::default())
    }
}

impl Network {
    /// Each member opens with `balance` of every asset, and takes trades from every other.
    pub fn new(member_count: u16, balance: u64, parameters: Parameters) -> Self {
        Self::with_genesis(4, 3, member_count, balance, parameters)
    }

    pub fn with_genesis(
        rules_version: u32,
        replica_count: usize,
        member_count: u16,
        balance: u64,
        parameters: Parameters,
    ) -> Self {
        let to_replica_key = |(id, key): (_, SecretKey)| ReplicaKey { id, key: key.public_key() };
        let genesis = Genesis {
            currency: "EUR".to_owned(),
            rules_version,
            time_ms: TRADE_DATE.to_time_ms(),
            operator_key: derive_key(Principal::Operator).public_key(),
            central_bank_key: derive_key(BANK).public_key(),
            replicas: list_replica_keys()
                .into_iter()
                .take(replica_count)
                .map(to_replica_key)
                .collect(),
            parameters,
        };
        let replica_keys = list_replica_keys().into_iter().map(|(_, key)| key).collect();
        let mut network = Self {
            ledger: Ledger::new(&genesis, replica_keys, SettlementOptions::default()).unwrap(),
            genesis,
            rotated_keys: BTreeMap::new(),
            chunks: vec![Chunk::default()],
            call_digests: BTreeMap::new(),
            member_count: 0,
        };
        let isins = vec!["DE0001102580".to_owned(), "FR0000120271".to_owned()];
        for command in [
            Command::AdmitIssuer { key: derive_key(DEPOSITORY).public_key() },
            Command::AdmitAuditor { key: derive_key("auditor").public_key() },
            Command::RevokeAuditor { auditor: AuditorId(0) },
            Command::AdmitAuditor { key: derive_key("auditor").public_key() },
            Command::ListInstruments { issuer: IssuerId(1), isins },
            Command::SetSchedule { first_close_ms: TRADE_DATE.to_time_ms() + 10_000 },
        ] {
            network.execute(Principal::Operator, &command);
        }
        (0..member_count).for_each(|index| network.admit_member(format!("B{index:03}DEFF")));
        for member in (0..member_count).map(MemberId) {
            let others = (0..member_count).map(MemberId).filter(|other| *other != member);
            let limit = AgreementLimit::Unlimited;
            let agreements = others.map(|submitter| Agreement { submitter, limit }).collect();
            network.execute(Principal::Member(member), &Command::SetAgreements(agreements));
            for asset in [AssetId::CASH, BOND, EQUITY] {
                network.deposit_asset(member, asset, balance);
            }
        }
        network
    }

    pub fn admit_member(&mut self, bic: String) {
        let member = MemberId(self.member_count);
        let admission = MemberAdmission {
            bic,
            key: derive_key(Principal::Member(member)).public_key(),
            recovery_key: derive_key(Principal::Recovery(member)).public_key(),
        };
        let outcome = self.execute(Principal::Operator, &Command::AdmitMembers(vec![admission]));
        self.member_count += u16::from(matches!(outcome, Outcome::Applied(_)));
    }

    pub fn deposit_asset(&mut self, member: MemberId, asset: AssetId, amount: u64) {
        let issuer = if asset == AssetId::CASH { BANK } else { DEPOSITORY };
        self.execute(issuer, &Command::Deposit(vec![Deposit { member, asset, amount }]));
    }

    pub fn has_ordered_streams(&self) -> bool {
        self.ledger.admission().get_active_rules().has(Capability::OrderedStreams)
    }

    /// Returns the plainest payload of the active rules.
    pub fn encode_command(&self, command: &Command) -> Vec<u8> {
        match self.has_ordered_streams() {
            true => SignedCommand::encode_tagged_payload(command, &CommandFields::default()).into(),
            false => encode(command),
        }
    }

    pub fn sign_command(
        &self,
        signer: Principal,
        sequence: u64,
        command: &Command,
    ) -> SignedCommand {
        self.sign_payload(signer, sequence, self.encode_command(command))
    }

    pub fn sign_payload(
        &self,
        signer: Principal,
        sequence: u64,
        payload: Vec<u8>,
    ) -> SignedCommand {
        let key = self.rotated_keys.get(&signer).cloned().unwrap_or_else(|| derive_key(signer));
        SignedCommand::sign_payload(
            self.genesis.compute_network_id(),
            signer,
            sequence,
            payload.into(),
            &key,
        )
    }

    pub fn execute(&mut self, signer: Principal, command: &Command) -> Outcome {
        self.execute_payload(signer, self.get_next_sequence(signer), self.encode_command(command))
    }

    pub fn execute_payload(
        &mut self,
        signer: Principal,
        sequence: u64,
        payload: Vec<u8>,
    ) -> Outcome {
        let entry = Entry::Commands(vec![self.sign_payload(signer, sequence, payload)]);
        self.apply_entry(entry).remove(0)
    }

    pub fn get_next_sequence(&self, signer: Principal) -> u64 {
        self.ledger.admission().get_next_sequence(signer)
    }

    pub fn submit_trades(&mut self, member: MemberId, trades: &[(&str, TradeTerms)]) -> Outcome {
        let rows = trades.iter().map(|(trade_id, terms)| (trade_id.as_bytes(), *terms));
        self.execute(
            Principal::Member(member),
            &Command::SubmitTrades(TradeGroup::pack(TRADE_DATE, rows)),
        )
    }

    pub fn authorise_batch(
        &mut self,
        member: MemberId,
        batch_id: BatchId,
        cash_cap: u64,
        delivery_caps: Vec<AssetAmount>,
    ) {
        let call_digest =
            self.call_digests.get(&(batch_id, member)).copied().unwrap_or(Digest::ZERO);
        let answer = BatchAuthorisation { batch_id, call_digest, cash_cap, delivery_caps };
        self.execute(Principal::Member(member), &Command::AuthoriseBatch(answer));
    }

    pub fn get_pipeline(&self) -> PipelineState {
        self.ledger.admission().pipeline()
    }

    /// Does nothing if the pipeline is full.
    pub fn freeze_batch(&mut self) {
        self.freeze_batch_at_offset(0);
    }

    /// Like [`Self::freeze_batch`], with a leader whose clock is `offset_ms` past the close.
    pub fn freeze_batch_at_offset(&mut self, offset_ms: i64) {
        let pipeline = self.get_pipeline();
        let time_ms = pipeline.next_close_ms.unwrap().saturating_add_signed(offset_ms);
        self.apply_entry(Entry::Freeze { batch_id: pipeline.collecting_batch(), time_ms });
    }

    /// Does nothing unless a batch is open for funding and its predecessor has settled.
    pub fn close_funding(&mut self) {
        self.apply_entry(Entry::CloseFunding { batch_id: self.get_pipeline().last_closed.next() });
    }

    /// Does nothing unless a batch's funding has closed.
    pub fn settle_batch(&mut self) {
        if let Some(entry) = self.ledger.build_settle_entry() {
            self.apply_entry(entry);
            self.chunks.push(Chunk::default());
        }
    }

    /// Freezes, closes and settles a batch, with no authorisation in between.
    pub fn run_batch(&mut self) {
        self.freeze_batch();
        self.close_funding();
        self.settle_batch();
    }

    pub fn get_settled_chunks(&self) -> &[Chunk] {
        &self.chunks[..self.chunks.len() - 1]
    }

    pub fn apply_entry(&mut self, entry: Entry) -> Vec<Outcome> {
        let replies = self.ledger.apply(entry).unwrap().replies;
        for (stream, event) in self.ledger.events().iter() {
            let event = decode(event).unwrap();
            if let Event::FundingCalled(call) = &event {
                let member = MemberId(stream.0 as u16 - 1);
                let digest = call.compute_digest(member);
                self.call_digests.insert((call.batch_id, member), digest);
            }
            let record = Record { stream, log_index: self.ledger.log_index(), event };
            self.chunks.last_mut().unwrap().records.push(record);
        }
        replies.into_iter().map(|reply| reply.outcome).collect()
    }
}

pub fn build_purchase(seller: u16, instrument: AssetId, quantity: u64, amount: u64) -> TradeTerms {
    TradeTerms { side: Side::Buy, counterparty: MemberId(seller), instrument, quantity, amount }
}
