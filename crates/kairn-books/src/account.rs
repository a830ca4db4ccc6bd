//! Everything in the books but trades, as a fold over [`AccountChange`] values.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kairn_protocol::{
    AgreementLimit, AssetAmount, AssetId, BatchAuthorisation, BatchId, BusinessDay, Capability,
    Command, CommandStream, CounterpartyRecord, Digest, Holding, Instruction, InstructionRecord,
    InstrumentStatus, LogIndex, MemberId, NodeEpoch, PublicKey, RequestKey, RequestVersion, Rules,
    TradeDate, TradeId, TradeKey, TradeNumber, TradeSplit, extend_movements_digest,
};
use serde::{Deserialize, Serialize};

use super::{Amounts, BooksError, POLICY_HOLD_KEY, business_dates::BusinessDates};

/// The deposits of one issuer's command, or one withdrawal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Movement {
    pub is_deposit: bool,
    pub amounts: Vec<AssetAmount>,
}

impl Movement {
    /// Applies the movement to `balances`, or its inverse if `is_reversed`.
    pub fn apply(&self, balances: &mut Amounts, is_reversed: bool) -> Result<(), BooksError> {
        let sign = if self.is_deposit == is_reversed { -1 } else { 1 };
        balances.update_each(&self.amounts, |item, balance| {
            u64::try_from(i128::from(balance) + sign * i128::from(item.amount))
                .map_err(|_| BooksError::BalanceOutOfRange(item.asset))
        })
    }
}

/// What one party has asked for an unsettled trade.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartyInstructions {
    pub is_held: bool,
    pub is_cancel_requested: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeInstructions {
    pub own: PartyInstructions,
    pub counterparty: PartyInstructions,
}

#[derive(Clone, Debug)]
pub(crate) enum AccountChange {
    Admitted(PublicKey),
    Deposited(Movement),
    /// An applied command of the member or its recovery key, other than a trade group.
    CommandApplied(Command, CommandOrigin),
    /// An instruction that no command of the member states.
    Instructed {
        trade: TradeNumber,
        instruction: Instruction,
        is_own: bool,
    },
    ConflictHeld(TradeNumber),
    Swept(AssetAmount),
    /// The member's own record of a pending trade, and what follows from it for the trade's terms.
    RecordSet {
        trade: TradeNumber,
        record: InstructionRecord,
        is_held: bool,
        is_disputing: bool,
    },
    IdRecordSet((TradeDate, TradeKey), Option<InstructionRecord>),
    IdRejected(TradeDate, TradeId, MemberId),
    SettlementResumed,
    /// The ledger no longer accepts the dates before this one.
    IdRecordsExpired(TradeDate),
    SequenceRecorded(u64),
    /// A `Revoke` cancelled this amount.
    CapRevoked(AssetAmount, RequestVersion),
    /// Rules 6 apply from this batch, and the member's trades are parked until it has reported them.
    EligibilityActivated(MemberId, BatchId),
    AvailabilityChanged(MemberId, bool),
    /// The status applies from this batch.
    InstrumentsChanged(InstrumentStatus, Vec<AssetId>, BatchId),
    RequestKeysActivated,
    PermissionsReset,
    SuspensionChanged(bool),
    FundingClosed(BatchId),
    BatchDated(BatchId, BusinessDay),
    CalendarRemoved,
    /// Without a calendar: the batch closes on another UTC date than the one before it.
    DateBegan(BatchId, TradeDate),
    TradeSplit(TradeSplit),
}

impl AccountChange {
    /// Returns whether it may park a trade, or end that.
    pub fn affects_eligibility(&self) -> bool {
        matches!(
            self,
            Self::Instructed { .. }
                | Self::ConflictHeld(_)
                | Self::TradeSplit(_)
                | Self::RecordSet { .. }
                | Self::EligibilityActivated(..)
                | Self::AvailabilityChanged(..)
                | Self::InstrumentsChanged(..)
                | Self::SuspensionChanged(_)
                | Self::CommandApplied(
                    Command::Hold { .. } | Command::Release { .. } | Command::Cancel { .. },
                    _
                )
        )
    }
}

