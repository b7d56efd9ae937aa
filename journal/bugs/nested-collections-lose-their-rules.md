# Nested collections and keys lost their rules

**Found by** an independent review. A key with an explicit `final equals` was stored twice, a `TreeMap` took a null key, and a nested linked set or `EnumMap` changed its order.

**Cause.** Only the declared type was stored.

**Fix.** [Collections keep their shape](../collection-shapes.md), and such a key rejects its event. The cases already passed.

**Test.** `CollectionBehaviorTest`, with `nestedCollectionsKeepTheirOrderAndRefuseNull`.
