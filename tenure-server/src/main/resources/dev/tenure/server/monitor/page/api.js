// @ts-check
// Queries of the serving node, and the sign-in that they need.
import { getElement } from "./dom.js";

const FETCH_TIMEOUT_MS = 30_000;
const TOKEN_KEY = "tenure.adminToken";
const tokenInput = /** @type {HTMLInputElement} */ (getElement("#sign-in input"));

/**
 * @param {string} query
 * @returns {Promise<any>} rejected with an error whose message can be shown as it is
 */
export async function fetchJson(query) {
  let response, body;
  try {
    // fetch rejects a relative URL if the page's own URL includes credentials.
    response = await fetch(`${location.origin}/status/api/${query}`, {
      headers: { Authorization: `Bearer ${encodeURI(sessionStorage.getItem(TOKEN_KEY) ?? "")}` },
      signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
    });
    body = await response.json();
  } catch (cause) {
    throw new Error(`The node at ${location.host} does not answer.`, { cause });
  }
  if (response.status === 401) {
    showSignIn("That is not this cluster's admin token.");
  } else if (response.status === 403) {
    showSignIn("That is the client token. This page needs the admin token.");
  }
  if (!response.ok) {
    throw new Error(body.error);
  }
  return body;
}

/** @returns {boolean} whether this tab has a token that no node has refused */
export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} message */
export function showSignIn(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  document.body.className = "signed-out";
  getElement("#sign-in .red").textContent = message;
  tokenInput.focus();
}

getElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, tokenInput.value.trim());
  location.reload();
});
