# Some null tests missed an unassigned collection field

**Found by** an independent tester. With `List<String> roles;`, `roles == null` was true. But `Objects.equals(roles, null)` was false, `case null` was not taken,
`Optional.map(User::getRoles)` was present, and `Objects.toString(roles, "none")` did not return the default.

**Cause.** The field holds an empty view, which only some null tests replaced by null.

**Fix.** `NullTestRewriter` also covers those, `==` with a null variable or another unassigned field, and a key comparator from `nullsFirst` or `nullsLast`.

**Rejected.** A real null breaks 0.1.0's promise of an empty collection. So does an unconditional `Optional.map`, after which `.map(User::getRoles).ifPresent(...)` would add nothing.
That call therefore sees null only for a field that reaches a null test elsewhere, which a program that relies on the promise has no reason to contain.

**Cost.** A static call before each `==` of references, in an application with a collection field that is not final.

**Test.** `UnassignedCollectionTest`, and `CollectionBehaviorTest.unassignedFieldIsNullInComparisonsAndSwitches`.
