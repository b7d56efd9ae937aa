// Ignores the second click of a double click. It can reach the next page, on which another row's
// button is under the pointer, so the first click is kept in sessionStorage. Loads before the body.
const DOUBLE_CLICK_INTERVAL_MS = 500;
const DOUBLE_CLICK_DISTANCE_PX = 20;

document.addEventListener("click", (event) => {
  const isKeyboardClick = event.detail === 0;
  if (isKeyboardClick || !event.target.closest("button")) return;
  const click = { x: event.clientX, y: event.clientY, timeMs: Date.now() };
  const previous = JSON.parse(sessionStorage.getItem("previousClick"));
  sessionStorage.setItem("previousClick", JSON.stringify(click));
  // event.detail follows the user's double-click setting, but not every device counts across pages.
  const isRepeated =
    event.detail > 1 ||
    (previous !== null &&
      Math.abs(click.timeMs - previous.timeMs) < DOUBLE_CLICK_INTERVAL_MS &&
      Math.hypot(click.x - previous.x, click.y - previous.y) < DOUBLE_CLICK_DISTANCE_PX);
  if (isRepeated) event.preventDefault();
});