#[derive(Clone, Copy, Debug)]
pub struct CommandOrigin {
    /// Before rules 6, it is the sequence.
    pub version: RequestVersion,
    pub request_key: Option<RequestKey>,
    /// The checkpoint's cursor when the command applied.
    pub checkpoint_cursor: LogIndex,
}

/// The fields that format 2 added.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AccountExtension {
    /// Whether commands follow rules 4 or later, which also enforce the funding switch.
    pub(crate) has_ledger_request_keys: bool,
    /// The version of the command that last set the funding switch.
    pub(crate) switch_sequence: u64,
    /// The batches of `authorisations` that the funding policy authorised.
    pub(crate) automatic_batches: BTreeSet<BatchId>,
    /// The trades that only the funding policy holds, each with a log index before its arrival.
    pub(crate) policy_holds: Arc<BTreeMap<TradeNumber, LogIndex>>,
    /// The trades that a conflicting submission of the member has held since their last release.
    pub(crate) conflict_holds: Arc<BTreeSet<TradeNumber>>,
}

/// The fields that rules 6 added.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CurrentAccount {
    /// The member's own records of pending trades.
    pub records: Arc<BTreeMap<TradeNumber, InstructionRecord>>,
    /// Its records of ids that are not accepted yet.
    pub id_records: Arc<BTreeMap<(TradeDate, TradeKey), InstructionRecord>>,
    pub counterparty_records: Arc<BTreeMap<MemberId, CounterpartyRecord>>,
    /// See [`crate::Books::list_rejected_ids`]. Each has its counterparty.
    pub rejected_ids: Arc<BTreeMap<(TradeDate, TradeKey), (TradeId, MemberId)>>,
    /// After a loss of data, these last until settlement resumes, and until the member ends its recovery.
    pub is_network_recovering: bool,
    pub is_member_recovering: bool,
    pub default_agreement: AgreementLimit,
    pub sweep_threshold: Option<u64>,
    /// The last `AvailabilityChanged` of each member. The activation makes each known member unavailable.
    pub availability: BTreeMap<MemberId, bool>,
    /// Whether the genesis has rules 6, so that no member has to report them.
    pub is_genesis_current: bool,
    /// The first batch of rules 6, if the stream has their activation.
    pub activation_batch: Option<BatchId>,
    /// The highest recorded sequence, by [`CommandStream`].
    pub last_sequences: [Option<u64>; 2],
    highest_increase_version: RequestVersion,
    pub dates: BusinessDates,
    /// The trades that children have replaced, until a statement lists them as cancelled.
    pub split_trades: Arc<BTreeSet<TradeNumber>>,
    /// The blocked and the retired instruments.
    pub inactive_instruments: Arc<BTreeMap<AssetId, InstrumentStatus>>,
    /// The next `Freeze` after this batch's has cancelled every trade of a retired instrument.
    pub last_retirement_batch: BatchId,
}

