# Fault runs of earlier commits

The manual carried these tables, each from another commit, and a reader could not tell which described the product. It now only
[explains the tools and the columns](../docs/faults.md). The runs are recorded here as they were reported.

## Results on one machine

`opening` at 20,000 requests/s on 40 nodes, on [one 32-core machine](../docs/performance.md), beside checks of earlier histories and builds at idle priority. Each cell gives
`ownership` / `scatter`, from one run each at commit 611a83c. Both histories, of 9 million requests, passed the external checker, with every
unknown outcome resolved.

| fault | refused | unknown | slowest ms | unaffected p99 ms | recovery s | repair s |
| --- | --- | --- | --- | --- | --- | --- |
| `pause@Quota/d38` | 0 / 0 | 0 / 0 | 482 / 511 | 20 / 52 | 0.5 / 5.2 | 0.0 / 0.0 |
| `pause@University/gullwing` | 0 / 0 | 0 / 0 | 459 / 481 | 12 / 45 | 0.6 / 6.3 | 0.0 / 0.1 |
| `pause@metadata` | 0 / 0 | 0 / 0 | 441 / 577 | 13 / 45 | 1.1 / 0.6 | 0.0 / 0.1 |
| `pause-holder` | 0 / 0 | 0 / 0 | 448 / 623 | 13 / 45 | 0.7 / 0.6 | 0.5 / 0.7 |
| `kill@Quota/d38` | 0 / 0 | 0 / 0 | 534 / 680 | 15 / 53 | 3.2 / 8.3 | 3.2 / 3.3 |
| `partition` | 0 / 0 | 0 / 0 | 445 / 463 | 18 / 36 | 4.2 / 0.5 | 0.0 / 0.0 |
| `partition-inbound` | 0 / 0 | 0 / 0 | 625 / 846 | 14 / 62 | 0.6 / 5.7 | 0.0 / 0.0 |
| `partition-outbound` | 0 / 0 | 0 / 0 | 445 / 448 | 16 / 40 | 2.3 / 0.5 | 0.0 / 0.0 |
| `partition-peers` | 0 / 0 | 0 / 0 | 393 / 487 | 23 / 42 | 0.4 / 0.5 | 0.0 / 0.0 |
| `flap` | 0 / 0 | 0 / 0 | 598 / 574 | 35 / 43 | 0.7 / 0.6 | 0.0 / 0.0 |
| `disk-stall` | 0 / 0 | 0 / 0 | 51 / 95 | 22 / 39 | 0.0 / 0.0 | 0.0 / 0.0 |
| `disk-full` | 0 / 0 | 0 / 0 | 49 / 85 | 15 / 34 | 0.0 / 0.0 | 0.3 / 0.3 |
| `sync-failure` | 0 / 0 | 0 / 0 | 65 / 97 | 21 / 31 | 0.0 / 0.0 | 0.2 / 0.9 |
| `empty-disk` | 0 / 0 | 0 / 0 | 438 / 455 | 22 / 26 | 0.5 / 0.5 | 3.0 / 2.0 |
| `old-disk` | 0 / 0 | 0 / 0 | 240 / 494 | 23 / 27 | 2.0 / 9.5 | 4.5 / 3.0 |
| `corrupt-log` | 0 / 0 | 0 / 0 | 239 / 550 | 25 / 39 | 8.5 / 9.1 | 4.1 / 3.1 |
| `torn-log` | 0 / 0 | 0 / 0 | 440 / 462 | 22 / 31 | 1.9 / 8.2 | 3.8 / 3.3 |
| `defective-code` | 0 / 0 | 0 / 0 | 201 / 228 | 33 / 49 | 6.3 / 5.5 | 0.0 / 0.0 |
| `blocked-code` | 0 / 0 | 0 / 0 | 59 / 120 | 16 / 38 | 0.0 / 2.4 | 0.0 / 0.0 |
| `clock-jump` | 0 / 0 | 0 / 0 | 40 / 93 | 17 / 36 | 0.0 / 0.0 | 0.0 / 0.0 |
| `malformed-frames` | 0 / 0 | 0 / 0 | 39 / 62 | 18 / 28 | 0.0 / 0.0 | 0.0 / 0.0 |
| `empty-disk-in-partition` | 8,456 / 24,362 | 0 / 0 | 5,362 / 5,393 | 19 / 38 | 5.5 / 5.4 | 0.9 / 0.9 |
| `shard-majority` | 17,830 / 39,313 | 0 / 0 | 7,112 / 7,817 | 18 / 44 | 7.2 / 7.9 | 2.8 / 2.9 |
| `metadata-majority` | 12,515 / 28,849 | 526 / 0 | 8,027 / 7,648 | 39 / 62 | 8.9 / 7.7 | 4.0 / 3.5 |
| `node-loss` | 0 / 0 | 0 / 0 | 377 / 472 | 17 / 29 | 7.0 / 45.8 | 2.5 / 2.5 |
| `power-loss` | 250,701 / 190,704 | 10,013 / 7,648 | 8,046 / 8,032 |  | 16.7 / 12.9 | 9.1 / 6.2 |

