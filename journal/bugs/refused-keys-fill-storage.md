# A burst of keyed calls fills the storage with refusals

**Found by** an independent tester.

**How it showed.** After 100,000 keyed calls a second for 30 s, every keyed call was `storage full` for minutes.

**Cause.** Each refusal was stored like a commit, in about 170 bytes, and a client sent its shards whatever was submitted.

**Fix.** Keyed calls pass [the client's limiter](../client-window-and-suspicion.md). From version 9, a shard stores 1,024 refusals for overload in an epoch. Further first tries set a bit in a filter of at most 2,048 units of 128 bytes for each epoch.
A first try with that bit never runs. When the shard has time for it, it stores the refusal after all and answers `NEXT_TRY`, so a false positive costs a round trip and no refusal. Clients of 3c12e536 know that answer.
The reply waits for a confirmation of the term, since the bit may be old and a later leader may have committed the second try.

| option | verdict |
| --- | --- |
| Drop the reason from the record | Smaller, but still no bound |
| A counter for each bucket of keys, which a copy must name | The same outcome unit opens again, so a late hand-down of the refused call could commit |
| The filter for full storage | Its 65,536 bits are soon all set, and then refuse every key |

**Result.** Three real nodes on three cores, one run: the burst committed 19,401/s instead of 4,700 to 7,000, and left the store 29% full. With the client's change alone, on a starved machine, it was 66% full.

**Cost.** A filtered key is not bound to its arguments, so another call may use it. Its retry passes the queue twice. Each keyed event reads the filter once. Refusals of later tries and of handed-down events are still stored, and so are all before version 9.

**Tests.** `FilteredKeyTest`.
