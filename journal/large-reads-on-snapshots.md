# Large reads run on snapshots, behind gates

[Writers at gates](writers-at-gates.md) supersedes the outranking of writers, the fallback and the explanation of the 44 ms. [Huge reads](huge-reads.md) supersedes the first run of the largest reads.

**Problem.** A large read took shared access to thousands of contexts, found its plan stale, and ran again while it held them. Readers overlapped, so writers never got in.
On 40 nodes at 20,000 requests/s, 94 audits a second had 77% of all requests refused, with the machine mostly idle.

**Rule.** A run on a worker reads a snapshot, and counts if it wrote nothing and no writer held what it read. Otherwise a gate drains those writers for another run.
[The protocol](../docs/protocol.md#large-reads) has the rules. One shard is the special case of several, and uses the same classes.

## Measurements

| load | reads take access | on snapshots |
| --- | --- | --- |
| `administration`, `ownership`: 40 nodes on 32 cores, loopback, sync 1 ms, steal 0.1 cores, 20,000/s for 8 s; one run each | 57,162 of 160,000 refused, p50 419 ms (e706e061, unchecked) | none refused, p50 9.1 ms, **p99 43.9 ms** (2a9707ae, checked) |
| `general_education`, likewise | 3,793 refused | 3,668 refused: no gain. The change to flow control removed those |
| `LargeReadLoadTest`, in simulated time, `ownership`: p99 of transfers | 627 ms, 2,444 of 8,000 refused | 14 ms, none |
| the same, `scatter` | 405 ms, 430 refused | 13 ms, none |
| One report over 60,000 students among 16,000 writes; 3 nodes on a saturated machine, so counts only | 4,183 and 3,201 writes refused, and the report too | nothing refused in four runs |

**The target of 30 ms is missed.** In the first row, 9,575 of 20,549 writers that met a gate waited over 8 ms and were outranked. The likely cause is that a holder needs another 8 ms to yield, which was not isolated.

**`administration` under `scatter` is not shown to work.** The only run had 3 nodes at 5,000/s on a machine with twice as many busy threads as cores, and no baseline. Its history passed the check, but 15,038 of 40,011 requests were refused.
311 of 888 gates timed out, and 65 of 148 cuts were void. Under `ownership` the same trace had refusals only in its warm-up (2,938), and 21 of 193 gates timed out.
A cut waits for its slowest shard, and a gate that has timed out pauses the writers for 100 ms to no purpose.

## Options

| option | verdict |
| --- | --- |
| Gates as a state of the contexts' queues | Not built. A gated writer would hold its earlier contexts on the shard, and so delay the drain. It waits before any of its requests enters the table |
| Take a second snapshot once all shards have drained, and track the writes since the drain apart from it | One snapshot, opened at the drain, does both: its images name the written contexts |
| Let instant commits pass a drained gate | Safe, but a report over all students would nearly always be void |
| Gate whole shards, and send no contexts | Audits of different departments would keep every shard closed (argued). Sorted hashes take a few bytes for each context, and a collision only delays a writer or repeats a read |
| Pace the gates at each participant | Shards would close at different times, and lengthen each other's pauses (argued). The coordinator paces |
| A gate's timeout ends the read | No cut could succeed over slow links. Safety does not depend on the gate, so the timeout only opens it |
| A run that reads the time takes access | Unnecessary. Its time is chosen after the snapshot, beyond the latest time of each shard, which is what a prepare would check |
| Validate the first run's guards against the snapshots | Saves the second run only if nothing has changed, which is not the case that matters |

## Costs

- A large read of several shards runs twice, and fetches all that it reads. A call that is repeated within 10 s runs once. On the saturated machine a cold report over 60,000 students took 5.2 and 5.6 s, against a timeout of 6 s, and a repeated one 1.1 to 2.4 s.
- While a snapshot is open, each write of its shard also reads and stores a before-image.
- No code was removed: taking access remains for writers, small reads and the fallback. The package `read` is new.

## Tests, and what was wrong at first

`SnapshotReadTest` and `SnapshotCutTest` script each trap. Removing each of 13 rules, in groups, failed the expected test, with one exception: letting a call join after the snapshot.
In that test the late call's first run was valid, so it never asked to join. It now has a pending writer, and fails without the rule.

The first version gave up on snapshots after any ordinary plan. A read that was small only on a stale cache then took access when it turned out to be large.

Seeds 1 to 250 and 1,001 to 1,300 of the new workload `reports` passed, and 300 fresh seeds of each of four other workloads. They preceded late effects.
