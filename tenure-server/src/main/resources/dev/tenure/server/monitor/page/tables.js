// @ts-check
// The rows of the tables.
import { createFragment, createHtml, formatNumber } from "./dom.js";

/** @import { NodeSummary, Shard } from "./samples.js" */

/**
 * @typedef {{context: string, name: string, wait_ns: number, exact_read_sites: string[],
 *   claims: {shared: number, escrow: number, exclusive: number}}} HotUnit
 * @typedef {{name: string, shard: number, claim_count: number, wait_ns: number}} HotContext
 * @typedef {{duration_ms: number, contexts: HotContext[], units: HotUnit[],
 *   problems: string[]}} HotReport
 */

const BYTES_PER_MIB = 2 ** 20;

/**
 * @param {NodeSummary} node
 * @param {number} requestRate
 * @returns {Element}
 */
export function createNodeRow({ address, problem, gauges }, requestRate) {
  return createRow(
    [createMarker(!problem), address, ...(problem ? [createHtml("small", {}, problem)] : [])],
    [
      gauges["shard.leaders"],
      requestRate,
      gauges["heap.used_bytes"] / BYTES_PER_MIB,
      gauges["log.size_bytes"] / BYTES_PER_MIB,
    ],
  );
}

/**
 * @param {Shard} shard
 * @returns {boolean} whether it lacks a leader, or has a replica that does not vote
 */
export function hasProblem({ leader, replicas }) {
  return !leader || replicas.some(({ role }) => role === "unreachable" || role === "catching_up");
}

/**
 * @param {Shard} shard
 * @returns {Element}
 */
export function createShardRow(shard) {
  const followers = shard.replicas
    .filter(({ address }) => address !== shard.leader)
    .map(({ address, role }) =>
      role === "follower" ? address : `${address} (${role.replace("_", " ")})`,
    );
  const lag = Math.max(0, ...shard.replicas.map((replica) => replica.lag_entries ?? 0));
  return createRow(
    [createMarker(!hasProblem(shard)), shard.id < 0 ? "metadata" : String(shard.id)],
    [
      shard.leader ?? "none",
      followers.join(", "),
      ...(shard.leader ? [lag, shard.size_bytes / BYTES_PER_MIB] : [NaN, NaN]),
    ],
  );
}

/**
 * @param {HotContext} context
 * @param {number} seconds the duration of the profile
 * @returns {Element}
 */
export function createContextRow({ name, shard, claim_count, wait_ns }, seconds) {
  return createRow([createLink(name)], [shard, claim_count / seconds, wait_ns / 1e9 / seconds]);
}

/**
 * @param {HotUnit} unit
 * @param {number} seconds the duration of the profile
 * @returns {Element}
 */
export function createUnitRow(unit, seconds) {
  const { shared, escrow, exclusive } = unit.claims;
  const sites = unit.exact_read_sites.map((site) =>
    createHtml("small", { class: "amber" }, `exact read at ${site}`),
  );
  return createRow(
    [createLink(unit.context), ` ${unit.name}`, ...sites],
    [shared, escrow, exclusive, unit.wait_ns / 1e9].map((total) => total / seconds),
  );
}

/**
 * @param {string} context
 * @returns {Element}
 */
function createLink(context) {
  return createHtml("a", { href: createFragment({ context }) }, context);
}

/**
 * @param {boolean} isHealthy
 * @returns {Element}
 */
function createMarker(isHealthy) {
  return createHtml("span", { class: `marker ${isHealthy ? "green" : "red"}` });
}

/**
 * @param {(Node | string)[]} label
 * @param {(number | string)[]} values
 * @returns {Element}
 */
function createRow(label, values) {
  const cells = values.map((value) =>
    createHtml("td", {}, typeof value === "string" ? value : formatNumber(value)),
  );
  return createHtml("tr", {}, createHtml("td", {}, ...label), ...cells);
}
