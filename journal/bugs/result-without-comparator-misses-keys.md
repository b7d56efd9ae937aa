# A result without its comparator missed keys silently

**Found by** a review of the known limits.

**How it showed.** A `TreeMap` with the application's comparator, returned as a `Map`, answered null for a key that the comparator matches.

**Cause.** The comparator cannot be sent, so the copy compared with `equals`.

**Fix.** A flag in the result makes the client wrap the copy in `ComparatorlessCopy`. It iterates and finds equal keys as before, and throws for any other key. Rejecting the event instead would have stopped stored applications whose callers only iterate.

**Cost.** Five bytes in such a result. Looking up an absent key throws even if the comparator agrees with `equals`. A client of format 8 ignores the flag.

**Tests.** `UntypedValueTest.lookUpThatOnlyTheComparatorCouldAnswerThrows`.
