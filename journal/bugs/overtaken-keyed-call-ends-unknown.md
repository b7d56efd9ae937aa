# A keyed HTTP call that a deployment overtakes after 3.5 s ends unknown

**Found by** an independent tester. On one idle node, a call of 5.2 s got 504 `unknown` with "stale application" after 7.5 s, in two of four rounds, although its method was unchanged.
Under load, a deployment of 7.6 s caused 38 such answers, and five calls without a key got 502.

**Cause.** `RequestAdmission.settleRequest` dropped the overtaken request without a reply, so only its next copy was refused. Copies are sent at about 0.5, 1.5, 3.5 and 7.5 s,
and the refusal of a resent request [counts as unknown](keyed-request-misreported-across-deployment.md). By 7.5 s, the 5 s of `EventRoutes.REFRESH_TIMEOUT_NS` had passed, so nothing resent it or looked it up.

The calls without a key were refused for their version after 5 to 6 s. `SchemaCache.refreshSchema` then failed on the same timeout, and its error replaced the shard's refusal.

**Fix.** The shard replies when it drops the request, unless a prepared attempt holds its outcome. An endpoint that cannot send the call again looks its key up, which finds the outcome or stores a refusal.
A call without a key gets 503.

**Cost.** A node that cannot load the new version refuses a key for good, where its 502 left the key usable. If the key has committed, that node's answer has a `decoding_error`.

**Tests.** `LateVersionRefusalTest`, and the three `overtaken...` tests of `EventRoutesTest`. The tester's case had three refusals and one commit.
`scripts/check-promises --seed 914627 --seconds 200 --nodes 5 --rate 300 --placement scatter`, which had failed twice, had no violation.
