// A member's own view. It sends only GET requests to the back-office API.

import { createBadge, createNote, createTable, setContent, setSummary } from "./dom.js";
import * as format from "./format.js";
import { fetchJson, runPage } from "./session.js";

const REFRESH_INTERVAL_MS = 2000;
const MAX_ROW_COUNT = 200;
const ROLL_REASONS = {
  own_cash: ["our cash is short", "bad"],
  own_securities: ["our securities are short", "bad"],
  counterparty_cash: ["their cash is not covered", "warning"],
  counterparty_securities: ["their securities are not covered", "warning"],
  own_hold: ["held by us", "neutral"],
  counterparty_hold: ["held by them", "neutral"],
  suspended: ["a party is suspended", "bad"],
  cancelling: ["being cancelled", "neutral"],
  own_unmatched: ["awaiting our submission", "bad"],
  counterparty_unmatched: ["awaiting their submission", "warning"],
  own_not_authorised: ["not authorised by us", "bad"],
  own_no_answer: ["our node did not answer", "bad"],
};
/** The roll reasons that apply for exactly as long as a flag of the trade is set, by priority. */
const REASON_FLAGS = {
  own_hold: "is_held",
  counterparty_hold: "is_held_by_counterparty",
  own_unmatched: "awaits_own_submission",
  counterparty_unmatched: "awaits_counterparty_submission",
};
const ROLES = {
  active: ["active", "good"],
  standby: ["standby", "neutral"],
  superseded: ["another node has taken over", "bad"],
};
const NETWORK_PROBLEMS = {
  paused: ["settlement is paused", "warning"],
  unreachable: ["the network does not answer", "bad"],
};

/** The newest batch in the table of recent batches, whose rows the node reads from its disk. */
let shownBatchId;

/** Shows at most `MAX_ROW_COUNT` of `rows`, and says so if `totalCount` is larger. */
function showTable(id, columns, rows, emptyText, totalCount = rows.length) {
  const shownRows = rows.slice(0, MAX_ROW_COUNT);
  const note = createNote(`The first ${shownRows.length} of ${format.formatInteger(totalCount)}.`);
  const notes = totalCount > shownRows.length ? [note] : [];
  setContent(id, ...notes, createTable(columns, shownRows, emptyText));
}

function showSummary(status, holdings, shortfalls) {
  const { bic, currency } = status;
  const [roleText, roleTone] = ROLES[status.role];
  const problem = NETWORK_PROBLEMS[status.network_state];
  setContent(
    "identity",
    `Member ${bic}`,
    createBadge(roleText, roleTone === "good" && (problem || status.is_suspended) ? "neutral" : roleTone),
    status.is_suspended ? createBadge("suspended", "bad") : "",
    problem ? createBadge(...problem) : "",
    status.is_funding_enabled ? "" : createBadge("funding is stopped", "warning"),
    createNote(`Network ${format.formatDigest(status.network_id)}`),
  );
  const findCash = (items) => items.find(({ asset }) => asset === currency);
  setSummary([
    ["Cash balance", format.formatCash(findCash(holdings)?.balance ?? 0, currency)],
    ["Standing cash cap", format.formatCash(findCash(holdings)?.standing_cap ?? 0, currency)],
    ["Cash shortfall", format.formatCash(findCash(shortfalls)?.amount ?? 0, currency)],
    ["Assets short", format.formatInteger(shortfalls.length)],
    ["Pending trades", format.formatInteger(status.pending_count)],
    ["Last settled batch", format.formatInteger(status.settled_batch)],
  ]);
}

function showCalls(calls, { currency }) {
  const formatCash = (amount) => format.formatCash(amount, currency);
  const isDelivery = ({ asset, net }) => asset !== currency && net.startsWith("-");
  const columns = [
    ["Batch", (call) => call.batch_id],
    ["Closed (UTC)", (call) => format.formatTime(call.close_time_ms)],
    ["Phase", (call) => (call.is_open ? createBadge("funding", "active") : createBadge("settling", "good"))],
    ["Deliveries", (call) => format.formatInteger(call.positions.filter(isDelivery).length), "number"],
    ["Net cash", (call) => formatCash(call.positions.find((it) => it.asset === currency)?.net ?? 0), "number"],
    ["Worst-case debit", (call) => formatCash(call.worst_case_cash), "number"],
    ["Headroom", (call) => formatCash(call.cash_headroom), "number"],
    ["Authorised", (call) => formatCash(call.authorised_cash), "number"],
  ];
  showTable("calls", columns, calls, "No batch is frozen now.");
}

