// Keeps the page's seat counts and waitlist positions current.
const rows = [...document.querySelectorAll("tr[data-section]")];
const waitlistRows = rows.filter((row) => "offered" in row.dataset);
const parameters = new URLSearchParams([
  ...rows.map((row) => ["seats", row.dataset.section]),
  ...waitlistRows.map((row) => ["waitlist", row.dataset.section]),
]);
const stream = new EventSource(`/live?${parameters}`);

function handleEvents(name, candidateRows, updateRow) {
  stream.addEventListener(name, (event) => {
    const data = JSON.parse(event.data);
    candidateRows.filter((row) => row.dataset.section === data.sectionId).forEach((row) => updateRow(row, data));
  });
}

handleEvents("seats", rows, (row, { seats }) => {
  const cell = row.querySelector(".seats");
  cell.textContent = `${seats.enrolled} of ${seats.capacity} seats taken`;
  cell.classList.toggle("full", seats.enrolled >= seats.capacity);
});

handleEvents("waitlist", waitlistRows, (row, { hasOffer, position }) => {
  row.dataset.offered = hasOffer;
  row.hidden = !hasOffer && position === 0;
  row.querySelector(".position").textContent = position;
});
