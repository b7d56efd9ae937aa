# A `Ref` to a dropped class made its holder unreadable

**Found by** an independent tester. Reading a list with a `Ref<? extends Item>` to a dropped class failed, and so did the whole export.

**Cause.** A `Ref` needs a class.

**Fix.** `DroppedClasses` defines an empty class with the same id. The `Ref` finds no context, and keeps its encoding. One shared placeholder would have merged the keys of two dropped classes.

**Tests.** `ExactReadsTest.refToADroppedClassFindsNoContextAndKeepsItsEncoding`.
