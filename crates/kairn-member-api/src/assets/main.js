// A member's own view. It sends only GET requests to the back-office API.

import { createBadge, createElement, createNote, createTable, setContent, setSummary } from "./dom.js";
import * as format from "./format.js";
import { fetchJson, runPage } from "./session.js";

const REFRESH_INTERVAL_MS = 2000;
const MAX_ROW_COUNT = 200;
const WAIT_REASONS = {
  own_cash: ["our cash was short", "bad"],
  own_securities: ["our securities were short", "bad"],
  counterparty_cash: ["their cash was not covered", "warning"],
  counterparty_securities: ["their securities were not covered", "warning"],
  own_hold: ["held by us", "neutral"],
  counterparty_hold: ["held by them", "neutral"],
  suspended: ["a party is suspended", "bad"],
  cancelling: ["being cancelled", "neutral"],
  own_unmatched: ["awaiting our submission", "bad"],
  counterparty_unmatched: ["awaiting their submission", "warning"],
  own_not_authorised: ["not authorised by us", "bad"],
  own_no_answer: ["our node did not answer", "bad"],
  not_due: ["awaiting its settlement date", "neutral"],
  network_closed: ["awaiting the opening", "neutral"],
  awaits_predecessor: ["awaiting its predecessor", "neutral"],
  instrument_blocked: ["blocked by the issuer", "warning"],
  split: ["replaced by two children", "neutral"],
  next_batch: ["awaiting the next batch", "active"],
};
const FAULTS = {
  own: ["we", "bad"],
  counterparty: ["they", "warning"],
  both: ["both", "bad"],
};
const ROLES = {
  active: ["active", "good"],
  standby: ["standby", "neutral"],
  superseded: ["another node has taken over", "bad"],
};
const LIMIT_NAMES = {
  batch_cash: "Cash per batch",
  daily_cash: "Cash per day",
  standing_cap: "Standing cap",
  agreement: "Agreement",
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

function showSummary(status, holdings, projection) {
  const { bic, currency } = status;
  const [roleText, roleTone] = ROLES[status.role];
  const isOutage = status.problems.some(({ is_outage }) => is_outage);
  setContent(
    "identity",
    `Member ${bic}`,
    createBadge(roleText, roleTone === "good" && isOutage ? "neutral" : roleTone),
    createBadge(`${status.business_date}${status.network_state === "closed" ? ", closed" : ""}`, "neutral"),
    createNote(`Network ${format.formatDigest(status.network_id)}`),
  );
  const [cash, projectedCash] = [holdings.find(({ asset }) => asset === currency), projection?.assets[0]];
  setSummary([
    ["Cash balance", format.formatCash(cash?.balance ?? 0, currency)],
    ["Projected net cash", format.formatCash(projectedCash?.net, currency)],
    ["Projected cash shortfall", format.formatCash(projectedCash?.shortfall, currency)],
    ["Assets short", format.formatInteger(projection?.short_count)],
    ["Pending trades", format.formatInteger(status.pending_count)],
    ["Last settled batch", format.formatInteger(status.settled_batch)],
  ]);
}

/** Returns a column of amounts of each row's asset. With a `tone`, those above 0 are badges. */
function createAmountColumn(heading, field, currency, tone) {
  const getCell = (row) => {
    const text = format.formatAmount(row[field], row.asset, currency);
    return tone && row[field] !== "0" ? createBadge(text, tone) : text;
  };
  return [heading, getCell, "number"];
}

function describeClose(closeTimeMs, networkState) {
  if (networkState === "paused") return ", and closes once settlement resumes";
  if (networkState === "closed") return ", which settle from the next opening";
  if (!closeTimeMs) return "";
  return `, and ${closeTimeMs < Date.now() ? "was" : "is"} due at ${format.formatSince(closeTimeMs)}`;
}

function showProjection(projection, { currency, network_state }) {
  if (!projection) {
    for (const id of ["projection", "limits"]) setContent(id, createNote("Unknown while the books are not current."));
    return;
  }
  const { batch_id, close_time_ms, trade_count, withheld_count, assets, asset_count, limits } = projection;
  const columns = [
    ["Asset", ({ asset }) => asset, "code"],
    createAmountColumn("Shortfall", "shortfall", currency, "bad"),
    createAmountColumn("Not authorised", "unauthorised", currency, "bad"),
    createAmountColumn("Balance", "balance", currency),
    createAmountColumn("Frozen net", "frozen_net", currency),
    createAmountColumn("Net", "net", currency),
    createAmountColumn("Worst-case debit", "worst_case_debit", currency),
    createAmountColumn("Worst-case shortfall", "worst_case_shortfall", currency, "warning"),
    createAmountColumn("Surplus", "surplus", currency),
  ];
  const summary =
    `Batch ${batch_id} has ${format.formatCount(trade_count, "trade")} in ${format.formatCount(asset_count, "asset")}` +
    `${describeClose(close_time_ms, network_state)}. ` +
    `Withheld trades: ${format.formatInteger(withheld_count)}.`;
  setContent("projection", createNote(summary), createTable(columns, assets));
  const limitColumns = [
    ["Limit", ({ kind, subject }) => `${LIMIT_NAMES[kind]}, ${subject}`],
    createAmountColumn("Remaining", "remaining", currency),
    createAmountColumn("Used", "used", currency),
  ];
  const rows = limits.map((limit) => ({ ...limit, asset: limit.kind === "agreement" ? currency : limit.subject }));
  showTable("limits", limitColumns, rows, "No limit applies.");
}

/** The section is hidden while no trade waits for its settlement date. */
function showDates(dates, { currency }) {
  const rows = dates.flatMap(({ assets, ...date }) => assets.map((asset, index) => ({ ...asset, date: index ? null : date })));
  const columns = [
    ["Date", ({ date }) => date?.settlement_date ?? ""],
    ["Trades", ({ date }) => (date ? format.formatInteger(date.trade_count) : ""), "number"],
    ["Withheld", ({ date }) => (date ? format.formatInteger(date.withheld_count) : ""), "number"],
    ["Asset", ({ asset }) => asset, "code"],
    createAmountColumn("Net", "net", currency),
    createAmountColumn("Shortfall", "shortfall", currency, "warning"),
  ];
  document.getElementById("dates").parentElement.hidden = rows.length === 0;
  setContent("dates", createTable(columns, rows));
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

function showBalances(holdings, { currency }) {
  const columns = [
    ["Asset", ({ asset }) => asset, "code"],
    createAmountColumn("Balance", "balance", currency),
    createAmountColumn("Standing cap", "standing_cap", currency),
  ];
  showTable("balances", columns, holdings, "The account is empty.");
}

function describeReason({ wait_reason, ...flags }) {
  const reason = createBadge(...(WAIT_REASONS[wait_reason] ?? [wait_reason, "neutral"]));
  if (["cancelling", "split"].includes(wait_reason)) return reason;
  return createElement(
    "div",
    {},
    flags.is_held_for_conflict ? createBadge("held: our terms differ", "bad") : reason,
    flags.is_cancel_requested ? createBadge("we asked to cancel", "neutral") : "",
    flags.is_cancel_requested_by_counterparty ? createBadge("they ask to cancel", "warning") : "",
  );
}

function describeOptionalTerms({ settlement_date, kind, after, allows_partial }) {
  const terms = [settlement_date && `settles ${settlement_date}`, kind, after && `after ${after}`, allows_partial && "partial"];
  return terms.filter(Boolean).join(", ");
}

/** Returns the columns for rows with a `trade`. `stateColumns` follow the id. */
function createTradeColumns({ bic, currency }, ...stateColumns) {
  return [
    ["Trade id", ({ trade }) => trade.trade_id, "code trade-id"],
    ...stateColumns,
    ["Trade date", ({ trade }) => trade.trade_date],
    ["Side", ({ trade }) => (trade.buyer === bic ? "Buy" : "Sell")],
    ["Counterparty", ({ trade }) => (trade.buyer === bic ? trade.seller : trade.buyer), "code"],
    ["ISIN", ({ trade }) => trade.isin, "code"],
    ["Quantity", ({ trade }) => format.formatInteger(trade.quantity), "number"],
    ["Amount", ({ trade }) => format.formatCash(trade.amount, currency), "number"],
    ["Terms", ({ trade }) => describeOptionalTerms(trade)],
  ];
}

function showPending(page, status) {
  const columns = createTradeColumns(
    status,
    ["Reason", describeReason],
    ["Age (days)", ({ age_days }) => age_days ?? "", "number"],
    ["At fault", ({ at_fault }) => (at_fault && at_fault !== "none" ? createBadge(...FAULTS[at_fault]) : "")],
    ["Batch", ({ trade }) => trade.batch_id],
  );
  showTable("pending", columns, page.trades, "No trade is pending.", page.total_count);
}

/** Returns whether any trade is queued. The outbox is current also in an outage, so its table is not greyed. */
async function showQueued() {
  const page = await fetchJson(`v1/queued?limit=${MAX_ROW_COUNT}`).catch(() => ({ trades: [] }));
  const rows = page.trades.map((trade) => ({ trade }));
  document.getElementById("queued").parentElement.hidden = rows.length === 0;
  showTable("queued", createTradeColumns(page), rows, "No trade is queued.", page.total_count);
  return rows.length > 0;
}

function showAgreements(agreements, { currency }) {
  const columns = [
    ["Submitter", ({ submitter }) => submitter, "code"],
    ["Mode", ({ mode }) => createBadge(mode, mode === "matched" ? "good" : "warning")],
    ["Limit", ({ limit }) => (limit.value ? format.formatCash(limit.value, currency) : limit), "number"],
  ];
  showTable("agreements", columns, agreements, "No other member may submit a trade with us.");
}

function showFinalTrades(lines, status) {
  const describeStatus = (line) => createBadge(line.status, line.status === "settled" ? "good" : "neutral");
  const columns = createTradeColumns(status, ["Status", describeStatus], ["Batch", (line) => line.final_batch]);
  showTable("final-trades", columns, lines, "No recent batch has settled or cancelled a trade.");
}

async function showBatches(status) {
  const { settled_batch, currency } = status;
  if (settled_batch === shownBatchId) return;
  const [batches, finalTrades] = await Promise.all(["v1/batches", "v1/final-trades"].map(fetchJson));
  showFinalTrades(finalTrades, status);
  const columns = [
    ["Batch", (batch) => batch.batch_id],
    ["Closed (UTC)", (batch) => format.formatTime(batch.close_time_ms)],
    ["Digest", (batch) => format.formatDigest(batch.settlement_digest), "code"],
    ["Transfers", (batch) => format.formatInteger(batch.transfer_count), "number"],
    ["Newly rolled", (batch) => format.formatInteger(batch.rolled_count), "number"],
    ["Net cash", (batch) => format.formatCash(batch.net_cash, currency), "number"],
  ];
  showTable("batches", columns, batches, "No batch has settled yet.");
  shownBatchId = batches[0]?.batch_id;
}

async function showBooks() {
  const paths = ["v1/status", "v1/balances", "v1/funding-calls", `v1/pending?limit=${MAX_ROW_COUNT}`, "v1/agreements"];
  // The projection needs the network, and the status says why that fails.
  const projectionRequest = fetchJson(`v1/projection?limit=${MAX_ROW_COUNT}`).catch(() => null);
  const responses = await Promise.all([...paths.map(fetchJson), projectionRequest]);
  const [status, { holdings }, calls, page, agreements, projection] = responses;
  showSummary(status, holdings, projection);
  showProjection(projection, status);
  showDates(projection?.dates ?? [], status);
  showCalls(calls, status);
  showBalances(holdings, status);
  showPending(page, status);
  showAgreements(agreements, status);
  await showBatches(status);
  return { problems: status.problems, isLive: status.network_state !== "unreachable" };
}

/** A node that starts during an outage has no books to show, but may have queued trades. */
async function refreshPage() {
  const hasQueuedTrades = showQueued();
  try {
    return await showBooks();
  } catch (error) {
    if (!(await hasQueuedTrades)) throw error;
    const message = `This node can list only its queued trades: ${error.message}. Retrying.`;
    return { problems: [{ heading: "No data", is_outage: true, message }], isLive: false };
  }
}

runPage(refreshPage, REFRESH_INTERVAL_MS, "api.token_file");
