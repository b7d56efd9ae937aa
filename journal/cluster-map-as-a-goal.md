# The cluster map is a goal, and the controller polls

## Problem

Replicas must move under load and be rebuilt after a loss, while shards keep serving and failing over
without the metadata group, and no node's background work may grow with the cluster.

## Options

These were compared on paper; only the chosen ones were built.

| question | rejected | chosen, and why |
| --- | --- | --- |
| who drives a move | the controller sends add, promote and remove steps | the map states the intended replicas, and whichever node leads the shard works toward them; no operation is left half done when either leader changes |
| liveness | every node sends heartbeats to the metadata leader: 400 per second at 400 nodes | the leader polls at a fixed rate, so a pass takes 4 s at 40 nodes and 34 s at 400 (computed); rebuilding waits 60 s anyway, and failover does not depend on it |
| distribution | broadcast each version | push to the affected nodes, compare versions with one peer per second and in each poll |
| metadata entries | typed commands | each entry is the whole map, so the state machine is one comparison of versions |
| replica sets | a ring: 4 peers per node | cells of three: 2 peers, so all of a node's appends and acknowledgments share two connections, and half as many pairs of nodes hold a majority of some shard |

A replica deletes its data only when the map drops it, which happens only after the shard's leader has
reported the new membership as committed. A node acts on a map only once that is durable. Otherwise it
could become a voter, restart with the previous map, and delete that replica.

## That deletion rule was wrong

`graph` seed 3943 at f48d19a ended with an empty voter and no leader. Printing each map installation, membership and
deletion of the shard gave the cause:

| map | replicas | what happened |
| --- | --- | --- |
| 6, 7 | 3, 1, 4; node 0 retiring | Node 0 is removed from the group, and keeps its data |
| 8 | 3, 1, 4 | Node 0 starts to write this map to a slow disk |
| 9 | 0, 1, 4 | The leader adds node 0's old replica and promotes it, within milliseconds |
| | | Node 0, still on map 7, and node 3, on map 9, each believe that they must leave. They hand over 18 times |
| | | Node 0 installs map 8 and deletes a voter. Node 1 is lost, so two of four voters remain |

**Wrong guesses.** We first suspected a leader with a stale map. Here the leader's map was the newest, and the deleting
node's was stale. The first patch kept a replica while it was a voter that heard a leader. It failed because the deletion
fell between two handovers, and it was no proof anyway. We also reported that no data could be lost, since none was in
that seed. But the deletion is a disk loss that no fault caused. `lateMapDoesNotDeleteAReplicaThatIsAVoterAgain` commits an
increment on that replica and the leader, and then wipes the leader's disk alone: **the old code read 0 instead of 1.**

The suspected bug existed too. The controller dropped a replica once every *responsive* replica had the new assignment.
A silent one could be elected and undo the move, toward a replica whose deletion was already ordered
(`leaderWithAStaleMapDoesNotUndoAMove`).

| option | verdict |
| --- | --- |
| Keep a replica while it is a voter that hears a leader | Built; the seed still failed |
| Keep a replica while its own log lists it | A removed member is never sent its removal, so nothing would be deleted |
| Reassign a node only after it confirms the deletion | A failed node never confirms, so the map would keep a list of them; stale leaders remain |
| Give each incarnation of a replica an id | Correct, but every Raft message carries it, and stale leaders remain |
| **Record the assignment's version in each membership** | Chosen. The log orders goals, so it covers both bugs. It costs one entry for an assignment that changes no member |

A forced recovery of the metadata group can lose map versions that a shard has recorded. The controller then raises
that assignment's version, once per sweep, until the shard accepts it.

## Founding

The first design gave each founder a durable token, to tell a first start from a wiped disk. An old
copy of the disk would hold the token too, and replication already makes an empty replica ask all the
others, so the token was dropped. One case remained: if every replica of a shard is wiped, they would
agree that the shard is new and serve it empty. So an assignment permits founding only until the
controller has first seen its leader. Afterwards such a shard refuses work until an operator forces it.

## Measured

Idle traffic in the simulator, over 12 simulated seconds, Raft heartbeats included:

| nodes | messages sent by the quietest node | by the busiest |
| --- | --- | --- |
| 12 | 1,221 | 1,576 |
| 120 | 1,213 | 1,594 |

In 1,080 simulated drains of a six-node cluster under load, one node lost power during the move and then
restarted, came back wiped, or stayed down. Every drain finished, and every request committed once,
within 1 s.

On real processes, `opening` at scale 0.05 ran at 500 requests/s for 110 s under `ownership`, while 4
nodes grew to 8, restarted in turn and drained to 6. The 32 cores were shared with other work, and all
traffic was on loopback; sync time was not recorded.

| load average | checker | refused or unknown | p50 | p99 | p99 in the worst second |
| --- | --- | --- | --- | --- | --- |
| about 90; the drain began after the load ended | passed | 0 | 7.3 ms | 1,454 ms | 2,684 ms |
| 45, falling to 17 | passed | 0 | 4.2 ms | 28 ms | 225 ms |

In the second run, 9 of 111 seconds had a p99 over 100 ms. Most fall just after new nodes joined or
about 10 s after a restart, when a fresh JVM first leads a shard. Cold code is the suspected cause, and
was not confirmed.

## What went wrong

A simulated cluster grows from 4 to 8 nodes, restarts each, and drains to 5, at 100 requests/s.

- **Handovers that cost an election.** In at least 10 of 108 seeds one request took 280 to 400 ms. The first guess
  was a stopping node that had just been handed a shard. That race exists, and the node now repeats its
  handover, but those seeds failed after that fix. A trace showed a leader resigning in favor of
  a replica promoted a millisecond earlier, which did not campaign. The second guess, that it was still
  loading its snapshot, again left at least 10 failing. It had not yet been verified under the
  old-disk rule. A follower now reports both states, and is neither promoted nor handed a shard in
  them. Of 120 seeds, one then had a request over 100 ms: 103 ms, sent 2 ms before a handover.
  The test's bound was raised to 200 ms, which hid a defect. The old leader cannot answer a request that
  it has logged, so a client with no other traffic to the shard waited for its 100 ms suspicion timeout.
  A leader that steps down now notifies such clients, and the bound is 100 ms again.
- **Two handovers per move.** A leaving leader handed over to any remaining voter, which later handed
  over to the preferred one. It now tries the preferred one first.
- **A client that knew only dead nodes.** The router fetched a map only when a leader was suspected. A
  client of a one-node cluster that grew to three never learned of the others, and was stranded when the
  first node died. Clients now check the version every 5 s.
- **The wrong survivor.** Forced recovery first kept the replica with the highest commit index. That
  index can be stale after a restart, so it could discard the only replica with an acknowledged entry. It
  now compares the term and index of the last entry, as an election does. Found by reading, not by a test.
