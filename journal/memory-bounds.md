# Every buffer, queue and table, and what bounds it

**Problem.** Four independent loads each ended a majority of the nodes: a disk stall, a stalled backup, large remote reads, and one message to 500 subscriptions.
Each had a bound, but it was a constant for one shard, peer or subscription. Nobody had multiplied them.

**Options.**

- *Smaller constants.* Any constant fails at some shard count, and starves a hot shard below it.
- *The node's share divided by its shards.* It needs no accounting, but one hot shard among 300 gets 1/300. It is used for stored bookkeeping only.
- *One budget for everything.* A stalled backup or an unread reply would then refuse writes, and the cause of a refusal would be unclear.
- *A share for each use, which all shards draw on (chosen).* A leader holds a `MemoryAccount` of each, which the end of its term releases. Shares on the path of every event belong to a loop, so that no two loops write one counter.

H is the heap, L the storage limit, and \* divides by the loops.

| what | bound before | multiplied by | bound |
| --- | --- | --- | --- |
| contexts, timers, dead letters, messages | L | | L |
| index entries, counter shares, standing copies, origins of moved contexts | none, or 4 MiB of copies | shards | L |
| application, migrations, tokens | none | replicas | L, and L/8 for each step beyond it |
| outcomes | L/4 beyond L | | the same |
| commit history | 8,192 summaries | replicas | L/16 |
| retained buffers of grants, decisions and history | 384 KiB | replicas | L/10 |
| recent write times | 1 MiB | shards | 1/4 of a replica's part of L, and at least 64 KiB |
| queued requests | H/12 | | the same |
| small events until their commit | 1,792 of 32 KiB | shards | H/8\* |
| large events, with unread replies | H/8 | | the same |
| undos, uncommitted entries and unwritten log of a leader | those of the events | shards | those of the events, which count four copies |
| prepared writes of other shards | H/40\*, and none for small ones | shards | H/20\* |
| cache and pinned units | H/5\*, H/4\* | | the same |
| one answer to a fetch | 8 MiB | running events | 512 KiB and one unit |
| unsent answers | 16 MiB | peers | H/32\* |
| what large reads fetch | H/8 to H/3 | | the same |
| before-images, and remembered read sets | H/64 each | shards | H/16 |
| watches | 100,000 | shards | H/10\* |
| backlog of a backup | 32 MiB | shards | L/8, and half of the free storage |
| batches for subscribers | 256 KiB and one message | subscriptions, shards | H/32\* until sent, then as unread replies |
| waiting polls | 1,024 | subscriptions, shards | H/32\*, and one for each subscription and partition |
| a follower's unapplied entries | 8 MiB | replicas | 8 MiB for a loop |
| a follower's unwritten log | 8 MiB for a loop | | the same |
| cached entries | 16 MiB for a loop | | the same |
| unwritten spooled entries | 32 MiB | shards, followers | 32 MiB for a loop |
| unsent messages to nodes | 48 MiB for a loop | | the same |
| input of clients, HTTP, runs | shares of H | | the same |

**What is still a constant for each shard.** They are small, and mostly reached only by a shard under load.

| what | at most |
| --- | --- |
| retained buffers of a leader: batch, undo chunks, write counts | 450 KiB |
| chunks of a snapshot in transfer | 256 KiB for each follower |

**The shares add up to more than the heap,** and my guess that they are never all used at once was wrong. With every bound above in place, `MixedLoadIT` ended a node of 160 MiB in three of three runs. One heap dump had:

| MiB | what |
| --- | --- |
| 64 | replicas |
| 31 | values that concurrent runs had read |
| 24 | unwritten log and cached entries |
| 9 | backlog of the backup |

Shares that add up to the heap would refuse what an empty node can easily do. So the process sums all uses, and while they exceed 7/8 of the heap, less the fixed 32 MiB for each loop, the shares of work in progress shrink to a quarter.
The sum is read only by a share that is over a quarter full. Large reads, pinned units and backups count but do not shrink, since they are promised on a full node.

That alone did not help: the next dump still had 35 MiB in runs. A run is charged the lesser of its allocation and the growth of the old generation, and a full old generation cannot grow.
Once a collection leaves it 85% full, runs are charged their allocation in deciding which of them start again.

**Below the limits.** `opening` at a tenth of its catalog and 10,000 requests/s, on three nodes and four cores of a machine with a load average of 50 to 70: nothing was refused with the default heap.
With heaps of 160 MiB and 24 shards the admission queue refused 784 to 12,244 requests in four runs, and 1,835 in one run of the previous version. None was refused for memory, and in two runs with a probe the share of running events never held a request back. The runs are too noisy to compare the versions' speed.
