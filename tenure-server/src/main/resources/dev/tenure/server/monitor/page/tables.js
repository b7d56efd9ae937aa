// @ts-check
// The rows of the node table and of the hot unit table.
import { createFragment, createHtml, formatNumber } from "./dom.js";

/** @import { NodeSummary } from "./samples.js" */

/**
 * @typedef {{context: string, name: string, wait_ns: number, exact_read_sites: string[],
 *   claims: {shared: number, escrow: number, exclusive: number}}} HotUnit
 * @typedef {{duration_ms: number, units: HotUnit[], problems: string[]}} HotReport
 */

const BYTES_PER_MIB = 2 ** 20;

/**
 * @param {NodeSummary} node
 * @param {number} requestRate
 * @returns {Element}
 */
export function createNodeRow({ address, problem, gauges }, requestRate) {
  const marker = createHtml("span", {
    class: `marker ${problem ? "red" : "green"}`,
    title: problem || "ready",
  });
  return createRow(
    [marker, address],
    [
      gauges["shard.leaders"],
      requestRate,
      gauges["heap.used_bytes"] / BYTES_PER_MIB,
      gauges["log.size_bytes"] / BYTES_PER_MIB,
    ],
  );
}

/**
 * @param {HotUnit} unit
 * @param {number} seconds the duration of the profile
 * @returns {Element}
 */
export function createUnitRow(unit, seconds) {
  const { shared, escrow, exclusive } = unit.claims;
  const link = createHtml("a", { href: createFragment(unit.context) }, unit.context);
  const sites = unit.exact_read_sites.map((site) =>
    createHtml("small", { class: "amber" }, `exact read at ${site}`),
  );
  return createRow(
    [link, ` ${unit.name}`, ...sites],
    [shared, escrow, exclusive, unit.wait_ns / 1e9].map((total) => total / seconds),
  );
}

/**
 * @param {(Node | string)[]} label
 * @param {number[]} values
 * @returns {Element}
 */
function createRow(label, values) {
  const cells = values.map((value) => createHtml("td", {}, formatNumber(value)));
  return createHtml("tr", {}, createHtml("td", {}, ...label), ...cells);
}
