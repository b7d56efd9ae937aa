// @ts-check
// The ownership graph: owners above the selected context, and members below it.
import { createFragment, createSvg } from "./dom.js";

/**
 * @typedef {{name: string, shard: number, level: number, is_closed: boolean}} Vertex
 * @typedef {{center: Vertex, owners: Vertex[], members: Vertex[], dominator: string,
 *   is_truncated: boolean}} Neighborhood
 * @typedef {{vertex: Vertex, x: number, y: number}} Position
 */

const WIDTH = 1320;
const COLUMN_COUNT = 7;
const BOX = { width: 174, height: 42 };
const ROW_HEIGHT = 54;
const LAYER_DISTANCE = 92;
const MAX_LABEL_LENGTH = 23;

/**
 * @param {Element} svg
 * @param {Neighborhood} neighborhood
 */
export function drawGraph(svg, neighborhood) {
  const top = ROW_HEIGHT / 2;
  const owners = layOutLayer(neighborhood.owners, top);
  const centerY = owners.length ? owners[owners.length - 1].y + LAYER_DISTANCE : top;
  const [center] = layOutLayer([neighborhood.center], centerY);
  const members = layOutLayer(neighborhood.members, centerY + LAYER_DISTANCE);
  svg.setAttribute("viewBox", `0 0 ${WIDTH} ${(members.at(-1) ?? center).y + top}`);
  svg.replaceChildren(
    ...owners.map((owner) => createEdge(owner, center, "violet")),
    ...members.map((member) => createEdge(center, member, "green")),
    ...owners.map((owner) => createVertex(owner, "owner violet")),
    createVertex(center, "center blue"),
    ...members.map((member) => createVertex(member, "member green")),
  );
}

/**
 * @param {Neighborhood} neighborhood
 * @returns {string}
 */
export function describeGraph({ owners, members, dominator, is_truncated }) {
  return [
    `Owners (above): ${owners.length}`,
    `Members (below): ${members.length}`,
    ...(is_truncated ? ["There may be more than are shown"] : []),
    `Dominator: ${dominator || "the implicit root"}`,
    "A dashed context shares descendants with owners outside its subgraph",
  ].join(" · ");
}

/**
 * @param {Vertex[]} vertices
 * @param {number} firstRowY
 * @returns {Position[]} centered rows of at most COLUMN_COUNT vertices
 */
function layOutLayer(vertices, firstRowY) {
  return vertices.map((vertex, index) => {
    const row = Math.floor(index / COLUMN_COUNT);
    const rowLength = Math.min(COLUMN_COUNT, vertices.length - row * COLUMN_COUNT);
    const offset = (index % COLUMN_COUNT) - (rowLength - 1) / 2;
    return { vertex, x: WIDTH * (0.5 + offset / COLUMN_COUNT), y: firstRowY + row * ROW_HEIGHT };
  });
}

/**
 * @param {Position} owner
 * @param {Position} member
 * @param {string} color
 * @returns {Element}
 */
function createEdge(owner, member, color) {
  const startY = owner.y + BOX.height / 2;
  const endY = member.y - BOX.height / 2;
  const middleY = (startY + endY) / 2;
  return createSvg("path", {
    class: `edge ${color}`,
    d: `M${owner.x},${startY} C${owner.x},${middleY} ${member.x},${middleY} ${member.x},${endY}`,
  });
}

/**
 * @param {Position} position
 * @param {string} classNames
 * @returns {Element}
 */
function createVertex({ vertex, x, y }, classNames) {
  const { name } = vertex;
  const label = name.length > MAX_LABEL_LENGTH ? `${name.slice(0, MAX_LABEL_LENGTH - 1)}…` : name;
  return createSvg(
    "a",
    {
      class: `vertex ${classNames} ${vertex.is_closed ? "closed" : "open"}`,
      href: createFragment(name),
      "text-anchor": "middle",
    },
    createSvg("title", {}, name),
    createSvg("rect", { x: x - BOX.width / 2, y: y - BOX.height / 2, rx: 9, ...BOX }),
    createSvg("text", { class: "name", x, y: y - 2 }, label),
    createSvg("text", { x, y: y + 13 }, `shard ${vertex.shard}`),
  );
}
