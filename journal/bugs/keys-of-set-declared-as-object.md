# `deploy` missed the keys of a set that was declared as `Object`

**Found by** an independent tester. A `Map<String, Object>` held a set of `Seat`, which gained a component without confirmation. A booked seat was booked again.

**Cause.** Only declared collection types counted as having keys.

**Fix.** A location that is declared `Object`, `Serializable` or as an unbounded type variable makes every record a possible key.

**Cost.** In such an application, adding or removing any record's component needs confirmation, and widening a `float` component is refused.

**Test.** `ChangedStateTest.changedKeyOfASetThatIsDeclaredAsObjectNeedsConfirmation`.
