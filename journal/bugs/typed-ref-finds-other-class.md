# A typed `Ref` found a context of another class

**Found by** an independent tester. `findContext` of a `Ref<Manager>` returned an intern.

**Cause.** Only the overload with a class tested the result.

**Fix.** Both test it. A stored `Ref` has the class that its field declares. Storing the subclass would keep `getType()`, but a `Ref<Account>` from
`getRef` would stop finding an account that is created again as another subclass.

**Test.** `ConstructionTest.refDoesNotFindAContextOfAnotherSubclass`.
