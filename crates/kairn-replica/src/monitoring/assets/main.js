// A replica's console.

import { createBarChart, createLineChart } from "./chart.js";
import { describeDefault, formatBatch, rankDefaults, showDefaults } from "./defaults.js";
import { createBadge, createElement, createNote, createTable, setContent, setSummary } from "./dom.js";
import * as format from "./format.js";
import { fetchJson, runPage } from "./session.js";
import { showTimelines } from "./timelines.js";

const REFRESH_INTERVAL_MS = 500;
const PHASES = ["Collecting", "Funding", "Settling", "Final"];
const SHOWN_BATCH_COUNT = 3;
const STOPPING_CODES = ["no_majority", "paused", "schedule_ahead"];

/** The batch whose cascade is shown, with its exclusions. */
let shownCascade = {};
/** The backlogs and the defaults by member, and the batch after which they were read. */
let knownFails = {};

function getSettledShare(batch) {
  return batch?.trade_count ? batch.settled_count / batch.trade_count : null;
}

function describeCopies({ history_copies, replicas }) {
  return history_copies ? `${history_copies.min_copy_count} of ${replicas.length}` : format.ABSENT;
}

function createBusinessDayBadge({ is_open, date, until_ms }, nowMs) {
  if (date === null) return createBadge("closed", "neutral");
  const time = format.formatSince(until_ms, nowMs);
  return createBadge(is_open ? `${date} is open until ${time}` : `closed; ${date} opens at ${time}`, "neutral");
}

function showSummary(overview, status) {
  const { replica_id, network_id, member_count, is_serving, problems, samples, batches } = overview;
  const isOutage = problems.some(({ is_outage }) => is_outage);
  const members = format.formatCount(member_count, "member");
  const time = format.formatTime(overview.time_ms);
  setContent(
    "identity",
    `Replica ${replica_id}`,
    is_serving ? createBadge("serving", problems.length > 0 ? "neutral" : "good") : "",
    overview.business_day ? createBusinessDayBadge(overview.business_day, overview.time_ms) : "",
    createNote(`Network ${format.formatDigest(network_id)} · ${members} · ${time} UTC`),
  );
  const [sample, batch] = [samples.at(-1), batches.at(-1)];
  // During an outage, the last batch does not describe the present.
  const liveBatch = isOutage ? undefined : batch;
  setSummary([
    ["Trades per second", format.formatInteger(sample?.trades_per_second)],
    ["Acknowledgement p99", format.formatDuration(sample?.ack_p99_ms)],
    ["Last finality", format.formatDuration(liveBatch?.finality_ms)],
    ["Last settled share", format.formatPercent(getSettledShare(liveBatch))],
    ["Backlog", format.formatInteger(batch?.backlog_count)],
    ["Trades accepted", format.formatInteger(status.accepted_trade_count)],
    ["Settled or cancelled", format.formatInteger(status.settled_trade_count)],
    ["Copies of history", describeCopies(overview)],
  ]);
}

function describeSettledBatch(batch) {
  if (!batch) return "Certified by a majority";
  const trades = format.formatCount(batch.trade_count, "trade");
  const transfers = format.formatCount(batch.transfer_count, "transfer");
  return `${format.formatInteger(batch.settled_count)} of ${trades} settled in ${transfers}`;
}

/** Returns the index of the batch's phase, the completed fraction of that phase, and a caption. */
function describePhase(batchId, pipeline, overview) {
  if (batchId <= pipeline.last_settled) {
    return [3, 1, describeSettledBatch(overview.batches.find((it) => it.batch_id === batchId))];
  }
  if (batchId <= pipeline.last_closed) return [2, 1, "Netting, and waiting for a majority's signatures"];
  if (batchId <= pipeline.last_frozen) {
    const timeout = format.formatDuration(overview.funding_timeout_ms);
    return [1, 1, `Waiting up to ${timeout} for authorisations`];
  }
  if (pipeline.next_close_ms === null) return [0, 0, "The operator has set no schedule"];
  if (overview.problems.some(({ code }) => STOPPING_CODES.includes(code))) return [0, 0, "Not closing"];
  const remainingMs = pipeline.next_close_ms - overview.time_ms;
  const duration = `${(Math.abs(remainingMs) / 1000).toFixed(1)} s`;
  const caption = remainingMs >= 0 ? `Closes in ${duration}` : `Was due to close ${duration} ago`;
  return [0, 1 - remainingMs / overview.batch_interval_ms, caption];
}

