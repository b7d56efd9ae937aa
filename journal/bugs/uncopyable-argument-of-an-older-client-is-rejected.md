# An older client was rejected after a record gained a component

**Found by** an independent tester, who passed a record with a case-insensitive `SortedMap`.

**Cause.** The check against applying two constructors has the client run its own again, on copies. A map with a comparator cannot be copied, so the node assumed the worst, although it had only supplied a default.

**Fix.** The node accepts such an argument if its constructor changes no component that was sent.

**Cost.** None.

**Test.** `ClientCopiesTest.argumentThatTheClientCannotCopyGetsTheDefaultOfAnAddedComponent`.
