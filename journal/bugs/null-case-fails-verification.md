# An application with `case null` no longer loaded

**Found by** an independent tester, before the change that caused it was released. Loading failed with a `VerifyError` if any context also had a collection field that was not final.

**Cause.** The hook for [null tests](null-tests-miss-unassigned-collection.md) returns `Object`, and javac 25 gives a switch's call site the selector's own type. The test's selector was an interface, which the verifier does not check.

**Fix.** The rewriter casts the hook's result back. The other rewritten tests take `Object`.

**Cost.** None.

**Test.** `NullCaseTest`.
