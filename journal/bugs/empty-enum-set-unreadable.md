# A record with an empty `EnumSet` could not be read

**Found by** an independent tester. Every later access to the entry was rejected.

**Cause.** The set was decoded as a `TreeSet`, and the record's constructor ran again.

**Fix.** [Collections keep their shape](../collection-shapes.md), and decoding runs no constructor. The case already passed.

**Test.** `CollectionBehaviorTest.emptyEnumCollectionsKeepTheirEnum`.
