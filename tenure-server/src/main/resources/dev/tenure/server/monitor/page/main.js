// @ts-check
// Polls the serving node, and connects the page's controls.
import { drawChart, WINDOW_MS } from "./chart.js";
import { createFragment, createHtml, getElement } from "./dom.js";
import { describeGraph, drawGraph } from "./graph.js";
import { computeSample } from "./samples.js";
import { createNodeRow, createUnitRow } from "./tables.js";

/** @import { Sample, Summary } from "./samples.js" */
/** @import { HotReport } from "./tables.js" */

const POLL_INTERVAL_MS = 1000;
const STALE_TIMEOUT_MS = 5000;
const FETCH_TIMEOUT_MS = 30_000;
const contextInput = /** @type {HTMLInputElement} */ (getElement("#graph input"));

/** @type {Sample[]} */
let samples = [];

/**
 * @param {string} query
 * @returns {Promise<any>}
 */
async function fetchJson(query) {
  // fetch rejects a relative URL if the page's own URL includes credentials.
  const response = await fetch(`${location.origin}/status/api/${query}`, {
    signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.error);
  }
  return body;
}

/** @param {Summary} [previous] */
async function pollSummary(previous) {
  /** @type {Summary | undefined} */
  let summary;
  const staleTimer = setTimeout(
    () => showHealth("Stale", [`This node has not answered for ${STALE_TIMEOUT_MS / 1000} s.`]),
    STALE_TIMEOUT_MS,
  );
  try {
    summary = /** @type {Summary} */ (await fetchJson("summary"));
    const sample = previous && computeSample(previous, summary);
    showSummary(summary, sample);
    if (sample) {
      plotSample(sample);
    }
  } catch (error) {
    showHealth("Disconnected", [String(error)]);
  }
  clearTimeout(staleTimer);
  setTimeout(() => pollSummary(summary), POLL_INTERVAL_MS);
}

/**
 * @param {Summary} summary
 * @param {Sample} [sample]
 */
function showSummary(summary, sample) {
  const readyCount = summary.nodes.filter((node) => !node.problem).length;
  showHealth(`${readyCount} of ${summary.nodes.length} nodes ready`, summary.problems);
  getElement("#cluster").textContent = [
    `cluster ${summary.cluster_id}`,
    `${summary.shard_count} shards`,
    `replication factor ${summary.replication_factor}`,
    `${summary.placement} placement`,
  ].join(" · ");
  getElement("#nodes tbody").replaceChildren(
    ...summary.nodes.map((node) => createNodeRow(node, sample?.nodeRates.get(node.address) ?? NaN)),
  );
}

/**
 * @param {string} text
 * @param {string[]} problems
 */
function showHealth(text, problems) {
  getElement("#health").textContent = text;
  getElement("#health").className = problems.length ? "red" : "green";
  getElement("#problems").replaceChildren(
    ...problems.map((problem) => createHtml("li", {}, problem)),
  );
}

/** @param {Sample} sample */
function plotSample(sample) {
  samples = [...samples.filter(({ timeMs }) => sample.timeMs - timeMs <= WINDOW_MS), sample];
  const { total, p99, committed } = sample.values;
  drawChart("#rate", samples, [["total", "blue"]], total);
  drawChart(
    "#latency",
    samples,
    [
      ["p50", "blue"],
      ["p99", "violet"],
    ],
    p99,
  );
  drawChart(
    "#outcomes",
    samples,
    [
      ["committed", "green"],
      ["rejected", "amber"],
      ["refused", "red"],
    ],
    (100 * committed) / total,
  );
}

async function profileUnits() {
  const button = getElement("#hot button");
  const caption = getElement("#hot .caption");
  button.toggleAttribute("disabled", true);
  try {
    /** @type {HotReport} */
    const { units, duration_ms, problems } = await fetchJson("hot");
    const seconds = duration_ms / 1000;
    getElement("#hot tbody").replaceChildren(...units.map((unit) => createUnitRow(unit, seconds)));
    const result = units.length ? "Profiled" : "No unit was claimed";
    caption.textContent = [
      `${result} for ${seconds} s at ${new Date().toLocaleTimeString()}`,
      ...problems,
    ].join(" · ");
    if (units.length && !contextInput.value) {
      location.hash = createFragment(units[0].context);
    }
  } catch (error) {
    caption.textContent = String(error);
  }
  button.toggleAttribute("disabled", false);
}

/** Draws the context in the URL fragment, unless another is selected before the response. */
async function showSelectedContext() {
  const fragment = location.hash;
  const context = new URLSearchParams(fragment.slice(1)).get("context");
  if (!context) {
    return;
  }
  contextInput.value = context;
  const [result] = await Promise.allSettled([
    fetchJson(`graph?context=${encodeURIComponent(context)}`),
  ]);
  if (fragment !== location.hash) {
    return;
  }
  if (result.status === "fulfilled") {
    drawGraph(getElement("#graph svg"), result.value);
    getElement("#graph .caption").textContent = describeGraph(result.value);
  } else {
    getElement("#graph svg").replaceChildren();
    getElement("#graph .caption").textContent = String(result.reason);
  }
}

getElement("#graph form").addEventListener("submit", (event) => {
  event.preventDefault();
  const fragment = createFragment(contextInput.value);
  if (fragment === location.hash) {
    showSelectedContext();
  } else {
    location.hash = fragment;
  }
});
getElement("#hot button").addEventListener("click", profileUnits);
window.addEventListener("hashchange", showSelectedContext);
pollSummary();
showSelectedContext();
profileUnits();
