# The site hung with six tabs

**Found by** an independent tester, whose search never loaded.

**Cause.** Each page's stream held one of the browser's six connections to the site.

**Fix.** A hidden page closes its stream. Of the visible pages, only the holder of a Web Lock keeps one open, and the others poll every 2 s. Closing hidden pages alone would leave six windows hanging.

**Cost.** A second visible page lags by about 2 s, as does every page over plain HTTP to another host, where browsers have no locks.

**Test.** `RegistrationSiteIT.sevenVisiblePagesLoadAndStayCurrent`.
