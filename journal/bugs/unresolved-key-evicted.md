# A client forgot an unresolved key that its caller still retried

**Found by** an independent tester, by reading. It was reproduced only in a unit test.

**Cause.** `UnresolvedKeys` evicted its oldest key beyond 32,768. If that key's outcome then expired during a long partition, its retry would run the event again.

**Fix.** Only keys that have been idle for five minutes are evicted.

**Cost.** The table is bounded by the keyed calls that are sent and end `unknown` within five minutes, or that the caller keeps retrying, and no longer by a count.

**Test.** `UnresolvedKeysTest`. It fails if a key that is not idle is evicted.
