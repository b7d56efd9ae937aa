# The manual did not say that assigning an unassigned collection stores null

**Found by** an independent tester. A deployment added `draft`, which the constructor assigns from a parameter. In an older context, `ordered = draft` stored null, and `ordered.add` then threw `NullPointerException`.

**Cause.** The [added field is unassigned](added-collection-is-never-null.md) there, and the assignment stores null as plain Java would. The manual promised an empty collection for every use.

**Fix.** `docs/values.md` states the behavior, which did not change.

**Test.** None was added.
