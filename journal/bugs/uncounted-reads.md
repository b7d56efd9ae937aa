# Reads that exhausted the heap

**Found by** two independent testers. One read-only event over 3,000 values of 100 KB stopped one or two of three nodes, and so did a scan of the keys of
such a map from another node. 185 pending timers with arguments of 1.5 MB stopped two.

**Cause.** Pages were bounded in entries, up to 65,536, and not in bytes. A run's memory was checked only after a page had been copied, and a fetch copied
a page before it applied its limit. `containsKey` retained the value and was not charged for it. The search for due timers copied values in order to read their keys.

**Fix.** A page ends at 1 MiB of keys and values, and the run is charged after each, so an iteration retains one page. A fetch copies only what its answer holds.
A copied value of 8 KiB or more is charged whether or not it is decoded. The outbox is searched in place.

**Cost.** A scan has one more range claim for each MiB.

**Test.** `ReadMemoryTest`. Before the fix, a run on the event loop copied 48 and 60 MB of a map of 60 MB, and a fetch of 9 MB copied 60 MB.
The timers' scenario passed already with the storage limit, which `StorageLimitTest` covers.
