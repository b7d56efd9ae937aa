// Keeps the page's seat counts and waitlist positions current.
//
// A browser opens at most six connections to a site. So only the visible page that holds the lock
// keeps its stream open. Other visible pages poll: they close the stream after the first values.
const RECONNECT_DELAY_MS = 2000;
const POLL_TIMEOUT_MS = 5000;

const rows = [...document.querySelectorAll("tr[data-section]")];
const sectionIds = [...new Set(rows.map((row) => row.dataset.section))];
const parameters = new URLSearchParams([
  ["student", document.body.dataset.student],
  ...sectionIds.map((sectionId) => ["section", sectionId]),
]);
const staleNotice = document.querySelector("#stale");

function updateRow(row, { seats, waitlist }) {
  // The two values arrive separately, so an accepted offer can be in both for a moment.
  const reservedCount = Math.min(waitlist.offerCount, seats.capacity - seats.enrolled);
  const cell = row.querySelector(".seats");
  cell.textContent = `${seats.enrolled} of ${seats.capacity} seats taken${reservedCount > 0 ? `, ${reservedCount} reserved` : ""}`;
  cell.classList.toggle("full", seats.enrolled + reservedCount >= seats.capacity);
  if ("offered" in row.dataset) {
    const { hasOffer, position } = waitlist.candidacy;
    row.dataset.offered = hasOffer;
    row.hidden = !hasOffer && position === 0;
    row.querySelector(".position").textContent = position;
  }
}

/** Updates the rows until the stream ends, the page is hidden, or a poll has all its values. */
async function readStream(isPoll) {
  const stream = new EventSource(`/live?${parameters}`);
  const states = new Map(sectionIds.map((sectionId) => [sectionId, {}]));
  const isComplete = (state) => state.seats && state.waitlist;
  const { promise, resolve } = Promise.withResolvers();
  let isOpen = false;
  for (const name of ["seats", "waitlist"]) {
    stream.addEventListener(name, (event) => {
      const { sectionId, value } = JSON.parse(event.data);
      const state = Object.assign(states.get(sectionId), { [name]: value });
      if (isComplete(state)) rows.filter((row) => row.dataset.section === sectionId).forEach((row) => updateRow(row, state));
      if (isPoll && [...states.values()].every(isComplete)) resolve();
    });
  }
  stream.onopen = () => {
    isOpen = true;
    staleNotice.hidden = true;
  };
  stream.onerror = () => {
    // The site ends each stream after a while. One that does not open means a sign-out or an outage.
    staleNotice.hidden = isOpen;
    resolve();
  };
  if (isPoll) setTimeout(resolve, POLL_TIMEOUT_MS);
  document.addEventListener("visibilitychange", resolve);
  await promise;
  document.removeEventListener("visibilitychange", resolve);
  stream.close();
}

async function followChanges() {
  while (true) {
    if (document.hidden) {
      await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
      continue;
    }
    // Locks exist only over HTTPS and on loopback.
    await (navigator.locks?.request("live", { ifAvailable: true }, (lock) => readStream(lock === null)) ?? readStream(true));
    if (!document.hidden) await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
  }
}

if (rows.length > 0) followChanges();