`Quota/d38` is the hot quota. The last request with an unknown outcome was sent at most 0.6 s into its fault. With the same nodes and clients on
20 cores, no fault of a single node caused a refusal either, but the unaffected p99 reached 259 ms and one fault delayed a request by 1.7 s.

Only a pause and a kill of the hot quota's leader, and a partition, have been repeated at commit 6d05a1a. Nothing was refused or unknown, the slowest request took 435 ms, and the history passed the checker.
So did that of 200 `compact` nodes at 2,000 requests/s for 40 s, with one pause.

### Overload

`opening` rose from 20,000 to 135,000 requests/s for 15 s, which is three times the sustained rate. Three clients repeated each refused
request at once, up to three times. Each column is one run at 3a0bbcf, and both histories passed the external checker.

| | target | `ownership` | `scatter` |
| --- | --- | --- | --- |
| Requests answered in each second of the overload | 36,000 | 71,000 to 105,000 | 53,000 to 98,000 |
| Requests still refused after their retries, all as `overloaded`; none was unknown | | 665,015 | 794,758 |
| p99 over the run, and the slowest request, with their retries | | 1.3 s, 4.4 s | 1.2 s, 8.0 s |
| p99 back below 50 ms, after the load fell | 2 s | 1 s | 1 s |

The `overload` fault is harder. Beside `opening`, it offers 115,000 writes/s that each need exclusive access to three of 16,000 contexts, and retries
them without limit. Its clients then sent about 580,000/s from the nodes' own cores. The runs are at 611a83c, and passed the external checker.

| | `ownership`, two runs | `scatter` |
| --- | --- | --- |
| Additional writes committed, beside 3,000 to 4,000/s of `opening` | 16,551/s, 19,851/s | 18,172/s |
| Refusals to the additional clients that did not say `overloaded` | 0, 0 | 0 |
| Slowest request of `opening`, at the onset | 3.1 s, 2.8 s | 1.2 s |
| From the end of the load to the last slow request | 0.6 s, 0.6 s | 0.6 s |

That goodput is **below 36,000/s**. The writes wait for each other, and the retrying clients compete with the nodes for the cores, which lengthens every wait.

### 200 nodes

200 `compact` processes ran a tenth of the catalog at 2,000 requests/s for 10 minutes, under 36 random faults. The nodes ran at nice 10, so that they
could not starve the clients. The history passed the checker, and the slowest answer took 9.05 s. Only losses of a majority or of power, and the overload, caused
refusals. That overload starved the nodes into elections, and most of its refusals did not say `overloaded`. That run predates [congested windows](congested-windows.md). At 3a0bbcf, with 20,000 writes/s
offered and no other load, the nodes committed 3,740/s, 115 shards changed their term, and a third of the refusals did not say `overloaded`.

