# A handover between equally starved nodes leaves outcomes unknown

**Found by** a developer, when a change to the client failed `StarvedNodesTest.hundredClientsDoNotSpendTheNodesTimeOnSuspicion`. Without that change, 7 of 12 seeds had 4,500 to 5,300 unknown outcomes too. All figures are simulated.

**Cause.** A loop that keeps refusing sheds a shard. Its peers were as starved, but used a fifth of a core and had not refused yet, so they seemed to have room.
After the handover, replicas reported a lost majority, and the commits fell from 18,340 to 5,884 of 20,000. With the shedding for refusals disabled, no seed had an unknown outcome.

**Fix.** A loop whose leaders' timers were late in the last second reports that it has no room, like one that has refused. One of 24 seeds still fails.

**Options.** Shedding after three samples with refusals instead of two left 4 of 12 seeds failing. Five left none, but a loop that refuses in bursts would hardly ever shed.

**Cost.** Such a loop also gets its own shards back later, if it is under load. It was not run on real nodes.

**What remains.** Why one handover costs starved nodes so much was not examined.

**Test.** That test, which had 4,198 unknown outcomes without the fix.
