# The site was wider than a phone

**Found by** an independent tester: the page was 747 px wide on a screen of 390.

**Cause.** Table cells did not wrap. **Fix.** Below 60 rem, each row wraps above its buttons.

**Test.** `RegistrationSiteIT.pageFitsANarrowScreen`.
