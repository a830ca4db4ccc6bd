//! Fixed limits. Input beyond one is refused on entry.

/// The largest amount, quantity, balance and supply of an asset.
pub const MAX_AMOUNT: u64 = i64::MAX as u64;
/// The most members that a network admits.
pub const MAX_MEMBERS: usize = 2048;
/// The most instruments that a network lists.
pub const MAX_INSTRUMENTS: usize = 250_000;
/// The most replicas that a network has at one time.
pub const MAX_REPLICAS: usize = 9;
/// The most gateways that a network has at one time.
pub const MAX_GATEWAYS: usize = 64;
/// The longest trade id, which is the longest UTI (ISO 23897).
pub const MAX_TRADE_ID_BYTES: usize = 52;
/// The most trades in one signed group.
pub const MAX_GROUP_TRADES: usize = 4096;
/// The largest payload of one signed command.
pub const MAX_COMMAND_BYTES: usize = 512 * 1024;
/// The most items in any list inside one command.
pub const MAX_COMMAND_ITEMS: usize = 16_384;
/// The number of results stored per signer. A signer must not send a sequence while one that is
/// this far below it still has an unknown outcome.
pub const SEQUENCE_WINDOW: usize = 256;
/// The most by which a sequence may exceed the signer's highest applied sequence.
pub const MAX_SEQUENCE_GAP: u64 = 1 << 20;
/// The most batches in flight: one settling, one funding and one collecting.
pub const MAX_BATCHES_IN_FLIGHT: u64 = 3;
/// The most new trades that a batch can number.
pub const MAX_BATCH_TRADES: u32 = 1 << 27;
/// The longest reference of a deposit.
pub const MAX_DEPOSIT_REFERENCE_BYTES: usize = 128;
/// The most pairs of an id and a date in one `TradeDates` query. It exceeds two retention windows.
pub const MAX_TRADE_LOOKUPS: usize = 8192;
/// The most ids in one `MarkedDates` query. This many of the longest fit the 16 KiB that a replica reads.
pub const MAX_IDS_PER_QUERY: usize = 256;
/// With this many marks of one member in the retention window, the ledger marks no further id.
pub const MAX_MARKED_IDS: usize = 1 << 21;
/// The batches in one [`crate::Query::ReportVerifications`].
pub const MAX_REPORTED_BATCHES: usize = 64;
/// The most days in one calendar.
pub const MAX_CALENDAR_DAYS: usize = 3660;
/// The most days from a trade date to its settlement date.
pub const MAX_SETTLEMENT_DAYS: u16 = 1100;
/// The ledger counts the retention of an id from a settlement date up to this many days after the trade date, such as
/// T+2 over Easter. Its index drops whole trade dates, so the parties' books keep the id of a longer trade.
pub const MAX_INDEXED_SETTLEMENT_DAYS: u16 = 5;
/// The most splits of one submitted trade and its descendants.
pub const MAX_SPLITS: u16 = 100;
/// The most keys in the operator's quorum.
pub const MAX_OFFICERS: usize = 16;
/// The most by which an approved command's version exceeds the last, so that no command uses up the versions.
pub const MAX_APPROVAL_VERSION_GAP: u64 = 1 << 44;
/// The assets of one [`crate::Command::ServiceAssets`]. Every member's stream gets that list.
pub const MAX_SERVICED_ASSETS: usize = 1024;
