# A dropped field returns when a final field reuses its name

**Found by** an independent tester: after `deploy --drop`, a later version with a `final` field of that name read the erased value.

**Cause.** A run reads an immutable final field from its node's cache without validation. The purge is the one write to such a field, and invalidates no cache.

**Fix.** The stored description remembers every erased field, and a field with that name is validated like one that is not final.

**Cost.** Reading such a field on another shard takes a claim.

**Wrong guess.** The first tests passed without the fix, because a node validates every read until it has loaded the version, and refreshes its cache when it is idle.

**Test.** `DroppedStateTest.finalFieldThatReusesADroppedNameStartsEmpty`.