/// What a verified statement does to the account.
#[derive(Debug, Serialize, Deserialize)]
pub struct BatchEffects {
    pub balances: Vec<AssetAmount>,
    pub standing_draws: Vec<AssetAmount>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Account {
    /// `None` before admission.
    pub signing_key: Option<PublicKey>,
    pub is_suspended: bool,
    pub is_funding_enabled: bool,
    pub balances: Amounts,
    pub standing_caps: Amounts,
    pub agreements: BTreeMap<MemberId, AgreementLimit>,
    pub instructions: Arc<BTreeMap<TradeNumber, TradeInstructions>>,
    /// The trades that were instructed since [`Self::remove_final_trades`].
    #[serde(skip)]
    instructed_numbers: Vec<TradeNumber>,
    /// The authorisations of batches whose funding is open.
    pub authorisations: BTreeMap<BatchId, BatchAuthorisation>,
    /// The last batch whose funding closed, if the member had not authorised it.
    pub missed_batch: Option<BatchId>,
    /// The movements since funding last closed.
    pub movements: Vec<Movement>,
    /// The digest of all movements before `movements`.
    pub closed_movements_digest: Digest,
    /// Caches [`Self::compute_movements_digest`], so that a large deposit is hashed as it arrives.
    #[serde(skip)]
    movements_digest: Option<Digest>,
    /// A statement describes the account at `FundingClosed`, so its effects apply at that change.
    /// The verified account is at the batch's freeze, which is earlier, and keeps them here.
    pub deferred_effects: BTreeMap<BatchId, Arc<BatchEffects>>,
    pub extension: AccountExtension,
    /// Format 2 lacks it, so the checkpoint stores it after the other fields.
    #[serde(skip)]
    pub current: CurrentAccount,
}

impl Account {
    pub fn new(genesis_rules: Rules) -> Self {
        let has_ledger_request_keys = genesis_rules.has(Capability::RequestKeys);
        let is_genesis_current = genesis_rules.has(Capability::EligibleTrades);
        Self {
            signing_key: None,
            is_suspended: false,
            is_funding_enabled: true,
            balances: Amounts::default(),
            standing_caps: Amounts::default(),
            agreements: BTreeMap::new(),
            instructions: Arc::default(),
            instructed_numbers: Vec::new(),
            authorisations: BTreeMap::new(),
            missed_batch: None,
            movements: Vec::new(),
            closed_movements_digest: Digest::ZERO,
            movements_digest: None,
            deferred_effects: BTreeMap::new(),
            extension: AccountExtension { has_ledger_request_keys, ..AccountExtension::default() },
            current: CurrentAccount { is_genesis_current, ..CurrentAccount::default() },
        }
    }

