# `super.toString()` and `super.hashCode()` differed from the inherited methods

**Found by** an independent tester. An object that overrides `hashCode` also lost the `@hash` of its text.

**Cause.** Only the generated overrides were stable. A call of `super` reached `Object`, or a hook that ignored contexts.

**Fix.** Both paths call the same two hooks.

**Test.** `HashCodeTest.callsOfSuperGiveTheInheritedResults` and `inheritedTextHasAnOverriddenHashCode`.