Faults on [separate machines](../docs/separate-machines.md#four-million-students) include power losses that discard unsynced writes.

## Overlapping faults

`scripts/check-promises` ran the following.
At commit 6d05a1a, two runs of 200 s at 300 requests/s on 5 nodes of two loops found no violation.

| `--seed` | placement | requests | node faults | deployments, and as many backups | slowest Java answer, s |
| --- | --- | --- | --- | --- | --- |
| 480913 | `ownership` | 60,964 | 49 | 15 | 8.0 |
| 771204 | `scatter` | 61,049 | 55 | 17 | 8.0 |

## Power losses on separate machines

A simulated power loss kills the node, discards its unsynced buffered writes and deletes its boot marker. It tears no 4 KiB block.
The nodes were started 4 to 7 s later, and no other command was needed. Recovery is the time from that start to the last refused or unknown request.

| Cluster | Machines that lose power | Refused | Unknown | Slowest request, s | Recovery, s |
| --- | --- | --- | --- | --- | --- |
| 40 machines, 20,000/s | all | 228,203 | 10,274 | 8.1 | 10.7 |
| 5 machines, 5,000/s | one | 0 | 0 | 0.5 | |
| | another one | 0 | 0 | 2.9 | |
| | three | 73,823 | 2,113 | 8.0 | 10.9 |
| | all | 80,242 | 2,624 | 8.0 | 25.2 |
| | all again | 79,045 | 2,625 | 8.0 | 13.8 |

The 40 machines ran f293151, with one loop each. The five ran 7678153 with two loops each, and so two logs, in one replay of 165 s on a quarter of the catalog.
Their commits resumed 11 to 12 s after each start, of which a node took 4 to 9 s to log its first line, mostly to make its heap resident.
The 25.2 s end with a separate burst of 659 `overloaded` refusals on two shards. The 2.9 s coincided with a shortage of CPU on the node that had restarted before.

The [journal](separate-machines.md#figures-of-2de1e1b) has earlier commits' runs of `scatter`, higher rates, partitions, growing and
draining, 30 minutes of load, and 400 nodes.

## 100,000 seeds

Seeds 1 to 25,000 of each of the four workloads pass at commit 7678153 (`scripts/simulate WORKLOAD 1 25000`), in 2.9 CPU hours.
About half of them run 2 or 3 loops in each node. They took these recovery paths:

| recovery path | counter | times |
| --- | --- | --- |
| Elections won | `replication.elections_won` | 1,338,495 |
| Leaders that lost their majority | `replication.majorities_lost` | 321,488 |
| Conflicting log suffixes truncated | `replication.conflicts_truncated` | 75,057 |
| Snapshots installed | `replication.snapshots_installed` | 299,256 |
| Unreadable snapshots replaced | `replication.snapshots_unreadable` | 18,943 |
| Damaged logs found at startup | `log.gaps_found` | 43,552 |
| Replicas restarted unverified | `replication.unverified_restarts` | 1,228,234 |
| Failed log writes | `log.write_failures` | 89,710 |
| Handovers because of a disk | `replication.disk_handovers` | 20,824 |
| Membership steps | `replication.membership_steps` | 1,386,219 |
| Nodes declared failed | `placement.members_failed` | 19,010 |
| Contexts moved | `operator.moves_committed` | 35,846 |
| Decisions recovered by a new coordinator | `coordinator.recovered_decisions` | 441,246 |
| Staged plans committed by a new coordinator | `coordinator.recovered_stage_commits` | 10,892 |
| Staged plans aborted by a new coordinator | `coordinator.recovered_stage_aborts` | 9,843 |
| Grants recovered by a new participant | `participant.recovered_grants` | 269,300 |
| Grants of an earlier term revoked | `coordinator.revoked_grants` | 354,558 |
| Standing access recalled | `standing.recalls` | 77,474 |
| Retries answered from a stored outcome | `admission.stored_outcomes` | 387,839 |
| Outcomes expired | `outcome.expired_units` | 93,403 |
| Early refusals without a majority | `client.refused_without_majority` | 479,548 |
| Unknown outcomes that resolved to committed | `history.unknown_then_committed` | 11,300 |
| Unknown outcomes that resolved to refused | `history.unknown_then_refused` | 38,886 |

## Limits under load, as observed on earlier commits

The manual gave these with their figures. They were not measured again after the work on [bursts](bursts-during-compilation.md) and on [spreading](spreading-under-overload.md).

- Under `scatter`, a quota that reaches its limit refuses some requests as overloaded at 20,000 requests/s.
- A step to 50,000 requests/s on new JVMs, or a new contended unit at 20,000/s, can cause refusals for 4 to 5 s.
- A rolling restart on a saturated machine causes latencies of seconds, and refusals, while new JVMs warm up.
- A new cluster that gets full load without spare CPU refuses requests for its first seconds.

## Commands of the full-size runs


These need 32 cores. `opening/` is a workload whose trace outlasts the faults; the command fails if it
does not. Name the hot department in `Quota/d0`; with `bin/registration generate` it is `d0`. Add
`--node-option placement=scatter` for the other placement.

```
bin/registration generate --rate 20000 --seconds 480 opening

# Every fault but overload, at 20,000 requests/s on 40 nodes.
bin/tenure chaos --output data/table --nodes 40 --workload registration --input opening \
  --node-option failure-timeout-seconds=30 --scripted --faults "\
pause@Quota/d0,pause@University/gullwing,pause@metadata,pause-holder,kill@Quota/d0,\
partition,partition-inbound,partition-outbound,partition-peers,flap,disk-stall,disk-full,sync-failure,\
empty-disk,old-disk,corrupt-log,torn-log,defective-code,blocked-code,clock-jump,malformed-frames,\
empty-disk-in-partition,shard-majority,metadata-majority,node-loss,power-loss"

# Three times a sustained rate of 45,000/s. The generator's heap must hold the backlog.
REGISTRATION_JAVA_OPTIONS="-Xms4g -Xmn2g -XX:+AlwaysPreTouch" \
  scripts/benchmark overload opening --factor 6.75 -R=--retries=3 -R=--clients=3

# The overload fault. Set RATE to three times the sustained rate, less the workload's own 20,000/s.
bin/tenure chaos --output data/overload --nodes 40 --workload registration --rate 20000 --seconds 60 \
  --scripted --faults overload --fault-ms 15000 --overload-rate "$RATE"

# 200 nodes for 10 minutes under random faults.
bin/registration generate --students 40000 --rate 2000 --seconds 600 small
TENURE_JVM_PROFILE=compact bin/tenure chaos --output data/large --nodes 200 --seconds 600 \
  --workload registration --input small --node-option failure-timeout-seconds=30 \
  --jvm-option=-XX:{ThreadPriorityPolicy=1,JavaPriority5_To_OSPriority=10,CompilerThreadPriority=10,VMThreadPriority=10}

# 40 nodes for 30 minutes. See resources.csv.
REGISTRATION_JAVA_OPTIONS=-Xmx16g bin/tenure chaos --output data/long --nodes 40 --seconds 1800 \
  --workload registration --rate 20000 --faults pause,partition,flap,disk-stall,clock-jump
```

The last run has no fault that restarts a node, because a restart would hide a leak.

A row of `faults.txt` covers the requests that were in flight between the start of the fault and half an interval after the cluster was healthy again.
For the unaffected p99, contexts are located before the load starts, so later moves and ownership changes are not followed. Planned handovers count as other elections.
