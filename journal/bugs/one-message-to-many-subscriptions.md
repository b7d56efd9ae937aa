# One message to 500 subscriptions ended two of three empty nodes

**Found by** an independent tester, with a message of 1 MB.

**Cause.** One task served every waiting subscription, and copied the batch for each with no reservation. Waiting polls were bounded only for each subscription and partition.

**Fix.** A batch is read only while the loop's unsent batches are below 1/32 of its heap, and its client has room for a large reply. The other subscriptions wait in order of arrival, and take no lease meanwhile. Polls have a share too.

A related lead from the source: a topic without a subscription deleted all that an event displaced within that event's log entry, which could exceed the largest entry. It deletes 2,048 messages there, and the rest in later entries.

**Cost.** A deferred batch waits for up to 20 ms more, once there is room.

**Tests.** `ManyShardsMemoryTest.messageForManySubscriptionsIsCopiedForAFewAtATime`, `PublishingTest.manyDiscardedMessagesAreDeletedAfterTheEventThatDisplacesThem`, `MixedLoadIT`.
