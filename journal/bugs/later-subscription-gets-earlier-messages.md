# A later subscription got messages that were acknowledged before it

**Found by** an independent tester: 35 to 71 of 200 subscriptions that were created right after a publishing call got some of its messages.

**Cause.** A partition appends when it learns the decision, and the client can learn it earlier. The creation took the partition's end at once.

**Fix.** A creation or deletion waits for the events that hold a publication of its topic when it arrives. Later publishers are not delayed.

**Cost.** Both fail as unavailable while such an event is in doubt. `subscriptions list` does not wait, so its counts can lag by a round trip.

**Test.** `SubscriptionStartTest.laterSubscriptionGetsNoMessageThatWasAcknowledgedBeforeItsPartitionKnew`.
