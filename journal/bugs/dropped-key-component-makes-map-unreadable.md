# A map is unreadable after a drop makes its keys equal

**Found by** a developer. The keys were declared `Object`, and `--drop Label.spare` wrongly confirmed that none was a `Label`.

**Cause.** The check reads no state, and decoding refuses to merge entries.

**Open.** No fix was implemented. Refusing the drop would forbid every such removal in the application, and keeping both entries would make a look-up arbitrary.
No entry is lost: a version whose `equals` tells the keys apart reads them all.

**Test.** `DroppedKeyComponentTest`, whose `mapStaysReadable` is an expected failure.
