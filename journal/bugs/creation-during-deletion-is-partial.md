# A subscription that was created during its deletion existed on some partitions

**Found by** an independent tester of the [ordered creation](first-subscriptions-divide-retained-messages.md). Both calls succeeded, the backlog had 19 of 100 later messages, and polls failed.

**Cause.** The creation found the predecessor on a partition that the deletion had yet to reach, and took it for itself. The deletion then removed it.

**Fix.** A partition takes over the id that partition 0 has given, so the deletion of the earlier id spares it.

**Cost.** Such a partition keeps the predecessor's backlog. Starting anew would lose messages of subscriptions whose partitions got different ids from an earlier build.

**Test.** `SubscriptionStartTest.creationDuringADeletionReachesEveryPartition`.
