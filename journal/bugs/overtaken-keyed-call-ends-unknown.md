# A keyed HTTP call that a deployment overtakes after 3.5 s ends unknown

**Found by** an independent tester. On one idle node, a call of 5.2 s got 504 `unknown` with "stale application" after 7.5 s, in two of four rounds, although its method was unchanged.
Under load, a deployment of 7.6 s caused 38 such answers, and five calls without a key got 502.

**Cause.** `RequestAdmission.settleRequest` drops the overtaken request without a reply, so only its next copy is refused. Copies are sent at about 0.5, 1.5, 3.5 and 7.5 s,
and the refusal of a resent request [counts as unknown](keyed-request-misreported-across-deployment.md). By 7.5 s, the 5 s of `EventRoutes.REFRESH_TIMEOUT_NS` have passed, so nothing resends it or looks it up.

**Still open.** No fix was attempted. The tester suggested that the shard reply when it drops the request, and that the endpoint look the request up before it answers 504.

**Test.** `LateVersionRefusalTest`, an expected failure, shows the cause without HTTP: a run of 4.6 s gets its refusal after 7.7 s. Its control, a run of 3 s, passes.
A fix in the endpoint alone needs another test.
