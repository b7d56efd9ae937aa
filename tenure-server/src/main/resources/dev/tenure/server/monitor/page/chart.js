// @ts-check
// Time series charts.
import { createHtml, createSvg, formatNumber, getElement } from "./dom.js";

/** @import { Metric, Sample } from "./samples.js" */

export const WINDOW_MS = 60_000;
const PLOT = { left: 46, right: 416, top: 10, bottom: 148 };
const GRID_STEP_COUNT = 4;

/**
 * @param {string} selector the chart's section
 * @param {Sample[]} allSamples oldest first
 * @param {Partial<Record<Metric, string>>} colors the CSS color class of each metric to draw
 * @param {number} [headline]
 * @param {Sample["values"]} [latest] absent if the current values are unknown
 */
export function drawChart(selector, allSamples, colors, headline, latest) {
  const endMs = performance.now();
  const samples = allSamples.filter(({ timeMs }) => endMs - timeMs <= WINDOW_MS);
  const series = /** @type {[Metric, string][]} */ (Object.entries(colors));
  const maximum = computeAxisMaximum(
    series.flatMap(([metric]) => samples.map((sample) => sample.values[metric] || 0)),
  );
  getElement(`${selector} output`).textContent = formatNumber(headline ?? NaN);
  getElement(`${selector} svg`).replaceChildren(
    ...createAxes(maximum),
    ...series.map(([metric, color]) =>
      createSvg("g", { class: color }, ...createLines(samples, metric, maximum, endMs)),
    ),
  );
  getElement(`${selector} .legend`).replaceChildren(
    ...series.map(([metric, color]) =>
      createHtml(
        "li",
        {},
        createHtml("span", { class: `marker ${color}` }),
        `${metric} `,
        createHtml("b", { id: metric }, formatNumber(latest?.[metric] ?? NaN)),
      ),
    ),
  );
}

/**
 * @param {number[]} values
 * @returns {number} an upper bound of `values` that puts the gridlines at round numbers
 */
function computeAxisMaximum(values) {
  const step = Math.max(1, ...values) / GRID_STEP_COUNT;
  const magnitude = 10 ** Math.floor(Math.log10(step));
  const factor = [1, 1.5, 2, 3, 5, 8].find((candidate) => candidate * magnitude >= step) ?? 10;
  return GRID_STEP_COUNT * factor * magnitude;
}

/**
 * @param {number} maximum
 * @returns {Element[]}
 */
function createAxes(maximum) {
  const labelY = PLOT.bottom + 17;
  const elements = [
    createSvg("text", { x: PLOT.left, y: labelY }, `${WINDOW_MS / 1000} s ago`),
    createSvg("text", { x: PLOT.right, y: labelY, "text-anchor": "end" }, "now"),
  ];
  for (let step = 0; step <= GRID_STEP_COUNT; step++) {
    const fraction = step / GRID_STEP_COUNT;
    const y = PLOT.bottom - fraction * (PLOT.bottom - PLOT.top);
    elements.push(
      createSvg("line", { class: "gridline", x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createSvg(
        "text",
        { x: PLOT.left - 7, y: y + 4, "text-anchor": "end" },
        (fraction * maximum).toLocaleString("en-US", { notation: "compact" }),
      ),
    );
  }
  return elements;
}

/**
 * @param {Sample[]} samples
 * @param {Metric} metric
 * @param {number} maximum
 * @param {number} endMs the time at the right edge
 * @returns {Element[]} a line and its area for each run of samples that have a value
 */
function createLines(samples, metric, maximum, endMs) {
  /** @type {[number, number][][]} */
  const segments = [[]];
  for (const { timeMs, values } of samples) {
    if (Number.isFinite(values[metric])) {
      segments[segments.length - 1].push([
        PLOT.right - ((endMs - timeMs) / WINDOW_MS) * (PLOT.right - PLOT.left),
        PLOT.bottom - (values[metric] / maximum) * (PLOT.bottom - PLOT.top),
      ]);
    } else {
      segments.push([]);
    }
  }
  return segments
    .filter((points) => points.length > 0)
    .flatMap((points) => {
      const [lastX, lastY] = points[points.length - 1];
      const outline = [[points[0][0], PLOT.bottom], ...points, [lastX, PLOT.bottom]];
      return [
        createSvg("polygon", { class: "area", points: outline.join(" ") }),
        createSvg("polyline", { class: "line", points: points.join(" ") }),
        createSvg("circle", { cx: lastX, cy: lastY, r: 2.5, fill: "currentColor" }),
      ];
    });
}
