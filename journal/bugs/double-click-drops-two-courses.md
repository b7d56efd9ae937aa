# A double click on the site dropped two courses

**Found by** an independent tester in Chromium, with clicks 100 to 250 ms apart.

**Cause.** The second click reached the next page. Its rows had moved and its forms had a new idempotency key, so the click was a valid action on another section.

**Fix.** `double-click.js` ignores a click on a button if the browser counts it as a repetition, or if it is within 500 ms and 20 px of the previous one, which `sessionStorage` keeps across pages.
Disabling all buttons after a load would also discard intended clicks, and delaying the submission would slow every action. Without JavaScript the fault remains.

**Test.** `RegistrationSiteIT.doubleClickDropsOneSection`, with a stopped clock. With the real clock, gaps of 30, 250, 280 and 350 ms each dropped one section.