    pub fn apply_change(&mut self, change: &AccountChange) -> Result<(), BooksError> {
        match change {
            AccountChange::Admitted(key) => self.signing_key = Some(*key),
            AccountChange::Deposited(movement) => self.apply_movement(movement.clone())?,
            &AccountChange::Swept(withdrawal) => {
                let remainder = self.balances.get(withdrawal.asset).checked_sub(withdrawal.amount);
                let is_requested = remainder.is_some() && remainder == self.current.sweep_threshold;
                if withdrawal.asset != AssetId::CASH || !is_requested {
                    return Err(BooksError::UnexpectedEvent(
                        "a sweep must leave the cash threshold that the member has signed",
                    ));
                }
                self.apply_movement(Movement { is_deposit: false, amounts: vec![withdrawal] })?
            }
            AccountChange::CommandApplied(command, origin) => {
                self.apply_command(command, origin)?
            }
            AccountChange::Instructed { trade, instruction, is_own } => {
                self.apply_instruction(*trade, *instruction, *is_own);
            }
            AccountChange::ConflictHeld(trade) => {
                self.apply_instruction(*trade, Instruction::Hold, true);
                Arc::make_mut(&mut self.extension.conflict_holds).insert(*trade);
            }
            &AccountChange::RecordSet { trade, record, is_held, is_disputing } => {
                self.set_record(trade, record, is_held, is_disputing)
            }
            AccountChange::IdRecordSet(id, record) => {
                let records = Arc::make_mut(&mut self.current.id_records);
                match record {
                    Some(record) => records.insert(*id, *record),
                    None => records.remove(id),
                };
            }
            &AccountChange::IdRejected(date, trade_id, counterparty) => {
                let ids = Arc::make_mut(&mut self.current.rejected_ids);
                ids.insert((date, trade_id.compute_key()), (trade_id, counterparty));
            }
            AccountChange::SettlementResumed => self.current.is_network_recovering = false,
            AccountChange::IdRecordsExpired(floor) => {
                Arc::make_mut(&mut self.current.rejected_ids).retain(|(date, _), _| date >= floor);
                Arc::make_mut(&mut self.current.id_records).retain(|(date, _), _| date >= floor)
            }
            AccountChange::SequenceRecorded(sequence) => {
                let stream = CommandStream::from_sequence(*sequence);
                let last = &mut self.current.last_sequences[stream as usize];
                *last = Some(*sequence).max(*last);
            }
            &AccountChange::CapRevoked(AssetAmount { asset, amount }, version) => {
                // Only a delayed revocation leaves a part of the cap: the increases that followed it.
                let is_delayed = version < self.current.highest_increase_version;
                let kept_amount = self.standing_caps.get(asset).saturating_sub(amount);
                self.standing_caps.set(asset, if is_delayed { kept_amount } else { 0 });
            }
            AccountChange::EligibilityActivated(member, batch_id) => {
                self.current.activation_batch = Some(*batch_id);
                // Ids are consecutive, so all these members were admitted under the earlier rules.
                let last_member = self.agreements.keys().fold(member, Ord::max);
                self.current
                    .availability
                    .extend((0..=last_member.0).map(|id| (MemberId(id), false)));
            }
            AccountChange::AvailabilityChanged(member, is_available) => {
                self.current.availability.insert(*member, *is_available);
            }
            AccountChange::InstrumentsChanged(status, assets, batch_id) => {
                if *status == InstrumentStatus::Retired {
                    self.current.last_retirement_batch = *batch_id;
                }
                let instruments = Arc::make_mut(&mut self.current.inactive_instruments);
                match status {
                    InstrumentStatus::Active => {
                        assets.iter().for_each(|asset| _ = instruments.remove(asset))
                    }
                    _ => instruments.extend(assets.iter().map(|asset| (*asset, *status))),
                }
            }
            AccountChange::RequestKeysActivated => self.activate_request_keys(),
            AccountChange::PermissionsReset => {
                (self.current.is_network_recovering, self.current.is_member_recovering) =
                    (true, true);
                self.current.sweep_threshold = None;
                self.agreements.values_mut().for_each(|limit| *limit = limit.to_matched());
                // A sequence of node epoch 0 would mark a stop that the ledger lacks.
                let sequence = self.extension.switch_sequence.max(NodeEpoch(1).claim_sequence());
                self.set_funding_switch(false, sequence);
                self.revoke_authorisations();
            }
            AccountChange::SuspensionChanged(is_suspended) => self.is_suspended = *is_suspended,
            AccountChange::FundingClosed(batch_id) => self.close_funding(*batch_id)?,
            AccountChange::BatchDated(batch_id, day) => {
                self.current.dates.add_calendar_batch(*batch_id, *day)
            }
            AccountChange::CalendarRemoved => self.current.dates.last_day = None,
            AccountChange::DateBegan(batch_id, date) => {
                if self.current.activation_batch == Some(*batch_id) {
                    self.current.dates.remove_open_dates_after(*date);
                }
                self.current.dates.add_date(*batch_id, *date, true)
            }
            AccountChange::TradeSplit(split) => self.apply_split(split),
        }
        Ok(())
    }

    /// See [`crate::Books::compute_holdings`].
    pub fn compute_holdings(&self) -> Vec<Holding> {
        let (balances, caps) = (&self.balances, &self.standing_caps);
        let assets: BTreeSet<_> = balances.iter_assets().chain(caps.iter_assets()).collect();
        let to_holding = |asset| Holding {
            asset,
            balance: balances.get(asset),
            reserved: 0,
            standing_cap: caps.get(asset),
        };
        assets.into_iter().map(to_holding).collect()
    }

    pub fn compute_movements_digest(&self) -> Digest {
        self.movements_digest
            .unwrap_or_else(|| chain_movements(self.closed_movements_digest, &self.movements))
    }

    fn apply_movement(&mut self, movement: Movement) -> Result<(), BooksError> {
        movement.apply(&mut self.balances, false)?;
        let previous_digest = self.compute_movements_digest();
        self.movements_digest =
            Some(chain_movements(previous_digest, std::slice::from_ref(&movement)));
        self.movements.push(movement);
        Ok(())
    }

