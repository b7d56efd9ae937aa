# The site showed Spring's default error page

**Found by** an independent tester, with a mistyped address, and with a tab from an earlier sign-in.

**Cause.** The site had no `error` template. **Fix.** One template shows every problem, with a link back and a button to sign out.

**Test.** `RegistrationSiteIT.oldPageSaysThatItsSignInHasEnded`.
