# Renaming a static constant made its stored values another constant

Its deployment rule is superseded by [lost identity](../lost-identity.md).

**Found by** an independent tester. `OPEN` and `CLOSED` had equal content. After a deployment renamed `CLOSED`, every closed account was `== OPEN`.
Adding a field to their class made every stored state equal to neither.

**Cause.** A stored constant whose name was gone was read as the first with equal content, and the deployment check ignored constants.

**Fix.** Content decides only if exactly one constant has it. The descriptor lists the constants whose identity the application can observe, and `ConstantCheck` asks for confirmation
where a stored one would become another, or would lose its identity by a probable rename or an added field. A constant is named by its own field in preference to its index in a static collection.

**Cost.** Some deployments need `--drop` or `@StoredAs`. The descriptor grows by two names and a hash for each such constant.

**Test.** `ChangedConstantsTest`.