function showBalances(holdings, shortfalls, { currency }) {
  // An asset can be short without being held. The short ones come first, after cash.
  const rows = new Map([[currency, { asset: currency }]]);
  for (const item of [...shortfalls, ...holdings]) rows.set(item.asset, { ...rows.get(item.asset), ...item });
  const createColumn = (heading, field, fallback) => [
    heading,
    (row) => format.formatAmount(row[field] ?? fallback, row.asset, currency),
    "number",
  ];
  const columns = [
    ["Asset", ({ asset }) => asset, "code"],
    createColumn("Balance", "balance", 0),
    createColumn("Standing cap", "standing_cap", 0),
    createColumn("Shortfall", "amount", null),
  ];
  showTable("balances", columns, [...rows.values()]);
}

function describeReason(pending) {
  if (pending.is_held_for_conflict) return createBadge("held: our terms differ", "bad");
  const reason = Object.keys(REASON_FLAGS).find((key) => pending[REASON_FLAGS[key]]) ?? pending.roll_reason;
  if (reason === null) return createBadge("awaiting its first batch", "active");
  if (pending[REASON_FLAGS[reason]] === false) return createBadge("awaiting its next batch", "active");
  return createBadge(...(ROLL_REASONS[reason] ?? [reason, "neutral"]));
}

/** Returns the columns for rows with a `trade`. `stateColumns` follow the id. */
function createTradeColumns({ bic, currency }, ...stateColumns) {
  return [
    ["Trade id", ({ trade }) => trade.trade_id, "code"],
    ...stateColumns,
    ["Trade date", ({ trade }) => trade.trade_date],
    ["Side", ({ trade }) => (trade.buyer === bic ? "Buy" : "Sell")],
    ["Counterparty", ({ trade }) => (trade.buyer === bic ? trade.seller : trade.buyer), "code"],
    ["ISIN", ({ trade }) => trade.isin, "code"],
    ["Quantity", ({ trade }) => format.formatInteger(trade.quantity), "number"],
    ["Amount", ({ trade }) => format.formatCash(trade.amount, currency), "number"],
  ];
}

function showPending(page, status) {
  const columns = createTradeColumns(status, ["Reason", describeReason], ["Batch", ({ trade }) => trade.batch_id]);
  showTable("pending", columns, page.trades, "No trade is pending.", page.total_count);
}

/** While the node can send, a trade is queued only for milliseconds, so the table is hidden. */
async function showQueued(status) {
  const isShown = status.network_state === "unreachable" || status.role === "superseded";
  document.getElementById("queued").parentElement.hidden = !isShown;
  if (!isShown) return;
  const page = await fetchJson(`v1/queued?limit=${MAX_ROW_COUNT}`);
  const rows = page.trades.map((trade) => ({ trade }));
  showTable("queued", createTradeColumns(status), rows, "No trade is queued.", page.total_count);
}

function showAgreements(agreements, { currency }) {
  const columns = [
    ["Submitter", ({ submitter }) => submitter, "code"],
    ["Mode", ({ mode }) => createBadge(mode, mode === "matched" ? "good" : "warning")],
    ["Limit", ({ limit }) => (limit.value ? format.formatCash(limit.value, currency) : limit), "number"],
  ];
  showTable("agreements", columns, agreements, "No other member may submit a trade with us.");
}

async function showBatches({ settled_batch, currency }) {
  if (settled_batch === shownBatchId) return;
  const batches = await fetchJson("v1/batches");
  const columns = [
    ["Batch", (batch) => batch.batch_id],
    ["Closed (UTC)", (batch) => format.formatTime(batch.close_time_ms)],
    ["Digest", (batch) => format.formatDigest(batch.settlement_digest), "code"],
    ["Transfers", (batch) => format.formatInteger(batch.transfer_count), "number"],
    ["Rolled", (batch) => format.formatInteger(batch.rolled_count), "number"],
    ["Net cash", (batch) => format.formatCash(batch.net_cash, currency), "number"],
  ];
  showTable("batches", columns, batches, "No batch has settled yet.");
  shownBatchId = batches[0]?.batch_id;
}

async function refreshPage() {
  const status = await fetchJson("v1/status");
  const paths = ["v1/balances", "v1/funding-calls", `v1/pending?limit=${MAX_ROW_COUNT}`, "v1/agreements"];
  const [{ holdings }, calls, page, agreements] = await Promise.all(paths.map(fetchJson));
  showSummary(status, holdings, page.shortfalls);
  showCalls(calls, status);
  showBalances(holdings, page.shortfalls, status);
  showPending(page, status);
  showAgreements(agreements, status);
  await Promise.all([showBatches(status), showQueued(status)]);
}

runPage(refreshPage, REFRESH_INTERVAL_MS, "api.token_file");
