# A client ran restricted and internal methods

**Found by** independent testers.

## How it showed
`client.token` ran a `@RolesAllowed` and an `@Internal` method through a generic interface, when a superclass overrode it by its erasure.
It ran Kotlin's `internal fun addMiles` as `addMiles$app`, and methods with Jakarta's `@RolesAllowed`.

## Cause
A call was checked against the annotations of the declaration that the client named, and a check at load required all declarations to agree.
That check grouped them by their parameter types in the context class, which is not how the JVM dispatches. Reflection also omits an annotation whose class the node lacks.

## Fix
`AccessAnalysis` reads the class files, and gives each method of each context class one rule: the restrictions of all declarations that share a descriptor or a bridge.
`Permissions` applies the rule of the target's class. Kotlin's internal methods are known by their names, and its internal constructors by its metadata. Stored jars are thereby protected too. Spring's expressions admit only the admin token, and a new version with one is refused.

## Cost
A call looks up its rule in two tables, in place of one annotation. Not measured.

## Tests
`AccessAnalysisTest`, `PermissionMatrixTest`.
