// @ts-check
// Rates and quantiles from the cumulative counts of two consecutive summaries.

/**
 * @typedef {{committed: number, rejected: number, refused: number}} Outcomes
 * @typedef {{address: string, problem: string, gauges: Record<string, number>,
 *   outcomes: Outcomes, latency_counts: number[]}} NodeSummary
 * @typedef {{time_ms: number, cluster_id: string, shard_count: number, replication_factor: number,
 *   placement: string, problems: string[], latency_bounds_seconds: number[],
 *   nodes: NodeSummary[], shards: Shard[]}} Summary
 * @typedef {{address: string, role: string, lag_entries: number | null}} Replica
 * @typedef {{id: number, leader: string | null, size_bytes: number, replicas: Replica[]}} Shard
 * @typedef {keyof Outcomes | "total" | "p50" | "p99"} Metric
 * @typedef {{timeMs: number, values: Record<Metric, number>, nodeRates: Map<string, number>}} Sample
 */

/**
 * Computes the sample of one interval, leaving out nodes that restarted or were unreachable.
 * Without any other node its values are NaN, which the charts draw as a gap.
 * @param {Summary | undefined} previous
 * @param {Summary} current
 * @param {number} timeMs
 * @returns {Sample}
 */
export function computeSample(previous, current, timeMs) {
  const seconds = (current.time_ms - (previous?.time_ms ?? NaN)) / 1000;
  const bounds = current.latency_bounds_seconds;
  const previousNodes = new Map(previous?.nodes.map((node) => [node.address, node]));
  const bucketCounts = new Array(bounds.length + 1).fill(0);
  const rates = { committed: 0, rejected: 0, refused: 0 };
  const nodeRates = new Map();
  for (const node of current.nodes) {
    const before = previousNodes.get(node.address);
    if (!before?.latency_counts.length || !node.latency_counts.length) {
      continue;
    }
    const deltas = node.latency_counts.map((count, index) => count - before.latency_counts[index]);
    if (deltas.some((delta) => delta < 0)) {
      continue;
    }
    deltas.forEach((delta, index) => (bucketCounts[index] += delta));
    nodeRates.set(node.address, sumValues(deltas) / seconds);
    for (const outcome of /** @type {(keyof Outcomes)[]} */ (Object.keys(rates))) {
      rates[outcome] += (node.outcomes[outcome] - before.outcomes[outcome]) / seconds;
    }
  }
  const values = {
    ...(nodeRates.size ? rates : { committed: NaN, rejected: NaN, refused: NaN }),
    total: nodeRates.size ? sumValues(bucketCounts) / seconds : NaN,
    p50: 1000 * estimateQuantile(0.5, bounds, bucketCounts),
    p99: 1000 * estimateQuantile(0.99, bounds, bucketCounts),
  };
  return { timeMs, values, nodeRates };
}

/**
 * Interpolates within a bucket. The unbounded last bucket yields its lower bound.
 * @param {number} quantile
 * @param {number[]} upperBounds
 * @param {number[]} bucketCounts
 * @returns {number} NaN if all buckets are empty
 */
function estimateQuantile(quantile, upperBounds, bucketCounts) {
  let rank = quantile * sumValues(bucketCounts);
  for (const [index, count] of bucketCounts.entries()) {
    if (count > 0 && rank <= count) {
      const lower = upperBounds[index - 1] ?? 0;
      return lower + ((upperBounds[index] ?? lower) - lower) * (rank / count);
    }
    rank -= count;
  }
  return NaN;
}

/**
 * @param {number[]} values
 * @returns {number}
 */
function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}
