// @ts-check
// Polls the serving node, and shows the cluster's health, charts, nodes and shards.
import { fetchJson, hasToken } from "./api.js";
import { drawChart, WINDOW_MS } from "./chart.js";
import { createHtml, getElement } from "./dom.js";
import { computeSample } from "./samples.js";
import { createNodeRow, createShardRow, hasProblem } from "./tables.js";

/** @import { Sample, Summary } from "./samples.js" */

const POLL_INTERVAL_MS = 1000;

// While some node is unreachable, each summary waits 3 s for it, and 20 ms for each member.
const STALE_TIMEOUT_MS = 6000;
const STALE_TIMEOUT_PER_NODE_MS = 20;

/** @type {Sample[]} */
let samples = [];

/** @type {Summary | undefined} */
let summary;
let answerTimeMs = performance.now();
let pollError = "";

export function startOverview() {
  pollSummary();
  setInterval(showStaleness, POLL_INTERVAL_MS);
}

async function pollSummary() {
  try {
    /** @type {Summary} */
    const current = await fetchJson("summary");
    const intervalMs = current.time_ms - (summary?.time_ms ?? 0);
    const previous = isStale() || intervalMs > getStaleTimeoutMs() ? undefined : summary;
    summary = current;
    answerTimeMs = performance.now();
    pollError = "";
    const sample = computeSample(previous, current, answerTimeMs);
    samples = [...samples.filter(({ timeMs }) => answerTimeMs - timeMs <= WINDOW_MS), sample];
    showSummary(current, sample);
    drawCharts(sample.values);
  } catch (error) {
    pollError = /** @type {Error} */ (error).message;
    showStaleness();
  }
  if (hasToken()) {
    setTimeout(pollSummary, POLL_INTERVAL_MS);
  }
}

/** @returns {number} */
function getStaleTimeoutMs() {
  return STALE_TIMEOUT_MS + STALE_TIMEOUT_PER_NODE_MS * (summary?.nodes.length ?? 0);
}

/** @returns {boolean} */
function isStale() {
  return pollError !== "" || performance.now() - answerTimeMs > getStaleTimeoutMs();
}

function showStaleness() {
  if (!isStale() || !hasToken()) {
    return;
  }
  const ageSeconds = Math.round((performance.now() - answerTimeMs) / 1000);
  document.body.className = "stale";
  showHealth(summary ? `Figures are ${ageSeconds} s old` : "No figures", [
    pollError || `The node at ${location.host} does not answer.`,
    "The cluster's state is unknown. Open this page on another node.",
  ]);
  drawCharts();
}

/**
 * @param {Summary} summary
 * @param {Sample} sample
 */
function showSummary({ nodes, shards, problems, ...cluster }, sample) {
  const readyCount = nodes.filter((node) => !node.problem).length;
  document.body.className = "";
  showHealth(`${readyCount} of ${nodes.length} nodes ready`, problems);
  getElement("#cluster").textContent = [
    `cluster ${cluster.cluster_id}`,
    `${cluster.shard_count} shards`,
    `replication factor ${cluster.replication_factor}`,
    `${cluster.placement} placement`,
  ].join(" · ");
  const answerCount = nodes.filter((node) => node.latency_counts.length).length;
  getElement("#uncounted").textContent =
    answerCount < nodes.length || shards.some((shard) => !shard.leader)
      ? `The charts count only the ${answerCount} of ${nodes.length} nodes that answer. ` +
        "A request that reaches no leader is refused by its client, and is not counted here."
      : "";
  getElement("#nodes tbody").replaceChildren(
    ...nodes
      .toSorted((left, right) => Number(!left.problem) - Number(!right.problem))
      .map((node) => createNodeRow(node, sample.nodeRates.get(node.address) ?? NaN)),
  );
  getElement("#shards tbody").replaceChildren(
    ...shards
      .toSorted((left, right) => Number(hasProblem(right)) - Number(hasProblem(left)))
      .map(createShardRow),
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

/** @param {Sample["values"]} [latest] absent if the current values are unknown */
function drawCharts(latest) {
  const committedPercent = latest && (100 * latest.committed) / latest.total;
  drawChart("#rate", samples, { total: "blue" }, latest?.total, latest);
  drawChart("#latency", samples, { p50: "blue", p99: "violet" }, latest?.p99, latest);
  const outcomeColors = { committed: "green", rejected: "amber", refused: "red" };
  drawChart("#outcomes", samples, outcomeColors, committedPercent, latest);
}
