# A look-up accepts a browser's Basic credentials

**Found by** an independent tester, from the source. A browser that has opened the status page attaches the admin token to other sites' requests to that node.
`GET /v1/outcomes/ID` accepted it, and refuses a request for good; the id of a guessable key can be computed.

**Cause.** Basic credentials were allowed for every GET, as if no GET changed anything.

**Fix.** The routes under `/v1` take only a bearer token, as their documentation says.

**Test.** `EventRoutesTest.requiresTokenOfRoute`.
