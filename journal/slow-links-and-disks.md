# Slow links and slow disks

## Problem
Replication treated *late* as *lost*, in five places. Each was reproduced on three real nodes in network namespaces.

| input | 7e05279 | cause |
| --- | --- | --- |
| A follower 120 MiB behind, 12 MiB/s link, 3 MiB/s of writes | one snapshot after another | The leader kept extra entries only until the last chunk was acknowledged, and then evicted those that the follower needed next |
| A follower returns after 15 s | 302 MiB sent for 22 | One loss rejects every append in flight. Each tick accepted one more of those stale rejections, and sent the 2 MiB window again |
| A rebuild at 5 Mbit/s | never ends | Unacknowledged chunks were resent every 200 ms, behind their own first copies |
| One write of 4 MiB at 100 Mbit/s | 644 elections, no commit | No whole message arrived for 0.7 s |
| Syncs of 1.2 s | no leader after 40 s | A campaign lasts 1.6 s at most and needs up to four syncs. A stalled candidate also stopped sending, so its voters campaigned against it |
| A proxy stops forwarding | never replaced | The proxy acknowledges TCP segments, so `TCP_USER_TIMEOUT` never fires |

## Options for heartbeats behind data
| option | verdict |
| --- | --- |
| A second connection for heartbeats | Argued only. It doubles the connections, and shares the bottleneck's queue: bulk TCP fills that, so a heartbeat is dropped and waits 200 ms for its retransmission. An empty append that overtakes data is also rejected, so it needs a message of its own |
| Fragments with priorities on one connection | Argued only. It needs `TCP_NOTSENT_LOWAT` and reassembly, on the path of every event |
| **A message that is still arriving counts as a heartbeat** | Built. It costs one clock read when a read ends inside a frame |

The chosen rule has one gap: a node that has stopped leading, but keeps its link saturated, looks alive. Its own pre-vote now tells its followers.
Requests and prepares still queue behind bulk data on a slow link.

## Options for loss
"Resend only on a new connection" needs the protocol to know about connections, which the simulator's network does not have: it drops single messages.
A probe behind the data finds a loss on any network that mostly keeps order, and reordering costs only a duplicate. Appends already had one, in the empty
append of each tick. Snapshots got `SnapshotProbe`. A generation number in each append would identify stale rejections exactly; waiting for the probe's
acknowledgment does the same with no new field.

## Slow syncs
A longer timeout would slow every failover. Instead the timer stops while the replica's own term or vote is syncing, and a voter that is still syncing says so.
That exposed a second loop: a leader hands over when its sync is 500 ms late, and a slow follower looks healthy for the first 500 ms of each of its own syncs.
A follower is now a successor only after 5 s without a stall.

## Results
Single runs on 32 shared cores, with a load average of about 40 from other work.

| input | result |
| --- | --- |
| 120 MiB behind | caught up in 18 s with one snapshot of the shard; 168 MiB received |
| returns after 15 s, three times | 13, 13 and 14 MiB received; 21 s of its usual traffic are 17 MiB |
| 6 MiB at 5 Mbit/s | ready after 19 s; 7 MiB on the link |
| five writes of 4 MiB | all committed, the last two in 0.6 and 0.7 s; no election |
| syncs of 1.2 s, and a node killed | first commits after 3.1 to 10.0 s |
| the stalled proxy | served again after 3.9 s |

A wrong guess in the tests: the first simulated test of the returning follower passed without the fix, because a healed partition alone leaves nothing in flight.
It takes a loss inside a full window: 22 MiB were then sent for 8 without the probe.
