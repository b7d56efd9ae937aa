# Separate machines

The first runs off loopback, on virtual machines with TLS. The current figures are in docs/separate-machines.md.
Nearly every configuration ran once, and up to four clusters ran at the same time, probably on shared hosts. One run at
10,000/s had a p99 of 72 ms on machines that had given 37 ms at 20,000/s, so a factor of two means nothing here.

## Packets were the cost, and not round trips

TLS worked at once. But 20,000/s on 40 machines of 2 cores had a median of 40 to 60 ms, at a round trip of 2 ms.
The machines were 80% busy, half of that time in the kernel. A node's JVM used 0.5 cores, and the user-space tunnel that
carries the machine's traffic 0.7, for 16,000 packets/s. An ICMP round trip under that load had a p99 of 19 to 35 ms.

| commit | cores | placement | change | p50 ms | p99 ms | refused |
| --- | --- | --- | --- | --- | --- | --- |
| 1aa9f56 | 2 | ownership | | 40 | 3,322 | 29,478 |
| 1aa9f56 | 2 | ownership | batching delay 2 ms | 46 | 167 | 0 |
| 1aa9f56 | 2 | scatter | batching delay 4 ms | 65 | 130 | 0 |
| 6c7c22f | 2 | ownership | CUBIC | 39 | 3,684 | 20,786 |
| 6c7c22f | 2 | scatter | CUBIC, commit notices delayed by 20 ms | 62 | 157 | 0 |
| 6c7c22f | 4 | ownership | CUBIC | 22 | 85 | 0 |
| 9732753 | 2 | ownership | read-ahead | 30 | 1,868 | 4,717 |
| 9732753 | 4 | ownership | read-ahead | 17 | 37 | 0 |
| 9732753 | 4 | ownership | read-ahead, batching delay 1 ms | 23 | 46 | 0 |

- **Wrong guess:** the kernels use BBR, which paces thin streams. CUBIC changed nothing, and was not kept.
- **The unneeded round trips were fetches.** Each of 40 nodes has to meet each of 30,000 sections, so half of all events
  missed the cache: 711,000 fetches in 700,000 events. Read-ahead cut that to 14,000.
- **More machines do not help the hot shard.** Its leader gets 32% of the events. With more peers, fewer of their prepares
  share a packet: at 1aa9f56, 20 machines refused nothing at 20,000/s and 40 did. 400 nodes refuse some even at 10,000/s.
  Only a design that combines prepares on the way, or gives coordinators a share of the counter, would change that. Neither was tried.

## A restarted node stalled for a second

A rolling restart had a second with a p99 of 0.4 to 1.7 s for more than half of the nodes. The handover on SIGTERM looked
guilty, but the first spike came 13 s after the first restarted node was ready, when it got its shards back. A follower has two or
three peers, and a leader needs all 39, so a new JVM did 37 mutual TLS handshakes at once on its event loop.

With TLS, a node now connects to up to 64 others once it is ready, one every 100 ms. Of six restarts on 40 machines, one then had a second
above 100 ms (827 ms). On one machine with 30 nodes, the worst second fell from 178 to 80 ms and from 736 to 186 ms. Other
commits lie between the compared versions, a larger young generation among them, so the gain of this change alone is not isolated.

