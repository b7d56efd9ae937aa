// @ts-check
// Starts the page, and connects the controls of the profile and the graph.
import { fetchJson, hasToken, showSignIn } from "./api.js";
import { createFragment, getElement } from "./dom.js";
import { createMemberLinks, describeGraph, drawGraph } from "./graph.js";
import { startOverview } from "./overview.js";
import { createContextRow, createUnitRow } from "./tables.js";

/** @import { OwnershipView } from "./graph.js" */
/** @import { HotReport } from "./tables.js" */

const contextInput = /** @type {HTMLInputElement} */ (getElement("#graph input"));

/** @type {OwnershipView | undefined} */
let view;

async function profileAccess() {
  const button = getElement("#hot button");
  button.toggleAttribute("disabled", true);
  /** @type {HotReport} */
  const { contexts, units, duration_ms, problems } = await fetchJson("hot").catch((error) => ({
    contexts: [],
    units: [],
    duration_ms: 0,
    problems: [error.message],
  }));
  const seconds = duration_ms / 1000;
  getElement("#hot-contexts tbody").replaceChildren(
    ...contexts.map((context) => createContextRow(context, seconds)),
  );
  getElement("#hot-units tbody").replaceChildren(
    ...units.map((unit) => createUnitRow(unit, seconds)),
  );
  const time = `for ${seconds} s at ${new Date().toLocaleTimeString()}`;
  if (problems.length) {
    const result = contexts.length ? "The profile is incomplete" : "The profile failed";
    showCaption("#hot", `${result}: ${problems.join(" · ")}`, true);
  } else {
    showCaption("#hot", contexts.length ? `Profiled ${time}` : `Nothing was claimed ${time}`, false);
  }
  if (contexts.length && !contextInput.value) {
    location.hash = createFragment({ context: contexts[0].name });
  }
  button.toggleAttribute("disabled", false);
}

/** Draws what the URL fragment selects, unless the fragment changes before the response. */
async function showSelectedContext() {
  const fragment = location.hash;
  const selection = new URLSearchParams(fragment.slice(1));
  const context = selection.get("context");
  if (!context) {
    return;
  }
  contextInput.value = context;
  const [result] = await Promise.allSettled([fetchJson(`graph?${selection}`)]);
  if (fragment !== location.hash) {
    return;
  }
  view = result.status === "fulfilled" ? result.value : undefined;
  drawGraph(getElement("#graph svg"), view?.neighborhood);
  getElement("#graph nav").replaceChildren(...(view ? createMemberLinks(view, selection) : []));
  if (result.status === "fulfilled") {
    showCaption("#graph", describeGraph(result.value), false);
  } else {
    showCaption("#graph", result.reason.message, true);
  }
}

/**
 * @param {string} section
 * @param {string} text
 * @param {boolean} isError
 */
function showCaption(section, text, isError) {
  const caption = getElement(`${section} .caption`);
  caption.textContent = text;
  caption.classList.toggle("red", isError);
}

getElement("#graph form").addEventListener("submit", (event) => {
  event.preventDefault();
  const fragment = createFragment({ context: contextInput.value.trim() });
  if (fragment === location.hash) {
    showSelectedContext();
  } else {
    location.hash = fragment;
  }
});
getElement("#hot button").addEventListener("click", profileAccess);
window.addEventListener("resize", () => drawGraph(getElement("#graph svg"), view?.neighborhood));
if (hasToken()) {
  window.addEventListener("hashchange", showSelectedContext);
  document.body.className = "";
  startOverview();
  showSelectedContext();
  profileAccess();
} else {
  showSignIn("");
}