function showPipeline(overview, { pipeline }) {
  const collectingId = pipeline.last_frozen + 1;
  const length = Math.min(SHOWN_BATCH_COUNT, collectingId);
  const rows = Array.from({ length }, (_, age) => {
    const [phaseIndex, fraction, caption] = describePhase(collectingId - age, pipeline, overview);
    const phases = PHASES.map((name, index) => {
      const isDone = index < phaseIndex || phaseIndex === PHASES.length - 1;
      const [tone, value] = isDone ? ["good", 1] : index === phaseIndex ? ["active", fraction] : ["neutral", 0];
      return createElement("div", { class: `phase ${tone}` }, name, createElement("progress", { value }));
    });
    const title = createElement("strong", {}, `Batch ${collectingId - age}`);
    return createElement("div", { class: "batch" }, title, ...phases, createNote(caption));
  });
  setContent("pipeline", ...rows);
}

function showCharts({ samples, batches }) {
  const createSeries = (name, tone, field) => ({ name, tone, getValue: (row) => row[field] });
  const plotSamples = (id, formatValue, ...series) => {
    const formatRow = (sample) => format.formatTime(sample.time_ms);
    setContent(id, ...createLineChart({ rows: samples, series, formatValue, formatRow }));
  };
  const plotBatches = (id, formatValue, series, maxValue) => {
    const formatRow = (batch) => String(batch.batch_id);
    setContent(id, ...createBarChart({ rows: batches, series, formatValue, formatRow, maxValue }));
  };
  plotSamples("throughput", format.formatCompact, createSeries("accepted", "active", "trades_per_second"));
  const quantiles = [createSeries("p50", "active", "ack_p50_ms"), createSeries("p99", "warning", "ack_p99_ms")];
  plotSamples("latency", format.formatDuration, ...quantiles);
  plotBatches("finality", format.formatDuration, [createSeries("finality", "active", "finality_ms")]);
  const shares = [
    { name: "trades", tone: "good", getValue: getSettledShare },
    createSeries("value", "active", "settled_value_share"),
  ];
  plotBatches("share", format.formatPercent, shares, 1);
  plotBatches("excluded", format.formatCompact, [createSeries("members", "bad", "excluded_count")]);
  plotBatches("backlog", format.formatCompact, [createSeries("trades", "warning", "backlog_count")]);
}

function createRound([round, exclusions], currency) {
  const badges = exclusions.map(({ bic, asset, shortfall, has_answered }) => {
    // The shortfall of a member without an authorisation says nothing about its assets.
    if (has_answered === false) return createBadge(`${bic} did not answer`, "neutral");
    const amount = format.formatAmount(shortfall, asset, currency);
    const text = asset === currency ? amount : `${amount} ${asset}`;
    const badge = createBadge(`${bic} −${text}${has_answered ? "" : " or no answer"}`, round === 1 ? "bad" : "warning");
    badge.title = `${bic} was short of ${text}${has_answered ? "" : ", or did not answer"}`;
    return badge;
  });
  const count = createNote(format.formatCount(badges.length, "member"));
  return createElement("div", { class: "round" }, `Round ${round}`, count, createElement("div", {}, ...badges));
}

async function showCascade(overview, [worstDefault]) {
  const state = worstDefault ? createElement("p", {}, describeDefault(worstDefault)) : "";
  const { batches, currency } = overview;
  const cascades = batches.filter((batch) => batch.excluded_count > 0).reverse();
  const select = document.getElementById("cascade-batch");
  const selected = cascades.find((batch) => String(batch.batch_id) === select.value);
  // Replacing the options would close an open menu.
  if (!select.matches(":focus")) {
    const options = cascades.map(({ batch_id }) => new Option(`Batch ${batch_id}`, batch_id));
    setContent("cascade-batch", new Option("Latest", ""), ...options);
    select.value = selected?.batch_id ?? "";
  }
  const batch = selected ?? cascades[0];
  if (!batch) {
    setContent("cascade", state, createNote("No recent batch has excluded a member."));
    return;
  }
  if (batch.batch_id !== shownCascade.batchId) {
    shownCascade = { batchId: batch.batch_id, exclusions: await fetchJson(`v1/batches/${batch.batch_id}/exclusions`) };
  }
  const { exclusions } = shownCascade;
  const rounds = [...Map.groupBy(exclusions, ({ round }) => round)];
  const summary =
    `Batch ${formatBatch(batch)} excluded ${format.formatCount(exclusions.length, "member")} in ` +
    `${format.formatCount(rounds.length, "round")}. It settled ${format.formatPercent(getSettledShare(batch))} ` +
    `of its trades, and rolled ${format.formatCash(batch.rolled_value, currency)}.`;
  setContent("cascade", state, createNote(summary), ...rounds.map((round) => createRound(round, currency)));
}

