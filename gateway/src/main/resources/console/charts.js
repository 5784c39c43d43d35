import { createBadge, createNote, createSvgElement } from "./dom.js";
import { formatTime } from "./format.js";
import { splitAtGaps } from "./series.js";

const PLOT = { left: 76, right: 394, top: 8, bottom: 118 };

/** Draws consecutive segments, each `{fraction, color}`. */
export function createBar(segments) {
  let end = 0;
  return createSvgElement(
    "svg",
    { class: "bar", viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": true },
    segments.map(({ fraction, color }) => {
      const width = Math.max(0, fraction || 0);
      end += width;
      return createSvgElement("rect", { class: color, x: end - width, width, height: 1 });
    }),
  );
}

/**
 * Plots each series, `{label, color, connected, points: [{timeMillis, value}]}`, against time. A
 * null value is a gap.
 */
export function createChart(seriesList, formatValue, emptyText) {
  const points = seriesList.flatMap((series) => series.points);
  if (points.every((point) => point.value === null)) {
    return createNote(emptyText);
  }
  const startMillis = Math.min(...points.map((point) => point.timeMillis));
  const endMillis = Math.max(startMillis + 1000, ...points.map((point) => point.timeMillis));
  const maxValue = Math.max(1, ...points.map((point) => point.value));
  const projectPoint = ({ timeMillis, value }) => [
    PLOT.left + ((PLOT.right - PLOT.left) * (timeMillis - startMillis)) / (endMillis - startMillis),
    projectFraction(value / maxValue),
  ];
  return [
    createSvgElement(
      "svg",
      { class: "chart", viewBox: "0 0 400 140", "aria-hidden": true },
      [0, 0.5, 1].map((fraction) => createGridLine(fraction, formatValue(maxValue * fraction))),
      createLabel(PLOT.left, PLOT.bottom + 16, "start", formatTime(startMillis)),
      createLabel(PLOT.right, PLOT.bottom + 16, "end", formatTime(endMillis)),
      seriesList.map((series) => createSeries(series, projectPoint)),
    ),
    seriesList.map((series) => createBadge(series.label, series.color)),
  ];
}

function projectFraction(fraction) {
  return PLOT.bottom - (PLOT.bottom - PLOT.top) * fraction;
}

function createSeries({ color, connected, points }, projectPoint) {
  const segments = splitAtGaps(points).map((segment) => segment.map(projectPoint));
  const createLine = (segment) => createSvgElement("polyline", { points: segment.join(" ") });
  const r = connected ? 1.2 : 2;
  return createSvgElement(
    "g",
    { class: color },
    connected ? segments.map(createLine) : [],
    segments.flat().map(([cx, cy]) => createSvgElement("circle", { cx, cy, r })),
  );
}

function createGridLine(fraction, label) {
  const y = projectFraction(fraction);
  return [
    createSvgElement("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
    createLabel(PLOT.left - 6, y + 4, "end", label),
  ];
}

function createLabel(x, y, anchor, text) {
  return createSvgElement("text", { x, y, "text-anchor": anchor }, text);
}
