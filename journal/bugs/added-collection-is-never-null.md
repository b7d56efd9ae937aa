# A lazily initialized collection that a deployment added was never initialized

**Found by** an independent tester. In existing contexts, `if (jobs == null) jobs = new PriorityQueue<>()` was skipped, and the queue was first in, first out.

**Cause.** A new context stores that a field is unassigned. An older one stores nothing, which meant an assigned, empty collection.

**Fix.** The descriptor remembers a non-final collection field that was added without an initializer. For such a field, no layout unit means unassigned.
A field that is removed and added again cannot change that meaning, so contexts that are created in between store it as unassigned.

**Cost.** Once assigned, such a field has a layout unit, which each event that uses the field reads.

**Test.** `AddedCollectionTest`.
