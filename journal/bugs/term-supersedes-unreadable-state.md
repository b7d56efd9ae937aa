# A stored term superseded a replica that was only unreadable

**Found by** a review of the proposals of added shards, in the control of a scripted test. 3b05906e fails it in 8 of 8 runs.

**Cause.** A node that cannot read its log hosts an empty replica, whose state record has term 0 and so replaces no earlier one. A pre-vote of a healthy peer made it store
that peer's term, and this record replaced the real checkpoint at the next start. With two such replicas of three, the shard had `no intact copy` after the read error had passed,
and a forced recovery lost what the third lacked. The only test had the error on every replica, so nobody campaigned.

**Fix.** A damaged replica without a floor ignores higher terms, except those of a leader. It could not have voted anyway, and to drop a message is always safe.

**Rejected.** Merging the two records at the next start. It must tell the entries of the empty replica from those of the real one, across several restarts.

**Still open.** A leader that still runs, or a peer in a generation above 0, supersedes the unreadable replica as before. If that happens to a majority before one is repaired, the shard needs `tenure recover`.
In the second case, which concerns a shard that was recovered or proposed again, the survivor may lack writes.

**Test.** `DamageTest.transientReadErrorBesideAStaleReplicaLosesNothing`.
