# A static constant of a JDK value class lost its identity

**Found by** an independent tester. `returnDate == NOT_RETURNED` was false in every later event, and so it was for `Instant.MAX`, `BigDecimal.ZERO` and an empty array.

**Cause.** Only the application's own classes were stored with the id of their constant.

**Fix.** Scalars other than strings and boxes, empty arrays and `Ref`s are too. A key has no room for an id, and is read as the first equal constant.
Matching every value by content would turn a real amount of 0 into a sentinel `new BigDecimal(0)`.

**Cost.** 5 bytes for each stored constant, and a hash look-up for each encoded value of a class that has constants. Values that were stored earlier have no id until they are assigned again.

**Test.** `LibraryIdentityTest.constantKeepsItsIdentity` and `constantKeyKeepsItsIdentity`.
