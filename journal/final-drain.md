# A drain is final for a data directory

## Problem
`recover --shard metadata` continues from the newest map of the nodes that answer. If none of them had seen a drain, the recovered map listed the drained node as active. When that node returned,
it installed the map, whose version is higher, and served again, although `drain` had said that its data could be deleted. `DrainedNodeRejoinTest` had this as an expected failure.

## Rule
A node that installs a map without itself, of the same generation as one that listed it, stores a flag in the same write. Its reports carry the flag under every later map, and the controller then marks all
its loops as draining. `drain` waits until each drained node that answers has installed such a map.

| option | verdict |
| --- | --- |
| A list of drained nodes in the map | It is lost with the map |
| A file of its own for the flag | A second write, and a crash could separate it from the map |
| Refuse to start from a drained directory | The recovered map would keep the node as an active member that is down |
| Report only the state `DRAINING`, for each loop | A crash can leave the flag on some loops only. The controller would then drain and reactivate a loop in turn, or never remove the node |
| `drain` waits for the flag without a limit | A node with a failed disk answers, cannot store it, and is the usual reason for a drain. After 10 s the command says so, and succeeds |

## Cost
126 lines of the product were added, and 32 removed. A node that was down for its drain, and first sees a later generation, still needs the comparison with the recovered map's version.
The map file has version 3. The node is listed as active from the recovery until its first report.

**Test.** `DrainedNodeRejoinTest.drainThatTheSurvivorMissedIsNotUndone`.
