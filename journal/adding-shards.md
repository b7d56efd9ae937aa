# Adding shards online

## Problem
The shard count was two for each loop of the founding. Three machines of four cores had 12 shards for ever, so 68 of the 80 loops of 40 machines could lead nothing.

## Options
| option | verdict |
| --- | --- |
| Found every cluster with 160 shards | Measured, and rejected. At 3d38228b on 3 nodes of 10 loops, saturation was 116,500/s against 107,000 to 121,000 with 60 shards, so the rate did not suffer there. But a request took 6.9 messages against 5.5, and 4,055 were refused against up to about 1,500 (one run, loopback, syncs of 1 to 2 ms). Every shard also stores the application's jar, small nodes would lead 27 shards on a loop, existing clusters gain nothing, and any fixed count only moves the limit |
| Split a shard's hash range in its Raft log | Not built. It has the cleanest end state. But the absence of a directory entry proves that a context does not exist, so every claim would need a guard on the layout, and grants, outcomes and timers name their shard |
| Add empty shards, and move contexts there | Not built in this form. Each client would ask the hash shard about every student |
| **Add shards, keep the directory where it is, and compute each context's likely home** | Chosen |

`ShardLayout` keeps whatever a hash must *find* on the shards of the founding. A second function, the *default shard*, says where a context *should live*: a jump consistent hash over all open shards, which falls back to the hash shard.
Clients send there, new contexts are created there, and a leader moves its contexts there by ordinary move events. The default shard is only a guess, so no answer depends on a map's age, and the commit protocol did not change.
A cluster that never grows pays nothing.

Three nodes keep exactly the share that they would have in a cluster founded on 40. So the new shards form cells on the new nodes, and no replica moves (`GrowthPlannerTest`).

## Traps
| trap | rule | test |
| --- | --- | --- |
| A backup of 12 shards misses contexts that moved to the 13th | Shards open only once all members know them, and each leader reports its count at the cut | `GrownClusterBackupTest` |
| A deployment or a token's revocation misses a shard that copied the old state | The copy raises a unit on shard 0, which those events guard | `GrownClusterDeploymentTest` |
| A store or a message names a shard that the node's map lacks | Arrays have a fixed capacity, and the router seeks such a shard at the metadata group | `GrowthTest` |
| The rings of `CommitHistory` derive their keys from the count | A ring's size depends only on its two shard numbers | no test of its own |
| A recovered map lacks added shards, whose ids are then reused | No addition after that recovery, and a node refuses a map that lacks a started shard | `GrowthPlannerTest` |
| A leader fails within a subtree's move | Members move before their owners | `GrowthTest` |

A quarter of the scenario seeds add shards under their faults.

## Proposals
A founder cannot tell a first start from a wiped disk, so it waits for all the others. One that is lost or damaged then blocks the shard.

| option | verdict |
| --- | --- |
| The addition names the founders' process incarnations, which vote at once | Sound, and not built. It fails if one founder is lost and another restarts, so the operator would stay. It also needs a new report and map format |
| Found a stalled shard again in a later generation, until it opens | Rejected on paper. The replaced founders may have a leader. A node with a stale map can ask it about an attempt, or a backup can copy its empty store, and it confirms its term with its own majority |
| **Found it again, but only while it cannot have had a leader** | Chosen |

An added shard starts as a *proposal*: its founders verify each other, and do not campaign. The controller *confirms* it once all report a durable verification, or replaces it after 5 s by a proposal of a later generation.
The metadata log orders the two, so at most one generation is ever confirmed, and no other has a leader or an entry. A higher generation empties a replica, as after a forced recovery, which also clears a damaged one.
No founder skips its verification, so nothing depends on the age of a message. No byte of a format changed: a proposal is an assignment of version 0, and its generations are a reserved range that fences nothing.
The cost is one more sweep before the first election.

