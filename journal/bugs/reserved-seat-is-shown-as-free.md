# The site showed a reserved seat as free

**Found by** an independent tester, who saw a green "0 of 1 seats taken" beside "is full".

**Cause.** `Section.getSeats` does not count offers.

**Fix.** The stream also sends each section's number of offers. **Cost:** two watches for each row instead of one.

**Test.** `RegistrationSiteIT.offeredSeatIsShownAsReservedUntilTheOfferEnds`. It ends the offer by declining, since an expiry takes 24 hours.
