# `Class.isInstance` disagreed with `instanceof`

Fixed, and superseded by [the comparison with the JDK](../collections-against-the-jdk.md).

**Found by** an independent tester. `Iterable.class.isInstance` was true for an unassigned field, and `ArrayList.class.isInstance` false for a tracked list.

**Cause.** `CollectionRewriter` covered only `instanceof`, casts and `getClass`.

**Unmerged fix.** In a draft, `Class.isInstance` and `Class.cast` use the hooks of `instanceof` and casts. It passed its unit tests, but was not merged in time for an independent test.

**Test.** `CollectionDifferencesTest.isInstanceTestsThePlainClass`, expected to fail.