| trap | rule | test in `LostFounderTest` or `ProposalPlannerTest` |
| --- | --- | --- |
| Founders that are cut off elect a leader, and are replaced | No campaign with an empty log, unless the map has confirmed that generation | `replacedFoundersNeverElectALeader` |
| An old disk and delayed maps revive a replaced proposal | The same, and every founder is verified | `diskAndMapsOfAReplacedProposalLoseNoWrite` |
| Old reports confirm new founders | A report counts only in the proposal's generation | `reportsOfAnEarlierGenerationConfirmNothing` |
| A founder loses its verification with its power | A report shows only a durable one | `founderWhoseVerificationIsNotDurableIsNotConfirmed` |
| A confirmed founder reboots in term 0, and passes for wiped | Its stored epoch shows that it was verified | `confirmedFounderThatRebootsBeforeTheFirstElectionCanBeDeclaredIntact` |
| A recovered map has a proposal that a lost map decided | It is neither confirmed, replaced nor edited | `recoveredMapNeitherConfirmsNorReplacesAProposal` |

An independent review [lost a write](bugs/forced-proposal-supersedes-its-successor.md) in 56b3f2dc, through a forced recovery of a proposal.
That commit also hid an unverified founder's problem until the confirmation, so in `graph` 5300132 the operator overlooked a rebooted one. Only a verified founder is now silent.
The first version demanded three founders. `lists` 5123244 drained one of four nodes and lost another, and waited for ever. Two now suffice after 15 s.

## What failed
- **Founding needs all replicas.** 12 of the first 400 seeds left an added shard without a leader, because a founder was lost or had a damaged log. Declaring the survivors intact, and an automatic forced recovery, were rejected on paper: with the second, a node that is paused
  just as the order arrives would later supersede a shard with data. For a while such a shard needed `tenure recover`, which the scenarios' operator ran. [Proposals](#proposals) ended that.
- **Voting at once lost a write.** In ff4bd826, which was reverted, a founder started as verified if its process had received a poll with a map from before the addition. That proves the age of the poll, not of the process.
  A node that restarts without its data can get such a poll from a deposed controller, and then a stale map in which the shard is still founding. It then votes with an empty log, although it had acknowledged entries.
  That case was seen in the design and dismissed as too unlikely. 4,950 seeds and the scripted tests passed, and an independent review reproduced the loss.
- **Clients switched at once.** Two thirds of the requests met cold code and empty caches, and 1,446 were refused. The shift now takes 20 s.
- **The balancer evened out the sizes** of full and empty shards, and broke the cells. It now waits for the redistribution.
- **Which contexts were placed by hash** is stored nowhere. One in 12 of the students with a single department is beside it by chance, and one in 12 of the sections hashes to its department's shard. The plan decides by class.

## Measured
3 nodes of one loop grew to 9 under `opening` at 5,000/s, with the full catalog, on 11 shared cores at a load average of 60 to 90, over loopback. The sync time was not recorded. One run each.

| clients | refused | p99 in the worst second | duration of the moves |
| --- | --- | --- | --- |
| switch at once | 1,446 | over 600 ms before the refusals | 50 s for 288,451 contexts |
| shift over 20 s | 0 | 404 ms | 52 s for the first 268,579 |

The second history passed the checker. Its backup restored onto 3 nodes with an equal export.

## What stands in the way
- An added shard still needs `tenure recover` if its founder is lost before the cluster is finalized at version 8, or if the metadata group is recovered while the shard is proposed.
- The rate of a cluster that grew from 3 to 40 machines, against one founded on 40, is not part of these measurements.
- Nodes that join one by one get no cells: in the model, 3 nodes grow to 40 with 66 shards, 145 replica moves, and 5 to 10 peers each.
- A node fetches an uncached context through the directory, which takes two round trips and loads the founding's shards. It could ask the default shard first, for classes that live there.
- Keyed calls are coordinated on the founding's shards.
- A department above 50,000 units stays, so with 4 million students all of them would.
- `Redistribution` is a mover beside the `MoveQueue`, whose batches of 16 would be four times as many events.
