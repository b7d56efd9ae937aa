# Sweeping the timers of deleted contexts

**Problem.** [Such timers filled the storage](bugs/timers-of-deleted-contexts-fill-storage.md). A timer is on its sender's shard, so a deletion cannot find it.

| option | result |
| --- | --- |
| Record each timer in its target | Scheduling, firing and cancelling would all write the target's shard. It needs a new format, and misses the timers that are already stored. Not built |
| Sweep when the outbox has doubled | Constant work for each timer, but a full store does not grow, so deleting its contexts would free nothing. Not built |
| Cycle through the timers, at a rate that follows the yield | Chosen (`TimerSweeper`) |

The sweep is an ordinary system event that guards the targets' headers. Unguarded reads would have been cheaper, but a stale cache would show a deleted target as alive for ever.
It is neither stored nor handed down, so it runs at any cluster version.

Three compact nodes on four cores created and deleted 600,000 carts in about 30 s. At the end 129,258 timers were still stored, and the store was 71% full.
A million live timers on one shard take about two hours to pass, or about seven minutes on a nearly full node.
