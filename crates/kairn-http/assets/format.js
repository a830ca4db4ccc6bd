// Formats numbers. Amounts arrive as decimal strings, which Intl formats without rounding.

import { DEFAULT_MINOR_UNIT_DIGITS, OTHER_MINOR_UNIT_DIGITS } from "./currencies.js";

const LOCALE = "en-GB";
const integerFormat = new Intl.NumberFormat(LOCALE, { maximumFractionDigits: 0 });
const compactFormat = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});
// Rounding down keeps 100% for a batch in which every trade settled.
const percentFormat = new Intl.NumberFormat(LOCALE, {
  style: "percent",
  maximumFractionDigits: 1,
  roundingMode: "floor",
});
const timeFormat = new Intl.DateTimeFormat(LOCALE, { timeStyle: "medium", timeZone: "UTC" });
const currencyFormats = new Map();

export const ABSENT = "–";

const allowAbsent = (format) => (value) => (value == null ? ABSENT : format(value));

export const formatInteger = allowAbsent(integerFormat.format);
export const formatCompact = allowAbsent(compactFormat.format);
export const formatPercent = allowAbsent(percentFormat.format);
export const formatTime = allowAbsent(timeFormat.format);
export const formatDigest = allowAbsent((digest) => digest.slice(0, 12));
export const formatDuration = allowAbsent((ms) =>
  ms < 1000 ? `${Number(ms.toPrecision(3))} ms` : `${Number((ms / 1000).toFixed(1))} s`,
);

export function formatCount(count, noun) {
  return `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatCash(minorUnits, currency) {
  if (minorUnits == null) return ABSENT;
  if (!currencyFormats.has(currency)) {
    // A browser's own digits follow local custom, and differ from ISO 4217 for currencies such as HUF.
    const [digits] = OTHER_MINOR_UNIT_DIGITS.find(([, codes]) => codes.includes(currency)) ?? [DEFAULT_MINOR_UNIT_DIGITS];
    const options = { style: "currency", currency, minimumFractionDigits: digits, maximumFractionDigits: digits };
    currencyFormats.set(currency, new Intl.NumberFormat(LOCALE, options));
  }
  const format = currencyFormats.get(currency);
  return format.format(`${minorUnits}e-${format.resolvedOptions().maximumFractionDigits}`);
}

export function formatAmount(amount, asset, currency) {
  return asset === currency ? formatCash(amount, currency) : formatInteger(amount);
}

/** Formats a start time, with its date if that is not the date of `nowMs`. */
export function formatSince(timeMs, nowMs = Date.now()) {
  const [date, today] = [timeMs, nowMs].map((ms) => new Date(ms).toISOString().slice(0, 10));
  return `${date === today ? "" : `${date} `}${formatTime(timeMs)} UTC`;
}
