# An older client read a renumbered constant as another one

**Found by** a developer, from a lead. After `LOW(1), HIGH(2)` became `LOW(2), HIGH(3)` without confirmation, a returned `LOW` had the content of an older Java client's `HIGH`.

**Cause.** A client matches its own constants by content. The descriptor omitted classes that occur only in results, and records that no context compares with `==`.

**Fix.** It lists the constants that each immutable class in a result or an exception declares of itself, so `ConstantCheck` refuses the renumbering.
Matching by name on the client is wrong too: it would read a `DEFAULT_RATE` of 7 as its own 5.

**Cost.** Such a deployment needs `--drop`, after which older clients do read the other constant.

**Test.** `ResultConstantsTest`.
