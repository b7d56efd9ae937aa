# Assigning an unassigned collection stored null

**Found by** an independent tester. A deployment added `draft`, which the constructor assigns from a parameter. In an older context, `ordered = draft` stored null, and `ordered.add` then threw `NullPointerException`.

**Cause.** The [added field is unassigned](added-collection-is-never-null.md) there, and the assignment stored null as plain Java would. 0.1.0 promised an empty collection.

**Fix.** The target becomes unassigned too. At first only the manual was changed, which left programs of 0.1.0 broken.

**Test.** `CollectionBehaviorTest.copyOfAnUnassignedFieldIsUnassigned`.
