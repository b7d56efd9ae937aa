// @ts-check
// The ownership graph: owners above the selected context, and members below it.
import { createFragment, createHtml, createSvg, formatNumber } from "./dom.js";

/**
 * @typedef {{name: string, shard: number, level: number, is_closed: boolean}} Vertex
 * @typedef {{center: Vertex, owners: Vertex[], members: Vertex[], dominator: string,
 *   has_more_owners: boolean}} Neighborhood
 * @typedef {{class_name: string, member_count: number, has_more: boolean}} ClassCount
 * @typedef {{neighborhood: Neighborhood, member_classes: ClassCount[],
 *   is_count_partial: boolean}} OwnershipView
 * @typedef {{vertex: Vertex, x: number, y: number}} Position
 */

const MAX_COLUMN_COUNT = 7;
const COLUMN_WIDTH = 188;
const BOX = { width: 174, height: 42 };
const ROW_HEIGHT = 54;
const LAYER_DISTANCE = 92;
const MAX_LABEL_LENGTH = 23;

/**
 * Draws as many columns as fit the parent of `svg`.
 * @param {Element} svg
 * @param {Neighborhood} [neighborhood] absent to clear the drawing
 */
export function drawGraph(svg, neighborhood) {
  if (!neighborhood) {
    svg.replaceChildren();
    return;
  }
  const fittingCount = Math.floor((svg.parentElement?.clientWidth ?? 0) / COLUMN_WIDTH);
  const columnCount = Math.min(MAX_COLUMN_COUNT, Math.max(2, fittingCount));
  const top = ROW_HEIGHT / 2;
  const owners = layOutLayer(neighborhood.owners, columnCount, top);
  const centerY = owners.length ? owners[owners.length - 1].y + LAYER_DISTANCE : top;
  const [center] = layOutLayer([neighborhood.center], columnCount, centerY);
  const members = layOutLayer(neighborhood.members, columnCount, centerY + LAYER_DISTANCE);
  const height = (members.at(-1) ?? center).y + top;
  svg.setAttribute("viewBox", `0 0 ${columnCount * COLUMN_WIDTH} ${height}`);
  svg.replaceChildren(
    ...owners.map((owner) => createEdge(owner, center, "violet")),
    ...members.map((member) => createEdge(center, member, "green")),
    ...owners.map((owner) => createVertex(owner, "owner violet")),
    createVertex(center, "center blue"),
    ...members.map((member) => createVertex(member, "member green")),
  );
}

/**
 * @param {OwnershipView} view
 * @returns {string}
 */
export function describeGraph({ neighborhood, member_classes, is_count_partial }) {
  const { owners, members, dominator, has_more_owners } = neighborhood;
  const memberCount = member_classes.reduce((sum, group) => sum + group.member_count, 0);
  const total = `${is_count_partial ? "at least " : ""}${formatNumber(memberCount)}`;
  return [
    `Owners (above): ${has_more_owners ? "the first " : ""}${owners.length}`,
    `Members (below): ${members.length} of ${total}`,
    `Dominator: ${dominator || "the implicit root"}`,
    "A dashed context shares descendants with owners outside its subgraph",
  ].join(" · ");
}

/**
 * @param {OwnershipView} view
 * @param {URLSearchParams} selection
 * @returns {Element[]} a link to the first page of each class, and one to the next page
 */
export function createMemberLinks({ neighborhood, member_classes }, selection) {
  const context = neighborhood.center.name;
  const selected = member_classes.find((group) => group.class_name === selection.get("class"));
  const links = member_classes.map((group) =>
    createHtml(
      "a",
      {
        href: createFragment({ context, class: group.class_name }),
        "aria-current": String(group === selected),
      },
      `${group.class_name} ${formatNumber(group.member_count)}`,
    ),
  );
  const lastMember = neighborhood.members.at(-1);
  if (selected?.has_more && lastMember) {
    const after = lastMember.name.slice(selected.class_name.length + 1);
    const href = createFragment({ context, class: selected.class_name, after });
    links.push(createHtml("a", { href, rel: "next" }, "Next page"));
  }
  return links;
}

/**
 * @param {Vertex[]} vertices
 * @param {number} columnCount
 * @param {number} firstRowY
 * @returns {Position[]} centered rows of at most `columnCount` vertices
 */
function layOutLayer(vertices, columnCount, firstRowY) {
  return vertices.map((vertex, index) => {
    const row = Math.floor(index / columnCount);
    const rowLength = Math.min(columnCount, vertices.length - row * columnCount);
    const column = (index % columnCount) + (columnCount - rowLength + 1) / 2;
    return { vertex, x: column * COLUMN_WIDTH, y: firstRowY + row * ROW_HEIGHT };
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
      href: createFragment({ context: name }),
      "text-anchor": "middle",
    },
    createSvg("title", {}, name),
    createSvg("rect", { x: x - BOX.width / 2, y: y - BOX.height / 2, rx: 9, ...BOX }),
    createSvg("text", { class: "name", x, y: y - 2 }, label),
    createSvg("text", { x, y: y + 13 }, `shard ${vertex.shard}`),
  );
}
