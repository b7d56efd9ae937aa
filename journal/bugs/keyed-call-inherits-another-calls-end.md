# A keyed call inherits the timeout or expiry of another

**Found by** two independent testers, from the source. Unit tests then showed both.

**Cause.** A client joins pending requests with one key, and sends only the first. A call that joined the look-up of an expired id was `expired` without being sent.
One that joined a call 7.5 s old was `unknown` after 0.5 s.

**Fix.** Requests join only if their epochs are equal too. When the first times out, the next takes over.

**Tests.** `ClientProtocolTest.keyedCallDoesNotShareTheExpiryOfAnOlderLookUp` and `repeatedKeyedCallOutlivesTheCallThatItJoined`.
