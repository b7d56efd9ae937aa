# A constructor's equal copy replaces a record's component

Superseded by [the rule for record constructors](../record-constructors.md).

**Found by** a developer, while testing [a purge](purge-misses-added-references.md). A new constructor interned the elements of a list, whose `equals` ignored a field,
and the stored values of that field were lost. Likewise, a constructor changed such a field of a Java client's argument twice.

**Cause.** When decoding runs a record's constructor, `RecordFactory` and `ValueSnapshot` revert its changes, but detected them by the application's `equals`.

**Fix.** `ValueSnapshot.hasEqualContent` also compares all fields of equal objects, through lists, arrays, `Optional`s and map values.

**Cost.** A further traversal of each copied component, with an `equals` call at each level. It was not measured.

**Test.** The cases of `CompletedRecordPurgeTest` whose names start with `equal`, in the simulator. They were not run on real processes.
The stored and the sent list cases fail without the fix. `equalElementThatIsAssignedInPlaceIsReverted` passes without it too, so no test shows the change to `ValueSnapshot.isModified`.

**Still open.** Set elements and map keys are compared only by `equals`, so the fix fails `equalSetElementDoesNotReplaceASentComponent`, an expected failure.
A copy such as `Set.copyOf` has another order, so elements cannot be paired by index. Pairing them by hash or by canonical encoding was not attempted.
