# An unassigned collection field was `instanceof Iterable`

**Found by** a developer, who reproduced a lead. The same field was null, and no `instanceof List`.

**Cause.** Only tests for the collection types of `java.util` were rewritten.

**Fix.** Tests for their supertypes see the field as null too.

**Cost.** One call for each such test.

**Test.** `CollectionBehaviorTest.unassignedFieldIsNoInstance`.
