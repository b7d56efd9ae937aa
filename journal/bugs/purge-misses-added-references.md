# A purge does not count the references that a record's constructor adds

**Found by** a developer, while writing a test for [an earlier fix](drop-of-many-members-in-one-unit.md). A deployment dropped one component of a record and added another,
which the constructor filled with one of the record's contexts. After an event removed that context's first reference, it had no owner, although the record still held it.

**Cause.** The purge stores the completed record, but only removed references from the ownership edges.

**Fix.** It adds them too.

**Test.** `CompletedRecordPurgeTest`, of which two cases fail without the fix.

The same test found that [an equal copy replaces a component](equal-copy-replaces-record-component.md).
