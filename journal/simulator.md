# The simulator: what it found, and what it failed to find

## Problem
The four guarantees have to hold under every combination of faults, and a failing run has to replay. The simulator
runs the real `Node` and the real client in one thread. The question was where to spend its CPU time.

## Decisions
| choice | alternative | reason |
| --- | --- | --- |
| Short, contended bursts, with faults starting inside them | Steady traffic | An event takes a few ms and a failover 400 ms, so most steady traffic would be far from any fault |
| Each seed enables a few kinds of fault | All kinds in every seed | The worst bug below needs the same fault three times on one node |
| A search for a serial order, against a model | Invariants on the final state | It also checks every read and every rejection, such as a refused cycle. It limits a seed to ten sessions |
| Real outcome retention; some seeds idle for 10 simulated minutes | A shorter epoch | The client's bound on an epoch's age would no longer hold, so correct look-ups would report `expired` |

A seed has about 200 operations. A profile of `lists` was flat: the largest single method, the task queue, took 3%.
So we did not optimize the simulator. The trace hashes of 150 seeds of each workload were equal in two JVMs with
different identity hash functions and thread counts.

## Passing seeds meant less than we guessed
The first version passed 20,000 seeds, and its counters showed that every recovery path had run. We took that for
coverage. Then we removed 26 safety rules, one at a time, and ran 500 seeds each: **13 removals passed**. A path that runs
is not the race that the path exists for. We changed the faults in two steps:

- **B**: delay and duplicate by message type, for a whole seed; slow disks; leader handovers, which take milliseconds; bursts that
  start at an election; a damaged disk combined with one lagging and one cut-off replica.
- **C**: keep routing messages to a deposed leader. Routers learn of a new leader so quickly that the old one was hardly ever
  asked. For stale reads it must get reads only, since one write that cannot commit blocks every later read.

Failing seeds of 500. An empty cell was not run again.

| rule removed | first | B | C |
| --- | --- | --- | --- |
| Retries and look-ups log their outcome | 491 | | |
| A grant is durable before it is answered | 169 | | |
| A leader commits in its own term before it serves | 47 | | |
| Acknowledged requests are not admitted again | 43 | | |
| Effects are durable before "applied" | 28 | | |
| Escrow counts pending deltas | 17 | | |
| Votes compare logs | 16 | | |
| Requests below the watermark are not admitted | 7 | | |
| Writers recall standing access | 6 | | |
| A deposed leader undoes uncommitted writes | 6 | 51 | |
| One vote per term | 1 | | |
| A recovering replica withholds its vote | 1 | 8 | |
| A follower syncs before it acknowledges | 1 | 0 | |
| Late prepares are ignored | 0 | 68 | |
| A commit names its grant | 0 | 34 | |
| Late releases are ignored | 0 | 32 | |
| The boot marker is checked | 0 | 9 | |
| A read checks that its access was held throughout | 0 | 3 | |
| A leader counts only what it has synced | 0 | 2 | |
| A deposed participant does not answer "applied" | 0 | 0 | 4 |
| A deposed coordinator does not answer "aborted" | 0 | 0 | 3 |
| Reads confirm the term | 0 | 0 | 4 of 1,000 |
| The client ignores an unlogged outcome while another copy is live | 0 | 0 | 3, on `registration` instead of `lists` |
| No unlogged answer while an attempt holds the outcome unit | 0 | 0 | 0 |
| A stored outcome is answered only once it is committed | 0 | 0 | 0 |
| Escrow keeps the guards of earlier holders | 0 | 0 | 0 |

Random seeds give no evidence for the last three, and little for any row below ten. Those rules depend on scripted tests.

## Bugs found
**A boot marker proved the wrong disk, and a committed entry was lost.** 3 of 100,000 seeds, with the faults of step C.
The marker holds a frame's number and chained checksum, which we believed to identify a history. But a node that starts
twice from the same old copy writes the same first frame both times. If it crashes after that frame in the second history,
and then gets a later copy from the first history, the marker matches. The replica then voted with its old term and log,
and two leaders committed different entries at one index. The seeds failed only the progress check: the diverged replicas
rejected appends forever. Each start now logs a random number.
`bootMarkerOfOneRestartDoesNotProveAnotherRestartFromTheSameCopy` fails without it. After the fix, 25,000 seeds each of `timers`
and `registration` passed.

**A full cache starved events.** 78 of the first 800 seeds failed the progress check, with a cache of 4 KiB in those that we examined.
A run is repeated after each fetch, and each fetch evicted what the one before had brought, so no run completed and a
healthy cluster refused the event at its deadline. With a real cache, a footprint larger than the cache would do the same. What is
fetched for an event is now pinned until the event ends. The first fix left out corrected headers, which one later seed of 1,000
showed: an event that created an existing id lost the correction each time, and assumed again that the id was free.

**A storm of hand-downs.** One `graph` seed of the first 1,000 did not finish in a minute. A shard that disagrees about a
context's home declines a hand-down, and every such answer, duplicates included, made the sender plan and hand down again.
A request that is declined four times is now coordinated where it was admitted.

**Two corrections erased each other.** 1 of 6,000 `graph` seeds. An event created an id that existed on the shard where the new
context would go. The home's correction dropped the directory's, so every plan assumed that the id was free. A corrected
header now implies its directory entry.

**A late map deleted a voter's replica.** `graph` seed 3943 at commit 9b29537, the only failure in 100,000 seeds. It left a
shard without a leader, and could lose an acknowledged event. See [cluster-map-as-a-goal.md](cluster-map-as-a-goal.md).

**One false alarm.** Replicas differed in 16 of 200 `registration` seeds. The checker compared them while the leader had
writes that it appends lazily. It now waits until no log has grown for 200 ms.

## A seed that exhausted the checker

With the product code of 5425cd4, seeds 1 to 40,000 of the four workloads passed, except seed 34727 of `graph`: the checker found no serial order within 2,000,000 states.
With a limit of 40,000,000 it found one, so that history is serializable too.

## The cost of a sweep
Measured around 56b3f2dc on a shared machine at a load average of 40 to 110, as CPU time of the whole JVM, one run each.

| workload | core-seconds per seed in a run of 400 | in a run of 2,000 |
| --- | --- | --- |
| `graph`, `quotas`, `registration`, `messages` | 0.49 to 0.64 | 0.21 to 0.31 |
| `reports` | 0.86 | 0.42 |
| `huge-reports` | 3.0 | not run |

Compilation takes about 100 core-seconds in each JVM, so a sweep should use one JVM for each workload. The profile is flat: its top item, the task queue, has 6%.
Huge pages with compact object headers gained nothing (338 against 339 core-seconds for 1,200 seeds). That comparison showed that a trace depended on `-Xmx`, through the nodes' default heap; 0989d856 fixes that size.

`quotas` 5303345 exhausted the 2 million states of the search for a serial order, although one exists. Since 3c323110 a rejected operation is ordered as soon as it fits, without alternatives.