In these runs, the hot shard also went back to its restarted node after 10 s, when that JVM had compiled none of a leader's code.
See [jvm-options.md](jvm-options.md#compiling-a-leaders-code-before-the-node-leads).

## Bugs that only these runs found

The run on 200 nodes passed at its third try.

- **A node exited during an import** on 200 nodes, twice (fixed in 8720442). A run waited for a worker, the node lost the shard's leadership, and the read of the
  application version threw a cache miss, which nothing caught. The seeded scenarios use a runner without versions.
- **A long replay could not resolve its unknown outcomes.** It looked them up only after the run, and 845 of 966 had expired
  in the ten minutes since a power loss. That run failed. The load driver now also looks them up during the run (e761f9c).

## Resident memory rose for 30 minutes, without a leak

It rose by 1.6 MiB a minute on average. The collector's log of one node showed no old collection in 20 minutes, because the heap was far below its limit. Forced
collections on three nodes, in minutes 22, 25, 27 and 29, left 52.4, 53.3, 54.1, 54.2; 54.7, 54.6, 54.8, 54.8; and 52.7, 53.1, 52.9, 53.1 MiB.
The first series would also fit a leak of 0.3 MiB a minute. Its number of objects fell, and the other two are flat.

The `opening` generator saturates after 7 million requests, so long traces alternate 60 s of it with its inverse. That has a flaw: after an
outage, the inverses of the refused requests are rejected. Up to 89% of a second's requests were, which lightened the load on the replaced machines.

## Failing seeds

| commit | seeds | failures, all of progress |
| --- | --- | --- |
| 1aa9f56 | 400,000 | 4 in `lists`: two shards handed an event back and forth after a context had moved |
| 8720442 | 100,800 | 2 in `graph` that created a member and reached the deadline, which pass since fbeb40e; and seed 3943 |
| f48d19a | 100,000 | `graph` seed 3943, [since fixed](cluster-map-as-a-goal.md#that-deletion-rule-was-wrong) |

## Runs without a figure

Four overload runs on even traffic were stopped before their export, so they are unchecked. An import of 20,000 students into 200 nodes with
400 shards on 8 cores failed at a load average of 213; that is the run in which the two nodes exited.

## The second 30-minute run
Resident memory was flat at 8df9e57, which requests an old collection whenever the old generation has grown by a tenth: the mean went from
449.5 to 452.5 MiB, against 287 to 328 MiB before. It is higher because the young generation is larger.

The first start failed on every node. The build had been unpacked in another directory, and a class from the AOT cache has no code source location
once its jar has moved, which `EagerCompilation` assumed. No test runs a moved checkout, and the distribution has no cache.

## After parallel commit
At 2de1e1b, the median at 20,000/s on 40 machines of 4 cores fell from 17–20 ms to 10–15 ms under `ownership`, and from 24–27 ms to 19 ms under
`scatter`. Many other changes lie between those commits, and the versions did not alternate. 20 machines were again better than 40 at every rate
above 20,000/s, except in the median. On 40, a socket write carried 1.4 messages on average at 20,000/s, so packets are probably still the cost.
No batching delay and no `--spread-load` was tried.

- **One partition missed its target.** After a pause of the hot shard's leader, `tenure move leader` was to give the shard back for the next fault.
  That node was still the preferred leader, so the command changed nothing, and the interim leader [retained](rolling-restart.md) the shard. The command
  printed that other node and succeeded. The partition then hit a follower of the hot shard (nothing refused, slowest 0.48 s), and was repeated in a
  new run. Open: the command should fail or repeat its edit in that case.
- **One empty node took 13 s from its start message to readiness,** against 5 s from its launch in the other run. Unexplained. A guess is that a peer's
  connection to the destroyed machine was still in TCP's retransmission backoff.
- The rate steps lasted 15 s, and not the 30 s that define the sustained rate, to save machine time.

## After direct I/O, one pacing rule and the warm-up
The log's I/O, format and recovery had changed, so power loss was repeated. The latency target on 40 machines was a worst second of at most
30 ms, as the median of three runs, and a p99 of at most 25 ms. **Both were missed:** f293151 has medians of 51 and 38 ms.
7e05279 alternated with it on the same machines, and had 92 and 46 ms. Its 32 to 60 ms came from other machines, so only the alternating runs compare.

| run, in order | worst second, ms | p99, ms | syncs | socket writes | fetches | hot leader's mean sync, ms | hot leader's syncs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f293151 | 47 | 38 | 591,000 | 4.69 million | 0 | 1.3 | 7,694 |
| 7e05279 | 62 | 46 | 1,177,000 | 5.34 million | 15,086 | 1.6 | 12,561 |
| f293151 | 51 | 35 | 628,000 | 4.77 million | 0 | 1.4 | 7,318 |
| 7e05279 | 141 | 78 | 1,197,000 | 5.12 million | 16,012 | 2.9 | 6,285 |
| f293151 | 83 | 57 | 628,000 | 4.47 million | 0 | 2.9 | 3,539 |
| 7e05279 | 92 | 46 | 1,184,000 | 5.18 million | 18,820 | 1.9 | 10,002 |

The counts cover the 700,532 requests of a trace, with its warm-up. Syncs halved and fetches are gone, but the median did not move: 15 to 21 ms against 16 to 20 ms.
A request still costs 11 messages and more than 6 socket writes.

- **The hosts were oversubscribed.** Only the third run of f293151 was sampled with `top`. Ten of the 40 machines had over 10% of steal time, and the worst 25 to 30%.
  The hot shard was led by the same machine in all six runs. It had 16 to 19% of steal time, its event loop used 0.65 cores, and the tunnel about 0.85.
  The load generator had 14 to 17%, and the p99 of its send delay, which counts as latency, was 2.7 to 2.8 ms. No node was avoided as degraded.
- **Wrong guess: that one machine explains the miss.** Two more runs moved the hot shard's leader to a replica that had shown 0.4% of steal time. They had worst seconds of
  43 and 65 ms, and p99s of 34 and 45 ms. That machine then had 4 to 10% of steal time. By the end of the second run, the first machine led the shard again.
  Both histories passed. No run used dedicated hosts, so the share of the environment in the miss is unknown.
- **Leaders move during a run.** `placement.leaders_balanced` was 11, 2 and 17 after the runs of f293151, and 17, 13 and 25 after those of 7e05279. The effect on latency was not isolated.
- **Not explained:** the hot leader of f293151 synced only about every 5 to 10 ms, although a sync took 1.3 to 2.9 ms. Whether the pacing rule or its busy loop sets that interval was not measured.
- The round trip before the last two runs of 7e05279 was 4 ms, and 2.0 to 2.4 ms before the others. That version has no warm-up to wait for, so it was measured seconds after the nodes' start.
- **One of 120 warm-ups reported a failure:** the `DirectoryMonitor` of a private node found its heartbeat file missing, at the time when warm-ups end.
  The likely cause is a check that was in progress at `stop()`, while `PrivateCluster` deleted its directory.

No power loss caused a violation or needed a command. On the five small machines, which had no AOT cache, a JVM took 3 to 7 s to log its first line, and the slowest
node was ready 2 to 3 s after that. The last refusal after the first loss of all five, 12.5 s after the restart, was in a burst of 2,566 `overloaded` refusals; commits had resumed 3 s earlier.
On 40 machines, the first line came 4 to 7 s after the start, with the cache, and the last node was ready after 9.5 s.
After an outage a fifth of the trace's requests are rejected, because they drop or swap enrollments that were refused.

The test has two limits. A simulated power loss keeps completed direct writes and tears no 4 KiB block, so it exercises buffered files and recovery more than the log's own syncs.
It also keeps `/dev/shm`, so the boot marker was deleted before each restart.

## Figures of 2de1e1b
These were the published figures of 7e05279. Of them, only the latency under `ownership` and the power losses have been measured again.

| At 20,000 requests/s | Result |
| --- | --- |
| p99 on 40 machines | 26 and 41 ms under `ownership`; 39 and 55 ms under `scatter` |
| One machine pauses, is cut off, loses power or is replaced | Nothing is refused, and the slowest request takes 0.73 s |
| All machines lose power | Nothing acknowledged is lost, and service is back 10 s after they restart |
| Growing, restarting every node and draining | Nothing is refused, and p99 is 39 ms |
| 30 minutes | Memory, logs and records level off |

**More machines do not raise the sustained rate of this workload:** 40 sustain 20,000/s, as 10 do.

### Method

Unless a section says otherwise:

- The commit is 2de1e1b. Each node ran as in the [runbook](../docs/runbook.md), with TLS and default options, on its own virtual
  machine with 4 AMD EPYC cores.
- `bin/registration replay` sent `opening` from one more machine with 8 cores, after an import and 5 s of warm-up. For other rates
  the same trace was retimed. Every history passed `check_history.py`, with every unknown outcome resolved.
- The idle round trip was about 3 ms, and the mean sync took 0.7 to 0.8 ms. With a warm cache, a write takes three round trips and
  one sync in sequence: the request, the prepares, and their replication.
- Traffic passed through a user-space tunnel on the machines' own cores. Speeds vary by up to a factor of two between machines
  and between runs, and every run is listed.

### Latency and rate

The first 30 s of two runs in each placement, on 40 machines at 20,000/s. Nothing was refused.

| Placement | p50, ms | p99, ms | p99 in the worst second, ms |
| --- | --- | --- | --- |
| `ownership` | 15.3, 10.4 | 40.9, 25.7 | 60, 32 |
| `scatter` | 18.9, 18.9 | 38.6, 55.3 | 102, 91 |

One run of each cluster then stepped through higher rates, for 15 s each (12 s under `scatter`). Cells give p50 / p99 in ms.

| Rate | 10 machines | 20 machines | 40 machines | 40 machines, `scatter` |
| --- | --- | --- | --- | --- |
| 20,000 | 15 / 36 | 15 / 34 | 15 / 41 | 19 / 39 |
| 30,000 | 17 / 55 | 17 / 39 | 18 / 69 | 24 / 51 |
| 40,000 | 31 / 125 | 20 / 64 | 19 / 142 | 30 / 62 |
| 50,000 | 81 / 644, 7.5% refused | 25 / 138 | 22 / 282, 0.2% refused | not run |

The highest steps with a p99 within 50 ms are 20,000, 30,000 and 20,000/s on 10, 20 and 40 machines. Under `ownership` a third of all
events need the hot department's shard, whose leader is one thread however large the cluster is.

### Faults

Each fault ran once in each placement, on 40 machines at 20,000/s. Faults of one machine hit the leader of the hot quota. A pause or a
partition lasted 5 s, and a node was started 5 s after a power loss, which discards unsynced writes.

Cells give refused / unknown / slowest request in s.

| Fault | `ownership` | `scatter` |
| --- | --- | --- |
| Pause | 0 / 0 / 0.73 | 0 / 0 / 0.48 |
| Partition | 0 / 0 / 0.47 | 0 / 0 / 0.53 |
| Power loss of one machine | 0 / 0 / 0.54 | 0 / 0 / 0.43 |
| A machine is destroyed, and an empty one takes its address 39 s later | 0 / 0 / 0.57 | 0 / 0 / 0.60 |
| Power loss of all | 147,279 / 8,120 / 9.1 | 130,882 / 11,023 / 9.1 |

- After the power loss of all, the last request that failed or took over 500 ms ended about 10 s after the nodes were started.
- The empty node was ready after 5 s under `ownership`. Under `scatter` it took 16 s, of which the last 3 s were without load,
  and p99 was 99 ms from the loss to the end of the run.

### Growing, restarting and draining

One run under `ownership` with 80 shards sent 8.3 million requests at 20,000/s. None was refused or unknown. Only two of
its 415 seconds had a p99 above 100 ms.

| Phase | Seconds | p50, ms | p99, ms | p99 in the worst second, ms | Slowest, ms |
| --- | --- | --- | --- | --- | --- |
| 20 nodes | 10 | 16 | 40 | 61 | 106 |
| 20 more join, and 120 replicas move | 48 | 14 | 41 | 81 | 217 |
| Each of the 40 [restarts](../docs/runbook.md#restart-every-node) as soon as the last is ready | 313 | 14 | 39 | 195 | 758 |
| 10 nodes drain | 14 | 15 | 53 | 81 | 200 |
| 30 nodes | 30 | 14 | 34 | 43 | 99 |
| The whole run | 415 | 14 | 39 | 195 | 758 |

### 30 minutes

40 nodes ran on seven 8-core machines at commit 8df9e57, under `ownership` with `--batching-delay-us 4000`. The trace alternated 60 s
of `opening` with its inverse, so that the data stays bounded. Nine faults of 5 s restarted no node: one process paused, and a whole
machine paused or was cut off four times each.

Of 37 million requests at 20,000/s, none was refused or unknown. The p99 was 53 ms, and the slowest took 0.76 s.
The table gives each period's highest sample; samples were about 15 s apart.

| Minutes | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
| --- | --- | --- | --- | --- | --- | --- |
| Resident MiB, mean of the nodes | 449.5 | 450.5 | 451.5 | 451.9 | 452.5 | 452.5 |
| Resident MiB, largest node | 518 | 519 | 520 | 521 | 521 | 522 |
| Used heap MiB, mean | 208 | 188 | 186 | 189 | 185 | 184 |
| Live log MiB, mean | 54 | 45 | 47 | 49 | 48 | 49 |
| Data directory MiB, mean | 108 | 108 | 108 | 108 | 108 | 109 |
| Grants in the cluster | 633 | 583 | 744 | 631 | 664 | 715 |
| Decision records, all replicas | 2,534 | 2,492 | 2,758 | 2,510 | 2,665 | 2,687 |
| Outcome records, all replicas | 31,295 | 30,845 | 8,197 | 7,259 | 7,602 | 7,723 |

That commit predates parallel commit. Nodes now also touch their whole [heap](../docs/commands.md#memory-and-jvm-options) at start, so
their resident memory is higher from the beginning.

At 611a83c, 40 `compact` nodes ran a tenth of the catalog at 2,000 requests/s for 30 minutes on one 8-core machine, under 51 such faults. Nothing was refused, and
the history passed the checks of `chaos`; the external checker was not run. Grants and decision and outcome records did not grow, and logs leveled off at 68 MiB. The mean used heap, which includes garbage, rose steadily from 33 to 69 MiB.

### 400 nodes

This run predates parallel commit and the batched import, and has not been repeated.

400 nodes ran on 160 machines, one node per core, with 4 million students (`--scale 10`), `ownership` and
`--batching-delay-us 2500`. The commit was 8720442 plus the connection change of e423a91. Two machines were lost during the import, and the hot
shard's leader was moved to a 4-core machine with `bin/tenure move`.

The nodes were ready in 41 s. The import took 376 s, against 20 to 40 s for a tenth of the data. Of 156 nodes sampled, the peak resident memory
was 471 to 517 MiB, except for 823 MiB on the hot shard's leader and 720 MiB on one other. One trace stepped through these rates:

| Rate | Seconds | Committed/s | Median second's p99 ms | Refused | Unknown |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 30 | 9,985 | 140 | 468 | 0 |
| 20,000 | 30 | 18,959 | 1,058 | 27,098 | 0 |
| 40,000 | 30 | 29,456 | 8,114 | 304,652 | 2,637 |
| 100,000 | 12 | 58,496 | 8,692 | 472,574 | 10,842 |

Every answer was right, but **no rate was sustained**.

## Superseded figures
These come from before parallel commit, when a write took four round trips and two syncs in sequence. The method was that of
[2de1e1b](#figures-of-2de1e1b). The tunnel used about 0.7 cores of each loaded machine, so the 2-core figures mostly measure the cost of packets.

### 40 machines

| Cores | Placement | Rate | Commit | p50 ms | p99 ms | Worst second's p99 | Refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | `ownership` | 20,000 | f48d19a § | 19 | 54 | 68 | 0 |
| 4 | `ownership` | 20,000 | f48d19a § | 20 | 47 | 69 | 0 |
| 4 | `scatter` | 20,000 | f48d19a § | 27 | 75 | 255 | 0 |
| 4 | `scatter` | 20,000 | f48d19a § | 24 | 51 | 62 | 0 |
| 4 | `ownership` | 20,000 | 9732753 | 17 | 37 | 43 | 0 |
| 4 | `scatter` | 20,000 | 9732753 | 25 | 51 | 66 | 0 |
| 4 | `ownership` | 10,000 | 9732753 | 19 | 72 | 115 | 0 |
| 4 | `ownership` | 40,000 † | 9732753 | 44 | 2,163 | 2,920 | 77,950 |
| 2 | `ownership` | 20,000 | 9732753 | 30 | 1,868 | 6,808 | 4,717 |
| 2 | `scatter`, 30 minutes | 20,000 | 1aa9f56 | 48 | 117 | 665 | 0 |

† With `--batching-delay-us 2000`.

§ With the connection change of e423a91.

At 20,000/s on 4 cores, p99 stayed within 50 ms in two of three `ownership` runs and in none of three
`scatter` runs. On 2 cores it never did.

### Adding machines

The table gives p99 in ms and the share refused, on 2 cores under `ownership` at commit 9732753 (‡ at 6c7c22f, with CUBIC).

| Rate | 10 machines | 20 machines | 40 machines |
| --- | --- | --- | --- |
| 5,000 | 41 | 33 | 43 ‡ |
| 7,500 | 56 | | |
| 10,000 | 63 | 48 | 58 |
| 15,000 | | 65 | 196 |
| 20,000 | 96 † | 107 † | 1,868, 0.8% |
| 30,000 † | 3,310, 7% | 8,937, 18% | 4,053, 5% |
| 20,000 †, no hot department | 120 | | |
| 30,000 †, no hot department | 2,603, 7% | 152 | |
| 40,000 †, no hot department | | 8,073, 4% | 138 |

The sustained rates are 5,000, 10,000 and 5,000/s: **40 machines sustained no more than 10.** Latency is near
the limit at every rate, and the hot department's leader is saturated first.

### Faults

40 virtual machines served 20,000/s, alternating 60 s of `opening` with its inverse. Every
history passed `check_history.py`. A power loss here discards unsynced writes. Faults of one node lasted 5 to 8 s, and under
`ownership` they hit the preferred leader of the hot department.

Each cell gives **refused / unknown / slowest request in s / recovery in s**. Recovery runs from the command that
starts the fault to the end of the last request that failed or took over 500 ms, so it includes the node's return. A partition took 0.6 to 1.4 s to start.

| fault | 2 cores, `ownership` | 2 cores, `scatter` |
| --- | --- | --- |
| Pause | 5,236 / 10 / 9.0 / 11 | 0 / 0 / 0.7 / 0.7 |
| Partition | 0 / 0 / 1.1 / 12 | 0 / 0 / 0.8 / 1.5 |
| Partition, outbound | 1,094 / 0 / 6.3 / 15 | 0 / 0 / 0.7 / 1.4 |
| Partition, inbound | 0 / 0 / 1.8 / 3.6 | 0 / 0 / 1.0 / 2.3 |
| Power loss of one | 5,368 / 0 / 8.6 / over 34 | 0 / 0 / 1.3 / 32 |
| Power loss of all; restarts from 5 to 24 s later | 564,239 / 30,366 / 9.2 / 48 | 543,661 / 21,744 / 9.3 / 54 |
| Machine replaced by an empty one | 0 / 0 / 2.9 / 48 | 0 / 0 / 1.9 / 33 |

These runs are of 9732753 with
`--batching-delay-us 2000`; there the hot shard's leader has no spare CPU with which to catch up. Many requests during their last row
were rejections, a consequence of the outage before it.

On 4-core machines under `ownership`, at f48d19a with the connection change of e423a91:

| fault | refused | unknown | slowest s | recovery s |
| --- | --- | --- | --- | --- |
| Pause | 0 | 0 | 0.6 | 0.5 |
| The three partitions | 0 | 0 | 0.6 to 0.9 | 1.2 to 2.3 |
| Power loss of one | 0 | 0 | 0.5 | 0.5 |
| Power loss of all | 471,608 | 12,944 | 9.2 | 36 |

### Growing, restarting and draining

On 4-core machines at commit d140b02, a cluster grew from 20 to 40 nodes, restarted each with SIGTERM at intervals of 8 s, and drained
to 30 in 12 s. Of 10.4 million requests at 20,000/s, none was unknown and the p99 was 146 ms. 3,231 were refused, within 3 s during the
restarts, and the worst second's p99 was 2.3 s. Nodes now open their TLS connections early: with that, six restarts
refused nothing and had one second with a p99 above 100 ms (827 ms). The full sequence was not repeated.

### 30 minutes

36 million requests ran without faults on 2-core machines, under `scatter` at commit 1aa9f56. None was refused or unknown.
The table gives the highest sample of each period.

| minutes | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
| --- | --- | --- | --- | --- | --- | --- |
| Mean resident MiB | 287 | 296 | 306 | 314 | 321 | 328 |
| Mean live log MiB | 61 | 50 | 52 | 51 | 50 | 51 |
| Mean data directory MiB | 110 | 109 | 109 | 109 | 109 | 109 |
| Grants in the cluster | 5,000 | 5,588 | 6,011 | 7,415 | 6,957 | 4,759 |
| Decision records, all replicas | 3,838 | 4,016 | 4,010 | 3,974 | 3,242 | 3,216 |
| Outcome records, all replicas | 20,195 | 18,411 | 10,426 | 10,406 | 12,462 | 14,424 |

Resident memory had not leveled off, because the JVM leaves old garbage uncollected in a mostly empty heap. The live
heap of three nodes stayed between 52 and 55 MiB from minute 22 to 29.

### 200 nodes

200 processes on one 8-core machine ran 100 requests/s for 11 minutes under random faults. The history
passed the checker, and the slowest answer took 9.7 s.
