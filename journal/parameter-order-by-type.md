# Only distinct, unchanged types verify the order of parameters

Supersedes the last two cases of [the bug](bugs/swapped-parameters-without-names.md).

Without names, `deploy` has to decide from types whether two parameters can have been swapped. It asked whether each former type
fits the other's new type, and that test was extended twice: for one widened type, and then for two. It still missed context supertypes.
`(List<Buyer>, List<Seller>)` became `(List<Party>, List<Person>)` with swapped meanings, without a confirmation.

| option | verdict |
| --- | --- |
| Add supertypes to the test, or call `TypeCompatibility` | A third extension, which each new compatible change would have to keep right |
| Require names | Refuses jars that work today |
| **Types verify an order only if they are distinct and unchanged** | Chosen. Two such parameters cannot be swapped, whatever conversions exist |

**Cost.** A jar without names needs `--drop parameter-order` when it changes both a parameter's type arguments and the method's code, even if no swap is possible.
The rule removed 16 lines and added 7.

**Test.** `ParameterOrderTest.swapWithDifferentContextSupertypesIsRefused`, which fails with the former rule.
