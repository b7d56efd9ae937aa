# Several event loops in a node

## Problem
A node was one thread. Three nodes on 32 cores sustained under 30,000 requests/s and left 26 cores idle, and using a large machine meant
starting many JVMs on it, each with its own heap, compiler and warm-up.

All timings here are unchecked profiling runs on 32 shared cores with a load average of 30 to 50. Only the counts mean much.

## A loop is a member
| option | verdict |
| --- | --- |
| Threads that share a node's shards, store and cache | Every protocol class is a single-threaded state machine, and a run needs an atomic view. It would need locks on every path, and the simulator could not explore them |
| A thread for each stage: network, Raft, events | The hot shard's stages would gain, but each event would cross threads several times, and the ceiling is the number of stages |
| **A complete `Node` on each loop** | No protocol class changes. The balancer spreads shards over loops as it did over nodes |

`Address` got a loop index in the bits above the port, so loop 0 encodes as before and a format 1 directory is a node of one loop.
Loop 0 joins, and is polled, for its process: its messages carry the loop count, and the controller lists the rest. That one rule covers founding, joining,
added loops, and an emptied node that returns with fewer, whose missing loops are drained.

## One port
Superseded by [one connection for each pair of processes](packets.md).

The loop that owns a connection must do its I/O, and one port is all that firewalls and descriptors know.

- `SO_REUSEPORT` picks a loop by hash, not by destination.
- Naming the loop in the handshake would run every TLS handshake of the process on the accepting loop.
- **One byte before TLS** names the loop, and the acceptor moves the socket to it. The handshake's signature covers the address, so the byte needs no protection.

Loops of one process pass each iteration's frames as one array through the other's task queue.

## Two replicas never share a process
The map's `Assignment` refuses such a list, so no planner can produce one. The hard case is a replica that moves between two loops of one node, which is the only
move there is when three nodes add loops. Call the voters A0, B and C, and the destination A1.

| steps | flaw |
| --- | --- |
| The usual: add A1, remove A0 | With four voters, three are a majority. Losing node A in between stops the shard for good |
| Let A1 catch up, remove A0, promote A1 | Built first, since voters then never share a process and the gap seemed to be one round trip. Losing B or C in the gap stops the shard for good |
| **The usual steps, with majorities counted in processes** | None found |

The second was wrong about the gap: a node that has just died still looks available, so the gap includes the failure detector's delay. The seeded scenarios hit it once in their
first 3,000 runs (`lists`, seed 328), with voters {B, C} and C lost. In the third, a process votes only if all its voters do. The majorities of {A0, A1, B, C} are then
{B, C}, {A0, A1, B} and {A0, A1, C}, which is exactly Raft's joint consensus of the two ends, without a second kind of membership entry. It also needs no exception for groups of one or two. The
shortcuts of disk recovery require an odd number of voters, so they are off in that state, and their argument holds on either side of it.

## What is shared
| what | choice | why |
| --- | --- | --- |
| Storage limit, request and event memory, unread replies | One limit. A loop publishes its part in steps of 64 KiB | Divided, an upgraded node that adds loops would be over its limit at once, and one large shard would fit in an eighth of the heap |
| Cache, pinned units, client connections | Divided | Each loop needs its own, and a shared count would be written on every fetch |
| Application classes | Shared, with a `VersionedRunner` for each loop | One runner would alternate between two versions while any loop's replica lags |
| Degradation | By process, from its worst loop. Links are matched per loop first | Two unrelated silences, in opposite directions, would otherwise look like one cut link |
| Clock median | One reading for each process | A node with six loops would outvote two with one |

## The hot loop
The controller's rates are medians of at least four windows of 5 s, so a loop kept its second shard for the first 20 s of an opening. A loop now reports a shard that has had 2,000 messages
per second, and three times the rest of the loop, for two seconds. The controller takes that as the shard's least rate for five windows, and runs the ordinary balancer for that loop. Handing over directly,
without telling the controller the rate, would flap: the balancer would see one shard against three and hand it back.

In the simulator's test of CPU overload, the handover raised the goodput of a saturated counter from at most 4,400 to 4,763 events/s. That test's fixed capacity therefore needs the balancer off.

Follower replicas stay on a hot loop. Moving them copies data at the moment of the highest load, and the replica balancer would need rates too.

Lock profiling of a node with 8 loops at 60,000/s found no contended lock on any loop.

## JVM options
The options had been chosen for 40 JVMs on 32 cores. To cancel the machine's load, two clusters of 3 nodes with one loop ran at the same time, each at 12,000 requests/s for 40 s, with the AOT
cache. Loop user CPU in µs per event is the mean of four samples. Rows are separate pairs, so only the figures within a row compare.

| first | second | user CPU | C2's CPU s per node |
| --- | --- | --- | --- |
| as they were | default inlining | 160, 155 | 9.3, 13.1 |
| as they were | default inlining and loop optimization | 158, 151 | 9.7, 15.2 |
| with speculation | the same, with default inlining and loop optimization | 143, 133 | 8.7, 17.5 |
| default inlining and loop optimization | the same, with speculation | 144, 135 | 14.9, 17.9 |

