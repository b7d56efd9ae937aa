# Bytecode of the Eclipse compiler was refused

**Found by** an independent review. `new Child("c");` was called invalid bytecode.

**Cause.** The hook after each `new` needed the object on the stack, which that compiler omits for a discarded result.

**Fix.** The hook is gone, since [constructors report their failure](failed-constructor-keeps-id.md).

**Test.** `ConstructionTest.constructionThatLeavesNoObjectOnTheStackLoads`, which removes the two instructions from the output of javac.
