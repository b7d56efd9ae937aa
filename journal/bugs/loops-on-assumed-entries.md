# Loops on assumed entries were refused

**Found by** an independent tester, in keyed events on another shard than their context. `while (pending.remove(next)) next++` on an empty set took seconds or was refused.
`while (!taken.add(number)) number++` on 10,000 numbers was refused after 6 s.

**Cause.** A run assumes that an uncached element is present when it removes it, so the first loop ended only at the limit of units.
It assumes the opposite when it adds, so each prepare of the second corrected one element. Only fetches made a keyed event move to its home.

**Fix.** A removal assumes presence only while the size is above zero. More than eight plans whose entries the home shard corrects move the event there.
Ending all assumptions after a few stale plans was rejected, since a bulk insertion would then fetch once for each element.

**Cost.** None measured. A probing loop over a collection on another shard than the routing context's still takes a round trip for each element, as with `contains`.

**Tests.** `KeyedEventTest.eventThatProbesByAddingRunsAtItsContext` and `loopThatRemovesFromAnEmptySetEndsAtOnce`.
