// The steps of the recent closes, and the members that they waited for.

import { createBadge, createElement, createNote, createSvgElement, createTable, setContent } from "./dom.js";
import * as format from "./format.js";

/** A last member is highlighted if it trailed half of the members by this share of the close, and by this time. */
const [MIN_DELAY_SHARE, MIN_DELAY_MS] = [0.25, 100];
/** The steps that wait for members. */
const MEMBER_STEPS = ["funding", "verification"];
const MIN_BAR_PERCENT = 0.4;

function createBar({ name, duration_ms }, startMs, totalMs) {
  const width = Math.max(MIN_BAR_PERCENT, (100 * duration_ms) / totalMs);
  const x = Math.min(100 - width, (100 * startMs) / totalMs);
  const tone = MEMBER_STEPS.includes(name) ? "warning" : "active";
  const bar = createSvgElement("rect", { class: tone, x: `${x}%`, width: `${width}%`, height: "100%", rx: 2 });
  return createSvgElement("svg", { class: "step-bar", "aria-hidden": "true" }, bar);
}

function isLate(times, { total_ms }) {
  return times.last_ms - times.p50_ms >= Math.max(MIN_DELAY_MS, MIN_DELAY_SHARE * total_ms);
}

function formatStepTime(ms) {
  return ms < 1000 ? `${ms.toFixed(1)} ms` : `${(ms / 1000).toFixed(2)} s`;
}

function describeLast(times, timeline, hasTime = false) {
  if (!times) return format.ABSENT;
  const names = times.last_bic + (times.tied_count > 0 ? ` +${times.tied_count}` : "");
  const text = hasTime ? `${names} at ${formatStepTime(times.last_ms)}` : names;
  return isLate(times, timeline) ? createBadge(text, "warning") : text;
}

/** Names up to `maxCount` of the members that funding waits for, or waited for until its timeout. */
function describeAwaited({ awaited_bics, awaited_count, is_timed_out }, maxCount) {
  if (awaited_count === 0) return format.ABSENT;
  const bics = awaited_bics.slice(0, maxCount);
  const names = bics.join(", ") + (awaited_count > bics.length ? ` +${awaited_count - bics.length}` : "");
  return is_timed_out ? createBadge(names, "bad") : createBadge(names, "active");
}

function createMemberList(timeline) {
  const { answers, verifications, awaited_count, is_timed_out, member_count } = timeline;
  const describeOthers = (times, count) =>
    `${count} members: half at ${formatStepTime(times.p50_ms)}, 90% at ${formatStepTime(times.p90_ms)}`;
  const items = [
    answers && ["Last to answer", describeLast(answers, timeline, true), describeOthers(answers, answers.count)],
    awaited_count > 0 && ["No answer", describeAwaited(timeline, Infinity), is_timed_out ? "by the funding timeout" : "yet"],
    verifications && [
      "Last to verify",
      describeLast(verifications, timeline, true),
      describeOthers(verifications, `${verifications.count} of ${member_count}`),
    ],
  ];
  const createItem = ([label, value, note]) =>
    createElement("div", { class: "last-member" }, label, createElement("span", {}, value), createNote(note));
  return items.filter(Boolean).map(createItem);
}

function showSteps(timeline) {
  if (!timeline) {
    setContent("steps", createNote("No batch has closed since this replica started."));
    return;
  }
  const { batch_id, steps, total_ms, is_settled } = timeline;
  const getStartMs = (step) => steps.slice(0, steps.indexOf(step)).reduce((sum, it) => sum + it.duration_ms, 0);
  const columns = [
    ["Step", ({ name }) => name, "code"],
    ["", ({ description }) => description, "note"],
    ["Time", ({ duration_ms }) => formatStepTime(duration_ms), "number"],
    ["", (step) => createBar(step, getStartMs(step), total_ms || 1), "step-cell"],
  ];
  const total = `${formatStepTime(total_ms)} from its scheduled close${is_settled ? "" : ", so far"}`;
  const summary = createElement("p", {}, createElement("b", {}, `Batch ${batch_id}`), ` took ${total}.`);
  setContent("steps", summary, ...createMemberList(timeline), createTable(columns, steps));
}

function selectTimeline(timelines) {
  const select = document.getElementById("steps-batch");
  const value = select.value;
  const chosen = timelines.find(({ batch_id }) => String(batch_id) === value);
  // Replacing the options would close an open menu.
  if (!select.matches(":focus")) {
    const options = timelines.map(({ batch_id }) => new Option(`Batch ${batch_id}`, batch_id));
    setContent("steps-batch", new Option("Slowest", ""), new Option("Latest", "latest"), ...options);
    select.value = chosen || value === "latest" ? value : "";
  }
  if (value === "latest") return timelines.find(({ is_settled }) => is_settled);
  return chosen ?? timelines.toSorted((left, right) => right.total_ms - left.total_ms)[0];
}

export function showTimelines(overview) {
  const timelines = overview.timelines.toReversed();
  const findLongestStep = ({ steps }) => steps.toSorted((left, right) => right.duration_ms - left.duration_ms)[0];
  const columns = [
    ["Batch", ({ batch_id }) => batch_id],
    ["Total", ({ total_ms, is_settled }) => (is_settled ? formatStepTime(total_ms) : "open"), "number"],
    ["Longest step", (timeline) => findLongestStep(timeline).name, "code"],
    ["Last to answer", (timeline) => describeLast(timeline.answers, timeline)],
    ["No answer", (timeline) => describeAwaited(timeline, 1)],
    ["Last to verify", (timeline) => describeLast(timeline.verifications, timeline)],
  ];
  setContent("closes", createTable(columns, timelines, "No batch has closed since this replica started."));
  showSteps(selectTimeline(timelines));
}
