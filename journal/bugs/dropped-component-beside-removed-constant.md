# A dropped component keeps its edges beside a removed enum constant

Fixed, and superseded by [a purge that edits bytes](../purge-edits-bytes.md).

**Open.** **Found by** an independent tester. After `deploy --drop Line.item,Status.HELD`, the items of an order with one `HELD` line could not be deleted, even once `HELD` was added again.

**Cause.** The purge decodes a unit and encodes it without the dropped members. `FieldReencoder` leaves a unit unchanged if it does not decode, and the purge counts as finished. By the code, a removed subtype has the same effect.

**No fix was attempted,** for lack of time. An encoded record does not name its class, so a fix needs a traversal by declared types that skips removed constants and subtypes.

**Workaround.** Drop the component in an earlier deployment than the constant. Afterwards, assigning the field releases the edges.

**Test.** `DroppedSubtypeTest.droppedComponentReleasesItsContextBesideARemovedEnumConstant` is expected to fail.
