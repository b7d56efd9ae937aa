# Storing an unassigned field in a map, or the result of `partitioningBy`, is rejected

Fixed, and superseded by [the comparison with the JDK](../collections-against-the-jdk.md).

**Found by** an independent tester. Both work in plain Java. The rejection changes nothing.

**Cause.** Only tracked fields, records and plain objects store the view of an unassigned field as null. Elsewhere it counts as one collection in two locations.
`ShapeClassifier` has no shape for the map that `partitioningBy` returns.

**Open, not attempted.** Store `null` or a copy.

**Test.** `CollectionDifferencesTest`, which is expected to fail.