A node with 4 or more cores gets the default inlining and loop optimization, for 4 to 7%, and four compiler threads. It pays the compiler once for all its loops. The count of cores decides, and not
that of loops, because the launcher cannot know the latter without repeating the node's rule. Speculation would save 7% more. It stays off, since its cost is deoptimization in an application's first
second, which this machine was too busy to measure.

At 60,000 requests/s, eight loops in the 768 MiB of one collected 140 times in a run. The initial heap now grows by 256 MiB for each further loop, which lengthens a start by the time to touch it.
A young collection of 400 MiB copied 29 MB. A sample of the live allocations showed mostly new slabs of the growing stores, so a larger young generation makes pauses rarer but not shorter. The collector gets a thread for each of the node's cores.

`cluster start` waited for the warm-up from 16 nodes on, and now counts loops. On 3 nodes of 8 loops, one checked run each at 12,000/s, the compilations during the replay fell from 12,208 to 5,582, and the p99 of
its first three seconds from 18, 53 and 29 ms to 11, 17 and 15. The start took 17 s instead of about 4.

## What loops cost
3 nodes of 8 loops behave as 24 nodes do: little batches at a low rate. Per event, on a tmpfs:

| offered rate | loop CPU, user + kernel, µs | socket writes | syncs |
| --- | --- | --- | --- |
| 12,000/s | 322 + 135 | 5.8 | 1.5 |
| 60,000/s, of which a third was refused, with loops waiting 40% of the time for a core | 111 + 11 | 0.5 | 0.04 |

A shared log would divide the syncs by the loop count. It was not built: it makes the loops share their most contended state.

## One hot context, against the first release
64 closed-loop clients pay one seller, whose revenue is a record. On 3 nodes that [seemed half as fast](library-calls.md) as in 7e05279. The counts at 9f7f50c, per event:

| | shards | hand-downs | fetches | runs | messages | socket writes | syncs | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7e05279 | 6 | 0.83 | 0 | 2.7 | 5.6 to 5.9 | 0.9 to 1.2 | 0.26 to 0.31 | 150 to 310 |
| one loop | 6 | 0.83 | 0 | 2.7 | 4.4 to 5.9 | 1.0 to 1.2 | 0.14 to 0.22 | 160 to 360 |
| 8 loops | 48 | 0.98 | 0 | 3.0 | 9.0 to 9.3 | 5.0 to 5.3 | 1.5 | 670 to 1,040 |

**The additional messages come from the loop count**, not from commit notices, the cache or the handed slices. A buyer is on another shard than the seller in 47 cases of 48 instead of 5 of 6,
and 64 events in flight leave about one to each shard, so entries, writes and syncs are rarely shared. The seller's shard runs on one loop either way, so the other loops add no capacity. Nothing was changed.

The factor of two did not repeat on 32 cores, in one unchecked run each at load averages of 45 to 67: 8,100 to 9,300/s for 7e05279, 10,000 to 14,300/s with one loop, and 8,100 to 10,200/s with 8.
Confined to 8 cores that other work shared, three alternations gave these medians:

| load average | 7e05279 | one loop | 8 loops |
| --- | --- | --- | --- |
| 37 to 53 | 8,500 | 8,100 | 6,800 |
| 30 to 83 | 8,900 | 4,200 | 1,300 |
| 68 to 83 | 6,100 | 5,000 | 1,300 |

The last two runs with 8 loops are left out of the first table: they had 12 to 16 messages and 2 to 4.6 ms of CPU per event. So loops degrade badly when the cores that a node counts on are not there.
One loop was also 8% and 34% slower than 7e05279 when both ran at once on those cores, from a cold start. That is not explained. Without the [pacer's](pacing.md) term for the core wait, it gained only 1% and 8%.

`scenario bank tpcc large-collection convoy --nodes 3 --rate 4000 --seconds 5`, once each, on the same 8 cores, over loopback, with syncs of 0.2 to 0.5 ms. Every check passed, and nothing was refused. Times are p50 and p99 in ms, and CPU in µs per request.

| scenario | 7e05279 | one loop | 8 loops |
| --- | --- | --- | --- |
| `bank` | 1.5, 4.6; 671 | 1.5, 3.5; 630 | 2.8, 11.2; 1,783 |
| `tpcc` | 1.4, 5.4; 704 | 1.6, 8.5; 595 | 1.7, 5.2; 1,249 |
| `large-collection` | 0.8, 1.4; 416 | 1.2, 2.7; 377 | 1.2, 6.8; 454 |
| `convoy` | 1.6, 3.5; 648 | 2.6, 4.9; 474 | 6.3, 18.7; 1,281 |

Two repeats of `convoy` on a busier machine reversed its order: a p50 of 5.7 and 4.0 ms for 7e05279, and 3.3 ms twice with one loop.
