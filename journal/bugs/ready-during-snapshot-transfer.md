# A node is ready during a snapshot transfer

**Found by** an independent tester, from the source. A restarted follower counted as caught up once it heard a leader, so a rolling restart could stop the next node during a transfer.

**Fix.** A node becomes ready only once each follower holds what its leader last reported as committed, and has loaded its snapshot.

**Cost.** A rolling restart waits for the transfer.

**Test.** `SnapshotTest.followerIsNotCaughtUpDuringASnapshotTransfer`.
