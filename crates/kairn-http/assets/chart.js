// Line and bar charts as SVG.

import { createElement, createNote, createSvgElement } from "./dom.js";

const [WIDTH, HEIGHT] = [400, 128];
const [LEFT, RIGHT, TOP, BOTTOM] = [46, 398, 8, 108];
/** A short series does not stretch to the whole width. */
const MIN_BAR_COUNT = 10;

/** Returns the least of 1, 2, 4, 6, 8 and 10 times a power of ten that is at least `value`. */
function roundUpAxis(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((factor) => factor * power >= value);
}

function createLabel(x, y, anchor, text) {
  return createSvgElement("text", { x, y, "text-anchor": anchor }, text);
}

function createChart({ rows, series, formatValue, maxValue }, drawMarks) {
  if (rows.length === 0) return [createNote("No data yet.")];
  const values = series.flatMap(({ getValue }) => rows.map((row) => getValue(row) ?? 0));
  const axisMax = maxValue ?? roundUpAxis(Math.max(2, ...values));
  const scaleY = (value) => BOTTOM - ((BOTTOM - TOP) * value) / axisMax;
  const grid = [0, axisMax / 2, axisMax].flatMap((value) => [
    createSvgElement("path", { class: "grid", d: `M${LEFT} ${scaleY(value)}H${RIGHT}` }),
    createLabel(LEFT - 6, scaleY(value) + 4, "end", formatValue(value)),
  ]);
  const legend = series.map(({ name, tone, getValue }) =>
    createElement("span", { class: tone }, `${name} ${formatValue(getValue(rows.at(-1)))}`),
  );
  const attributes = { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, "aria-hidden": "true" };
  return [
    createElement("div", { class: "legend" }, ...legend),
    createSvgElement("svg", attributes, ...grid, ...drawMarks(scaleY)),
  ];
}

/**
 * `options` has `rows`, `series` of `{name, tone, getValue}`, `formatValue`, `formatRow` and
 * optionally `maxValue`. A null value leaves a gap. The legend shows the last row's values.
 */
export function createLineChart(options) {
  const { rows, series, formatRow } = options;
  const scaleX = (index) => LEFT + ((RIGHT - LEFT) * index) / Math.max(1, rows.length - 1);
  return createChart(options, (scaleY) => [
    ...series.map(({ tone, getValue }) => {
      const segments = rows.map(getValue).map((value, index, values) => {
        const command = values[index - 1] == null ? "M" : "L";
        // `h0` makes a point between two gaps visible.
        return value == null ? "" : `${command}${scaleX(index)} ${scaleY(value)}h0`;
      });
      return createSvgElement("path", { class: `line ${tone}`, d: segments.join("") });
    }),
    createLabel(LEFT, HEIGHT - 4, "start", formatRow(rows[0])),
    createLabel(RIGHT, HEIGHT - 4, "end", formatRow(rows.at(-1))),
  ]);
}

/** Takes the options of `createLineChart`, and draws one group of bars per row. */
export function createBarChart(options) {
  const { rows, series, formatRow, formatValue } = options;
  const groupWidth = (RIGHT - LEFT) / Math.max(MIN_BAR_COUNT, rows.length);
  const width = (0.7 * groupWidth) / series.length;
  const labelStep = Math.ceil((8 + 7 * String(rows.map(formatRow).at(-1)).length) / groupWidth);
  const drawGroup = (row, index, scaleY) => {
    const left = LEFT + groupWidth * (index + 0.15);
    const marks = series.map(({ name, tone, getValue }, seriesIndex) => {
      const [x, y] = [left + width * seriesIndex, scaleY(getValue(row) ?? 0)];
      const title = `${formatRow(row)}: ${name} ${formatValue(getValue(row))}`;
      const attributes = { class: tone, x, y, width, height: BOTTOM - y, rx: 1.5 };
      return createSvgElement("rect", attributes, createSvgElement("title", {}, title));
    });
    if (index % labelStep === 0) {
      marks.push(createLabel(left + 0.35 * groupWidth, HEIGHT - 4, "middle", formatRow(row)));
    }
    return marks;
  };
  return createChart(options, (scaleY) => rows.flatMap((row, i) => drawGroup(row, i, scaleY)));
}
