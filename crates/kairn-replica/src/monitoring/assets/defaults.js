// The members' defaults, as the ledger records them.

import { createBadge, createTable, setContent } from "./dom.js";
import * as format from "./format.js";

const MAX_SHOWN_COUNT = 20;

export function formatBatch({ batch_id, close_time_ms }) {
  return `${batch_id} (${format.formatTime(close_time_ms)} UTC)`;
}

/** Returns the defaults with their members' states. Those that last come first, and of them the declared, the suspended and the largest. */
export function rankDefaults({ suspended_members, defaulted_members }, { defaults, backlogs }) {
  const backlogsById = new Map(backlogs.map((backlog) => [backlog.member_id, backlog]));
  const described = defaults.map((record) => ({
    ...record,
    backlog: backlogsById.get(record.member_id),
    isSuspended: suspended_members.includes(record.member_id),
    isDeclared: defaulted_members.includes(record.member_id),
  }));
  const getRank = ({ end, isDeclared, isSuspended, backlog }) =>
    end ? [0, end.batch_id] : [1 + isDeclared + isSuspended, Number(backlog?.value ?? 0)];
  const compareRanks = (left, right) => right[0] - left[0] || right[1] - left[1];
  return described.sort((left, right) => compareRanks(getRank(left), getRank(right)));
}

export function describeDefault({ bic, start, end, is_short, isDeclared, isSuspended }) {
  if (end) return createBadge(`Ended in batch ${formatBatch(end)}: ${bic} no longer fails`, "good");
  const since = `since batch ${formatBatch(start)}`;
  if (is_short && !isSuspended) return createBadge(`Ongoing ${since}: ${bic} does not fund its trades`, "bad");
  const state = isSuspended ? "is suspended with unsettled trades" : "has failed trades that are on hold";
  return createBadge(`Unresolved ${since}: ${bic} ${isDeclared ? "is declared in default" : state}`, "warning");
}

export function showDefaults({ currency }, rankedDefaults) {
  const columns = [
    ["Member", ({ bic }) => bic, "code"],
    ["State", describeDefault],
    ["First batch", ({ start }) => formatBatch(start)],
    ["Rolled trades", ({ backlog }) => format.formatInteger(backlog?.trade_count ?? 0), "number"],
    ["Value", ({ backlog }) => format.formatCash(backlog?.value ?? "0", currency), "number"],
  ];
  const shown = rankedDefaults.slice(0, MAX_SHOWN_COUNT);
  setContent("defaults", createTable(columns, shown, "No member has failed under rules 6."));
}