    fn apply_command(
        &mut self,
        command: &Command,
        origin: &CommandOrigin,
    ) -> Result<(), BooksError> {
        match command {
            Command::SetAgreements(agreements) => {
                self.agreements.extend(agreements.iter().map(|item| (item.submitter, item.limit)));
            }
            &Command::InstructCounterparty { counterparty, instruction } => {
                let records = Arc::make_mut(&mut self.current.counterparty_records);
                records
                    .entry(counterparty)
                    .or_default()
                    .apply_instruction(instruction, origin.version)
            }
            Command::SetSweepThreshold(threshold) => self.current.sweep_threshold = *threshold,
            Command::SetDefaultAgreement(limit) => {
                self.current.default_agreement = limit.to_matched()
            }
            Command::Authorise(increments) => {
                let highest_version = &mut self.current.highest_increase_version;
                *highest_version = origin.version.max(*highest_version);
                self.standing_caps
                    .update_each(increments, |item, cap| Ok(cap.saturating_add(item.amount)))?;
            }
            Command::AuthoriseBatch(authorisation) => {
                self.authorisations.insert(authorisation.batch_id, authorisation.clone());
                match origin.request_key {
                    None => self.extension.automatic_batches.insert(authorisation.batch_id),
                    Some(_) => self.extension.automatic_batches.remove(&authorisation.batch_id),
                };
            }
            Command::Withdraw(amount) => {
                self.apply_movement(Movement { is_deposit: false, amounts: vec![*amount] })?;
            }
            Command::Hold { trade } if origin.request_key == Some(POLICY_HOLD_KEY) => {
                let is_held = &mut self.get_instructions_mut(*trade).own.is_held;
                if !std::mem::replace(is_held, true) {
                    Arc::make_mut(&mut self.extension.policy_holds)
                        .insert(*trade, origin.checkpoint_cursor);
                }
            }
            Command::Hold { trade } => self.apply_instruction(*trade, Instruction::Hold, true),
            Command::Release { trade } => {
                self.apply_instruction(*trade, Instruction::Release, true)
            }
            Command::Cancel { trade } => self.apply_instruction(*trade, Instruction::Cancel, true),
            Command::FinishRecovery => self.current.is_member_recovering = false,
            Command::ReportFundingEnabled { is_enabled } => {
                self.current.is_member_recovering &= !is_enabled;
                self.set_funding_switch(*is_enabled, origin.version.0)
            }
            // A member that was admitted after the activation has no other sign of it.
            Command::ClaimEpoch { .. } => self.activate_request_keys(),
            Command::RotateKey { new_key } => self.signing_key = Some(*new_key),
            Command::RecoverKey { new_key } => {
                self.signing_key = Some(*new_key);
                self.revoke_authorisations();
            }
            _ => {}
        }
        Ok(())
    }

    fn revoke_authorisations(&mut self) {
        self.standing_caps = Amounts::default();
        self.authorisations.clear();
    }

    /// The ledger treats every earlier authorisation as automatic.
    fn activate_request_keys(&mut self) {
        if !std::mem::replace(&mut self.extension.has_ledger_request_keys, true) {
            self.extension.automatic_batches.extend(self.authorisations.keys());
        }
    }

    fn set_funding_switch(&mut self, is_enabled: bool, sequence: u64) {
        (self.is_funding_enabled, self.extension.switch_sequence) = (is_enabled, sequence);
        if !is_enabled && self.extension.has_ledger_request_keys {
            let withdrawn = std::mem::take(&mut self.extension.automatic_batches);
            self.authorisations.retain(|batch_id, _| !withdrawn.contains(batch_id));
        }
    }

    fn apply_instruction(&mut self, trade: TradeNumber, instruction: Instruction, is_own: bool) {
        if is_own && instruction != Instruction::Cancel {
            Arc::make_mut(&mut self.extension.policy_holds).remove(&trade);
        }
        if is_own && instruction == Instruction::Release {
            Arc::make_mut(&mut self.extension.conflict_holds).remove(&trade);
        }
        let instructions = self.get_instructions_mut(trade);
        let party = if is_own { &mut instructions.own } else { &mut instructions.counterparty };
        match instruction {
            Instruction::Hold => party.is_held = true,
            Instruction::Release => party.is_held = false,
            Instruction::Cancel => party.is_cancel_requested = true,
        }
    }

