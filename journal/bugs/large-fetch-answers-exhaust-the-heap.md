# Twenty reads a second of a remote map ended a node

**Found by** an independent tester: maps of 10 MB on other shards, and nodes with 160 MiB that were 60% full.

**Cause.** One answer to a fetch had up to 8 MiB whatever the heap. It was copied, encoded and queued while less than 16 MiB waited for that peer, and the receiver checked its memory only afterwards.

**Fix.** An answer ends after 512 KiB and names the remaining reads, which the previous version already requests. While a loop has 1/32 of its heap unsent to all nodes together, it sends only answers of 16 KiB, and drops those with a larger value until they are requested again.

**Not chosen.** A reservation by the requester: a fetch has no field for a size, and the previous version must read it.

**Cost.** A fetch of 8 MiB takes 16 round trips.

**Tests.** `SliceReaderTest.largeValuesAreDividedAmongAnswers`, `MixedLoadIT`.

**Still open.** No node exited in seven runs of the tester's load, but in four of them 3 to 7 of the reads were `unknown`, on a machine with a load average of 45 to 85.
The load exceeds the nodes' CPU: in one profile, 90% of the samples were workers computing SHA-256 over the values that they had read, and in another run full collections took up to a fifth of the time.
