# Swapped parameters went undetected without their names

Its comparison of types is superseded by [a simpler rule](../parameter-order-by-type.md).

**Found by** a developer, from a caveat in the manual. If a jar had no parameter names, `transfer(from, to)` could become `transfer(to, from)`, and pending timers and older clients ran with swapped arguments.
So did a swap that renamed both parameters, and a client without names whose cluster had them.

**Cause.** Only a name that occurred in both versions showed a swap.

**Fix.** `ParameterOrderCheck` compares the running version's code with the new one's. If names do not verify the order of two parameters of one type, and any code that the method can reach has changed,
`deploy` needs `--drop parameter-order`. A swap that names do show applies to the calls of all earlier versions. A caller whose names match no deployed version is rejected once the order has changed.

**Rejected.** Recognizing the swap in the bytecode misses one that comes with any other change.

**Cost.** Most deployments of a jar without names need the confirmation. No stored format changed.

**Test.** `ParameterOrderTest`.

**A missed case.** A tester swapped `List<Integer>` and `List<Long>` while widening the first, since only the previous version's types were compared. The successor's now count too (`swapWithAWidenedTypeIsRefused`).

**Another.** A tester widened both, so that neither version had equal types. Two parameters now also count if each former type widens to the other's new one (`swapWithTwoWidenedTypesIsRefused`).
Changes of both to different context supertypes are not compared in this way.
