# An independent check of the promises

The project's tests were written together with the protocol, so they can share its blind spots. This
check is a model's work. That model had written none of the product, and wrote the check from the
requirements and the manual, without reading the project's checkers. It read product code to call the
client, fault injection and administration, and later to review parallel commit and to fix findings 8 and 9.

The check has its own application, recorder and checker, which are not in this repository. It replaces an
[earlier check](#the-earlier-check), also a model's, whose code was lost.

**At the last commit checked, 611a83c, 984,000 requests under faults broke no promise,** on the 8 cores on which 1ea92bc had failed
on timing (finding 10). A model that had written neither the product nor the check repeated it.

## Promises and how each was checked

| promise | check |
| --- | --- |
| An acknowledged event survives crashes, and a minority of empty or old disks | The state after a final kill of all nodes has every committed write |
| Commits and rejections are strictly serializable | No cycle of write-write, write-read, read-write and real-time edges, over fields, entries, key ranges, contexts and ownership edges |
| A refused or rejected event never takes effect | Every value that anyone reads or overwrites names a committed request |
| An answer comes within 10 s | Every call and look-up, less the time for which an HTTP request's own node was paused or starting |
| `unknown` means lost contact, and can be resolved | It overlaps a fault, unless it is a key's documented answer to overload. Look-ups from any client or node agree |
| A request takes effect once | No write overwrites itself. Counters and balances equal the sums of the commits |
| An idempotency key has one outcome | Concurrent and later copies, by Java and HTTP, get equal answers, also after a restart and a restore |
| Escrow changes no result | Each stock of 25 is taken exactly 25 times before any rejection. Quotas of 5, 12 and 40 are never exceeded, and each rejection had enough possible holders. Counter reads lie within their real-time bounds, and transfers keep the sum |
| Ownership has no cycle, and an event uses only what its target owns | No snapshot or set of simultaneous edges has a cycle; each rejection and each accepted path is justified |
| A deleted context is gone, and its id is free | Each read finds the incarnation of that time, or none, and no entry of an earlier one |
| Follow-ups and timers run once, not early, and not after a cancellation | Deliveries equal committed sends less cancellations; each rejected one is one dead letter |
| A move is atomic, and a drain loses nothing | The checks above hold while contexts and replicas move, and after the drained node is wiped |
| A deployment switches all events at one instant, and refuses an incompatible jar | Every result names its version, and the switch is a write in the graph |
| A backup is one cut, with timers and outcomes, and restores onto another node count | The state restored on three nodes is a read in the graph, during the command. It has all effects of an event or none. A corrupt file is refused |
| Every connection is authenticated, by role | Missing, wrong and foreign tokens fail, and so does the client's token for `deploy` and `/status` |

## Method

Five node processes with eight shards serve three Java clients and HTTP, open loop. Every write stores its
request's unique token and returns the previous one, so each key has one chain of versions. A rejection
carries its reads in the exception. A read of an absent key is matched to a deletion by real time.

The *contended* mix sends 700 requests/s. It has bursts on hot fields and on quotas at their limit, standing
access, range reads, maps of up to 3,000 entries that grow and shrink, events that create or delete up to 64
contexts, and opposite edges sent together. The *uncontended* mix sends 1,500/s, mostly to 2 to 4 of 3,000
contexts, often as soon as the previous writer is answered, so that plans are staged.

Each run injects 17 scenarios in a random order, while contexts move throughout:

- two nodes killed; two paused; all killed, with about half the boot markers lost;
- rotating one-way partitions, held commit messages, disk faults and clock faults;
- three nodes cut off for 11 s while a fourth restarts;
- an empty and an old disk, while one other replica is paused and the third has missed the last writes;
- replicas moved away and back while their node is paused, and then an empty disk;
- quick failovers by pause, handover, SIGTERM and SIGKILL;
- coordinators deposed while their prepares and grants are held;
- 12,000 more requests/s on the hot units for 4.5 s, with a pause;
- a drain to a new node while another is killed; a deployment and a backup, each during partitions.

## Counts

### At 611a83c

Each mix ran both clusters and their clients on one 8-core machine, over loopback, for 234 and 282 s. The mean sync of the contended mix was 0.7 ms.

| mix | placement | requests | committed | rejected | refused | `unknown` answers, all resolved |
| --- | --- | --- | --- | --- | --- | --- |
| contended | `ownership` | 165,825 | 79,528 | 10,335 | 75,877 | 2,746 |
| contended | `scatter` | 167,843 | 83,363 | 10,345 | 74,069 | 2,467 |
| uncontended | `ownership` | 324,444 | 175,734 | 8,413 | 140,111 | 3,235 |
| uncontended | `scatter` | 326,127 | 179,327 | 8,415 | 138,198 | 5,144 |

The slowest answer to a Java client took 8.06 s, and every history had all 32 corruptions detected. In the contended mix, about 1,850 of each
cluster's `unknown` answers were a key's answer to overload, which the check exempts. No other came without a fault.

The first uncontended run failed in the driver, whose ports lay in that machine's ephemeral range: one cluster did not start, and the other's restore did not.
The 253,744 requests that ran passed the other checks. The product's author repeated it with other ports and the same seed.

The check asserts 10 s, and not the client's 6 and 8 s. It has no traffic for submission backpressure, large snapshot chunks, or standing access to a deleted context.

### At 1ea92bc

The contended mix ran once, with both clusters and their clients on 8 cores while the test suite used the other 24. It
ran over loopback, with a mean sync of 0.7 ms, for 236 s. Since e002f3a only the pacing of snapshots and `move leader` had changed.

| placement | requests | committed | rejected | refused | `unknown` answers, all resolved | of those, without a fault | later than 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ownership` | 169,966 | 83,583 | 10,640 | 75,665 | 996 | 153 | 2 |
| `scatter` | 169,752 | 83,401 | 10,455 | 75,818 | 1,628 | 1 | 0 |

The other 156 requests were HTTP reads without a key that lost their connection. The slowest answer to a Java client
took 9.19 s. Every other check passed, and both histories had all 32 corruptions detected. The run was not repeated.

### At e002f3a

The four clusters ran at once on 32 otherwise almost idle cores, over loopback, with a mean sync of 0.7 ms,
for 204 s. Commit e002f3a has the code of 22382c0.

| mix | placement | requests | committed | rejected | refused | `unknown` answers, all resolved |
| --- | --- | --- | --- | --- | --- | --- |
| contended | `ownership` | 148,241 | 75,067 | 10,110 | 63,032 | 717 |
| contended | `scatter` | 150,934 | 77,767 | 10,763 | 62,358 | 714 |
| uncontended | `ownership` | 252,296 | 166,929 | 8,057 | 77,231 | 1,193 |
| uncontended | `scatter` | 255,529 | 170,096 | 8,042 | 77,314 | 1,512 |

The other 234 requests were HTTP reads without a key that lost their connection. About three quarters of the
refusals were `overloaded`. The slowest answer to a Java client took 9.02 s.

Together they had 55,355 HTTP exchanges, 60,364 repetitions of a key and 2,155 moved contexts. The nodes
counted at least 536 elections, 205,000 hand-downs, 22 deleted replicas, 93 installed snapshots, and 921
staged plans that a new leader recovered, 409 of them as commits.

### Before that

Runs of earlier commits shared their cores with other work:

| commit | requests | result |
| --- | --- | --- |
| 8df9e57, 31e4b34, c4d3209 | 777,000 | No wrong answer. At load averages of 50 to 120, 1,290 answers came later than 10 s, and 26,500 were `unknown` outside the faults. One run ended early, when `drain` timed out |
| 2a65f9b | 541,000 | Finding 7. These runs limited the pending requests |
| 4dd9927 | 475,000 | No violation, with 12 restores |

So the deadline needs CPU. The late answers that were inspected were a node's first HTTP requests (finding 9),
but Java clients were also late, by up to 0.7 s, at 31e4b34.

## The checks can fail

Each run corrupts its own history in 32 ways (31 until e002f3a), one at a time, and the matching check must fail.
All did. One bug was also planted in the product:
a new leader aborts every staged plan. In 46,000 requests the check reported 46 events with missing writes.

Two parts of the check changed after a failure:

- One corruption was not detected, because the path that it claimed could have existed. It now claims an impossible one.
- One `unknown` outside a fault was reported. A retry had joined an earlier call with the same key in the same
  client, and shared its timeout after 1.4 s. The check now accepts that if the earlier call overlaps a fault.
  The four histories of e002f3a also pass the original rule.

## Findings

7. **A restore that was no prefix of the history, fixed.** A staged plan whose grants were durable at the cut
   committed in the restored cluster, while the original withdrew it and ordered it later. A review of the code
   found this first. The check then showed it in one of four restores, for at least five events, and in none of
   the 18 after [the fix](backup-cut.md).
8. **A starved deployment, fixed.** Under contention `deploy` was refused up to five times in a row. The switch
   needs the version unit of every shard at once, but with fewer than 32 shards it had no rank, and yielded
   those units whenever a backlog delayed one. In the simulator, with 300 conflicting events pending, three of
   five seeds missed the deadline. With an exclusive rank all five finished in 1.7 to 5.9 s, most of it
   probably spent waiting for holders. `SimulatedDeploymentTest`. Faster colocation, added at the same time, also
   ended the refusals in two real runs, and the two changes were not measured against each other. From e002f3a
   on, every deployment succeeded at its first attempt.
9. **A late first HTTP answer, fixed.** The fix of finding 4 was incomplete. A request's 9 s began only after the
   node's own client had connected, which may take 5 s. With a delay of 4 s the answer took 12.2 s. The timeout
   now runs from the request's arrival. `GatewayConnectionIT`.
10. **A cold cluster without spare CPU missed promise 3, fixed.** Load that starts at its full rate on twelve new JVMs
    that share 8 cores builds a backlog for about 14 s. Of the requests sent in its first 3 s, 154 were `unknown`,
    mostly because a running leader gave no final outcome within 9 s. Two of the nodes' first HTTP requests took
    10.0004 and 10.35 s. All resolved correctly, and neither happened again after the warm-up.
    The nodes ran too many events at once, and the timeouts left too little margin; see [congested windows](congested-windows.md).
    On 6 cores, one of six clusters still gave one `unknown`, after four elections.

Reading parallel commit for a schedule that breaks a promise found nothing further. The three tests that
changed with it fail, with and without staging, when the rule that each protects is removed.

## Not checked

Loss of unsynced writes, since the page cache survives a kill; snapshots of large shards; five replicas; TLS;
`recover`; `--spread-load`; the import; and the expiry of outcomes on real processes. Timers near a clock fault
are checked for their count, not their time. Safety was checked at up to 1,500 requests/s and in bursts of 13,500,
not at the registration load.

## The earlier check

It covered the same promises with a similar method, at 450 requests/s. At commit 9b29537, its 65,760 requests
had no violation. Five runs before that, with 207,000 requests, had no wrong answer either. Two of those shared
the machine with a 40-node benchmark, and had 514 and 8 answers later than 10 s.

It corrupted its history in 14 ways, and three bugs were planted:

| planted bug | result |
| --- | --- |
| Escrow ignores pending holders | 21 escrow violations in 6,732 requests |
| An unverified replica votes | 15 serializability violations, among others, after one old disk |
| Writers do not recall standing access | **Missed at first**, probably because no shard read one field 32 times between two writes. With more concentrated reads: a stale read |

Two of its checks were wrong at first. One did not accept an edge from a context to itself as a cycle. The other
counted the time for which an HTTP request's own node was paused.

Its random runs found no wrong answer. Findings 1 to 4 came from reading the code for a schedule that breaks a
promise. The first three were reproduced before their fix.

1. **A dirty read, fixed.** A final field has no guard; only its context's header has. A leader that
   could not replicate deleted a context and created it again. Another node, planning a deletion, fetched
   a key range without the header, and cached the uncommitted field under the committed header. After
   the failover it returned a value that never committed. A fetch of fields now brings the header.
   `CachedConstantTest`.
2. **A false cycle, fixed.** Reversing an edge between two `ArrayList` fields in one event was rejected
   if the addition was flushed before the removal. The last flush now adds edges after all removals.
   `OwnershipTest`. A removal in place still does not count for a direct assignment in the same event,
   which the manual now says.
3. **An unresolvable request id, fixed in part.** An unsent request with an idempotency key reported
   `unknown` with epoch 0, so its look-up was "expired" in any cluster older than about seven minutes.
   It now has the last known epoch. `ClientProtocolTest`. A client that has not heard from the shard
   for minutes must still retry with the key instead.
4. **A late first HTTP answer, fixed.** A node's first HTTP request waited up to 2 s for probes of all
   shards before its 9 s timeout began. One run showed 10.8 s, on a starved machine.
   `GatewayConnectionIT`.
5. **Slow recovery, open then; see finding 8.** A backlog on the hot units outlasts the faults. Requests were refused with
   "deadline exceeded" for 7 to 12 s after the last fault, and p99 took up to 14 s to return to normal.
   Meanwhile `deploy` can starve: in one run it was refused four times in 67 s. No promise is broken.
   Other load on the machine makes these times uncertain.
6. **Limits of HTTP, now documented.** A paused node cannot answer its own connections within 10 s.
   A look-up of a request without a key, after its outcome was delivered, can answer `refused` for a
   read and `unknown` for a write.
