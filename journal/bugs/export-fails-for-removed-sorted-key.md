# A removed constant in a sorted key stopped the export

**Found by** an independent tester. After `deploy --drop Tier.GOLD`, `export` and `inspect` failed for a `SortedMap<Tier, Integer>`.

**Cause.** The fallback for undecodable values still decoded ordered keys.

**Fix.** `KeyCodec.toValueEncoding` converts a key without needing its constant. A sorted key stores no id, so the export shows the ordinal. It has no cost.

**Test.** `StoredValueExportTest.valueThatNamesWhatWasDroppedIsExported`.
