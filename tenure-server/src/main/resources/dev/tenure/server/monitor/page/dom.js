// @ts-check
// DOM construction. Strings become text nodes and are never parsed, since clients choose context ids.

/** @typedef {Record<string, string | number>} Attributes */

/**
 * @param {string} namespace
 * @returns {(tag: string, attributes?: Attributes, ...children: (Node | string)[]) => Element}
 */
function createElementFactory(namespace) {
  return (tag, attributes = {}, ...children) => {
    const element = document.createElementNS(namespace, tag);
    for (const [name, value] of Object.entries(attributes)) {
      element.setAttribute(name, String(value));
    }
    element.append(...children);
    return element;
  };
}

export const createHtml = createElementFactory("http://www.w3.org/1999/xhtml");
export const createSvg = createElementFactory("http://www.w3.org/2000/svg");

/**
 * @param {string} selector
 * @returns {Element}
 */
export function getElement(selector) {
  const element = document.querySelector(selector);
  if (!element) {
    throw new Error(`no element matches ${selector}`);
  }
  return element;
}

/**
 * @param {number} value NaN if there is no measurement
 * @returns {string}
 */
export function formatNumber(value) {
  const maximumFractionDigits = value >= 100 ? 0 : value >= 1 ? 1 : 2;
  return Number.isFinite(value) ? value.toLocaleString("en-US", { maximumFractionDigits }) : "–";
}

/**
 * @param {{context: string, class?: string, after?: string}} selection a context, and a page of
 *   its members
 * @returns {string} the URL fragment
 */
export function createFragment(selection) {
  return `#${new URLSearchParams(selection)}`;
}
