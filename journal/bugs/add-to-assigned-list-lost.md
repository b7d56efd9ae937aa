# An element was lost from a list that had just been assigned

**Found by** an independent tester. A new list went from a field declared `ArrayList` to a tracked field, and a later `add` was not stored.

**Cause.** Assigning a new object to any field marked it as having no other reference, and only a tracked field cleared the mark.

**Fix.** Only an assignment to a tracked field sets the mark.

**Test.** `CollectionBehaviorTest.listThatMovesToATrackedFieldStaysOneObject`.
