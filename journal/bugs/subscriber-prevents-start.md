# A service that subscribes could not start while the cluster was down

**Found by** an independent tester, with a Spring bean.

**Cause.** `subscribe` first creates the subscription, and threw if it could not.

**Fix.** If the client has never reached its cluster, the subscriber creates the subscription and starts in the background.
A connected client still throws while a partition is unavailable: its caller may publish next, and a new subscription would miss those messages.

**Tests.** `UnconnectedClientTest.subscriberWaitsInTheBackgroundUntilItOrItsClientIsClosed`.
