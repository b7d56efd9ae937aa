# A correct shortcut before `equals` rejected its event

**Found by** an independent tester of the stricter `ShortcutAnalysis`. `if (a == b) return true; if (!(b instanceof List)) return false; return a.equals(b);` was rejected for two equal stored `List.of` values. It worked in 0.1.0.

**Cause.** On its way from `==` to `equals`, the analysis stopped at a type test, an assignment to a local variable, and any jump but a null test.

**Fix.** It follows unconditional jumps, tests of an operand for one of `List`, `Set`, `Map` and `Optional`, and local aliases of an operand if the method then returns.
After a type test, the comparison is exempt only if both operands have that type at run time. A static exemption would be wrong: for two copies of one set, the method above would return false, where Java returns true.

**Cost.** Two type tests in such a comparison. Any other code before the `equals`, such as a comparison of sizes, still rejects the event, as the manual says of every such `==`.

**Test.** `EqualsShortcutTest`.
