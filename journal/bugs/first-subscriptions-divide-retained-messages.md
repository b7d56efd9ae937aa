# Two first subscriptions divided a topic's retained messages

**Found by** an independent tester. Two services subscribed at once, and in 8 to 40 of 400 topics each got a part of the 60 retained messages.

**Cause.** The client asked all partitions at once, and each decided alone which subscription was the first.

**Fix.** Partition 0 orders creations. It admits a topic's second subscription only from a client that has completed the first on every partition, which that client does itself if need be.
So an interrupted creation blocks nobody, and nothing new is stored. Deletions start at partition 0 too, and a creation asks it again at the end, so it undoes its copies of a subscription that was deleted meanwhile.

Rejected: telling the other partitions "start at the end". The second subscription can arrive first, and its position would then free the retained messages.
Also rejected: deriving the first from a listing, since two subscriptions look alike if partition 0 has retained nothing.

**Cost.** A creation takes three rounds instead of one, and six for a topic's second subscription. The request has an optional last component, which version 8 ignores; with a leader or a client of that version the old race remains.

**Test.** `SubscriptionStartTest.subscriptionThatReachedPartitionZeroFirstGetsAllRetainedMessages`.
