# A deposit committed to a context whose constructor had thrown

**Found by** an independent tester. An event caught the exception, found the half-built object by its id and changed it.
The context did not exist afterwards. Creating the id again threw `DuplicateContextException`.

**Cause.** The runtime learned only of constructors that returned, so it could not tell a failed one from a running one.

**Fix.** Each constructor reports the exception that leaves it. `findContext` skips the object, and a new context takes its key
once its edges are removed. Any later use of the old object rejects the event, and the id stays in use while an owner holds it.

**Test.** `ConstructionTest`.
