# A page of the site stopped updating silently

**Found by** an independent tester, who restarted the site or signed out in another tab, and then saw no offer.

**Cause.** `/live` redirected to the sign-in page, which closes an `EventSource` for good, and the page handled no error.

**Fix.** The page shows a notice while its stream does not open, and keeps trying. A stream names its page's student, so it never shows the waitlists of another who has signed in since.

**Test.** `RegistrationSiteIT.oldPageSaysThatItsSignInHasEnded`.
