# A final field with two values after a failover

**Found by** an independent tester, from the source. Twelve failovers of real processes did not show it. A simulator test that forces the order
did: five reads returned "second" for a final field that was stored as "first".

**Cause.** Only the incarnation in a context's header guards its final fields, and all plans of an event gave their new contexts the same one.
A leader staged a plan, withdrew it, and applied a second plan with another value. Other nodes fetched that uncommitted state. Neither the
withdrawal nor the second plan was replicated, so the next leader committed the staged plan, whose header validated the cached value.

**Fix.** Staging a plan advances the event's seed, from which the incarnation derives. Only a staged plan can commit in place of a later one.

**Cost.** The plan after a withdrawn one draws other numbers from `Tenure.getRandom()`, and so may fetch again.

**Test.** `StagedCreationTest`. Its first version passed without the fix, because its reads reached the new leader before the staged plan was decided, found no context, and dropped their copies.
