# An element of a tracked collection was not `==` to itself

**Found by** an independent tester. Two nested loops over a `List<String>` with `if (home != away)` paired each team with itself.

**Cause.** A tracked collection decoded a scalar again at each read.

**Fix.** If some `==` of the application can compare a scalar that the field holds, the run keeps each key and value that it has decoded or added.

**Cost.** Only for such fields: a tree entry for each element that an event uses. One comparison of two `Object`s affects every field.

**Test.** `LibraryIdentityTest.elementIsIdenticalToItselfWithinAnEvent`.
