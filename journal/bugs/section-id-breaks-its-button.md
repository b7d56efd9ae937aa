# A section id with `/`, `;` or `%` broke its buttons

**Found by** an independent tester, who got 404 or 400.

**Cause.** The id was a path segment, in which the server refuses those characters. Spring also splits a single parameter at commas when it binds a set.

**Fix.** The id is a form field, and `/live` reads its parameters unconverted.

**Test.** `RegistrationSiteIT.sectionIdMayContainUrlDelimiters`.
