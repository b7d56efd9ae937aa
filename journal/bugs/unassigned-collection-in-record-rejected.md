# A record of an unassigned collection was rejected as shared

**Found by** a developer, from a lead. With `List<String> items;`, `batch = new Batch(items)` was rejected with "one mutable collection is stored both in ...".

**Cause.** An unassigned field is read as an empty view, which then was in two locations.

**Fix.** A field of a stored record or plain object that holds such a view is stored as null, as in Java. 0.1.0 rejected every stored view, so none of its programs changes.

**Cost.** A type test for each stored member.

**Test.** `CollectionBehaviorTest.unassignedFieldIsNullInAStoredRecord`.