function describeHealth({ status, is_disk_low }) {
  if (!status) return createBadge("unreachable", "bad");
  if (is_disk_low) return createBadge("low on disk space", "warning");
  return status.is_serving ? createBadge("serving", "good") : createBadge("not serving", "warning");
}

function describeStorage({ storage }) {
  if (!storage) return createBadge("unknown", "neutral");
  if (storage.snapshot_error) return createBadge("snapshot damaged", "bad");
  if (storage.archive_error) return createBadge("archive failing", "bad");
  const missingCount = storage.history.missing_batches.reduce((sum, { start, end }) => sum + end - start, 0);
  if (missingCount === 0) return createBadge("complete", "good");
  return createBadge(`${format.formatCount(missingCount, "chunk")} missing`, "warning");
}

function describeAgreement({ is_digest_equal }) {
  if (is_digest_equal === null) return createBadge("unknown", "neutral");
  return is_digest_equal ? createBadge("agrees", "good") : createBadge("differs", "bad");
}

function showReplicas({ replicas, replica_id }) {
  const fromStatus = (getCell) => ({ status }) => (status ? getCell(status) : format.ABSENT);
  const columns = [
    ["Replica", ({ id }) => (id === replica_id ? `${id} (this one)` : id)],
    ["Health", describeHealth],
    ["Storage", describeStorage],
    ["Role", fromStatus(({ role }) => (role === "Leader" ? createElement("b", {}, role) : role))],
    ["Version", fromStatus(({ version }) => version)],
    ["Term", fromStatus(({ term }) => term)],
    ["Applied index", fromStatus(({ applied_index }) => format.formatInteger(applied_index))],
    ["Peak memory", fromStatus(({ peak_rss_bytes }) => `${format.formatInteger(peak_rss_bytes / 2 ** 20)} MiB`)],
    ["Settled batch", fromStatus(({ pipeline }) => pipeline.last_settled)],
    ["Digest", fromStatus(({ settled_digest }) => format.formatDigest(settled_digest)), "code"],
    ["Agreement", describeAgreement],
  ];
  setContent("replicas", createTable(columns, replicas));
}

function describeGatewayHealth({ info, status }) {
  if (!status) return createBadge("unreachable", "bad");
  if (!status.is_serving) return createBadge("not serving", "warning");
  return info.is_draining ? createBadge("draining", "neutral") : createBadge("serving", "good");
}

function showGateways({ gateways }) {
  const columns = [
    ["Gateway", ({ info }) => info.id],
    ["Health", describeGatewayHealth],
    ["Address", ({ info }) => info.address],
    ["Version", ({ status }) => status?.version ?? format.ABSENT],
    ["Submit streams", ({ status }) => format.formatInteger(status?.submit_stream_count)],
    ["Subscriptions", ({ status }) => format.formatInteger(status?.subscription_count)],
    ["Commands answered", ({ status }) => format.formatInteger(status?.reply_count)],
  ];
  const note = createNote("None is admitted, so members connect to the replicas.");
  setContent("gateways", gateways.length > 0 ? createTable(columns, gateways) : note);
}

async function fetchFails({ batches }) {
  const batchId = batches.at(-1)?.batch_id ?? 0;
  if (batchId !== knownFails.batchId) {
    const [backlogs, defaults] = await Promise.all([fetchJson("v1/backlog"), fetchJson("v1/defaults")]);
    knownFails = { batchId, backlogs, defaults };
  }
  return knownFails;
}

function showBacklog({ currency, suspended_members }, backlogs) {
  const columns = [
    ["Member", ({ bic }) => bic, "code"],
    ["Trades", ({ trade_count }) => format.formatInteger(trade_count), "number"],
    ["Value", ({ value }) => format.formatCash(value, currency), "number"],
    ["", ({ member_id }) => (suspended_members.includes(member_id) ? createBadge("suspended", "bad") : "")],
  ];
  setContent("member-backlog", createTable(columns, backlogs, "No rolled trade is pending."));
}

async function refreshPage() {
  const overview = await fetchJson("v1/overview");
  const { status } = overview.replicas.find(({ id }) => id === overview.replica_id);
  showSummary(overview, status);
  showPipeline(overview, status);
  showTimelines(overview);
  showCharts(overview);
  showReplicas(overview);
  showGateways(overview);
  const fails = await fetchFails(overview);
  const defaults = rankDefaults(overview, fails);
  showBacklog(overview, fails.backlogs);
  showDefaults(overview, defaults);
  await showCascade(overview, defaults);
  return { problems: overview.problems, isLive: overview.is_serving };
}

runPage(refreshPage, REFRESH_INTERVAL_MS, "console.token_file");