    fn set_record(
        &mut self,
        trade: TradeNumber,
        record: InstructionRecord,
        is_held: bool,
        is_disputing: bool,
    ) {
        Arc::make_mut(&mut self.current.records).insert(trade, record);
        let own = &mut self.get_instructions_mut(trade).own;
        own.is_held = is_held;
        own.is_cancel_requested |= record.is_cancel_requested();
        let AccountExtension { conflict_holds, policy_holds, .. } = &mut self.extension;
        if is_disputing {
            Arc::make_mut(conflict_holds).insert(trade);
        } else if conflict_holds.contains(&trade) {
            Arc::make_mut(conflict_holds).remove(&trade);
        }
        if policy_holds.contains_key(&trade) {
            Arc::make_mut(policy_holds).remove(&trade);
        }
    }

    /// The children inherit the parent's instructions, and the parent leaves as a cancelled trade does.
    fn apply_split(&mut self, &TradeSplit { parent, children }: &TradeSplit) {
        for child in children.map(|child| child.number) {
            if let Some(&instructions) = self.instructions.get(&parent) {
                *self.get_instructions_mut(child) = instructions;
            }
            if let Some(&record) = self.current.records.get(&parent) {
                Arc::make_mut(&mut self.current.records).insert(child, record);
            }
            if self.extension.conflict_holds.contains(&parent) {
                Arc::make_mut(&mut self.extension.conflict_holds).insert(child);
            }
        }
        let TradeInstructions { own, counterparty } = self.get_instructions_mut(parent);
        (own.is_cancel_requested, counterparty.is_cancel_requested) = (true, true);
        Arc::make_mut(&mut self.current.split_trades).insert(parent);
    }

    fn get_instructions_mut(&mut self, trade: TradeNumber) -> &mut TradeInstructions {
        self.instructed_numbers.push(trade);
        Arc::make_mut(&mut self.instructions).entry(trade).or_default()
    }

    /// Forgets the instructions of trades that are no longer pending after `batch_id`, whose statement
    /// lists the earlier trades `listed`. It reads no other old instruction.
    pub fn remove_final_trades(
        &mut self,
        batch_id: BatchId,
        listed: impl Iterator<Item = TradeNumber>,
        is_pending: impl Fn(TradeNumber) -> bool,
    ) {
        let mut numbers = std::mem::take(&mut self.instructed_numbers);
        if self.instructions.is_empty() {
            return;
        }
        numbers.extend(listed.filter(|number| self.instructions.contains_key(number)));
        numbers.extend(
            self.instructions.range(TradeNumber::new(batch_id, 0)..).map(|(number, _)| number),
        );
        for number in numbers.iter().filter(|number| !is_pending(**number)) {
            Arc::make_mut(&mut self.instructions).remove(number);
            Arc::make_mut(&mut self.current.records).remove(number);
            Arc::make_mut(&mut self.current.split_trades).remove(number);
            Arc::make_mut(&mut self.extension.conflict_holds).remove(number);
            Arc::make_mut(&mut self.extension.policy_holds).remove(number);
        }
    }

    fn close_funding(&mut self, batch_id: BatchId) -> Result<(), BooksError> {
        self.missed_batch = self.authorisations.remove(&batch_id).is_none().then_some(batch_id);
        self.extension.automatic_batches.remove(&batch_id);
        self.closed_movements_digest = self.compute_movements_digest();
        self.movements.clear();
        let Some(effects) = self.deferred_effects.remove(&batch_id) else { return Ok(()) };
        self.balances.set_ascending(&effects.balances);
        let subtract = |draw: &AssetAmount, cap: u64| Ok(cap.saturating_sub(draw.amount));
        self.standing_caps.update_each(&effects.standing_draws, subtract)
    }
}

/// Extends the movements digest `previous` by `movements`.
pub fn chain_movements(previous: Digest, movements: &[Movement]) -> Digest {
    movements.iter().fold(previous, |digest, movement| {
        extend_movements_digest(digest, movement.is_deposit, &movement.amounts)
    })
}
