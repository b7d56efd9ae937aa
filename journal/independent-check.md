# An independent check of the promises

The project's tests were written together with the protocol, so they can share its blind spots, and `tenure chaos`
injects one fault at a time. [Two earlier checks](#the-checks-that-were-not-kept) were independent, but their code
was never committed, so nobody could repeat them after a fix. `scripts/check-promises` is in the repository.

It is a model's work. That model had written none of the product. It took the promises from the requirements and the
manual, and did not read the project's checkers. It read product code to control processes, to plant bugs and to explain findings.

**In 14 runs with 484,940 requests, no answer was wrong, no write was lost, and no answer was late.** Five runs failed
on one undocumented HTTP error (finding 11). [docs/faults.md](../docs/faults.md#checking-the-promises) lists what is checked.

## Design

| decision | reason, and the alternative |
| --- | --- |
| Every write stores its request's token and returns the previous one | That gives each register's version order with results of constant size. Appending to lists gives the order too, but reads grow with the run. The price: a committed write's result must be recovered, so HTTP writes always have a key |
| A field, a map entry, a key range, a context that is deleted and created again, and an ownership edge are all registers | One dependency graph checks all five |
| A deployment is a write of a version that every event reads, and a restored backup is a read during its command | Both become vertices of that graph. A failed deployment is repeated with the same jar, so versions only rise |
| Every command with an effect also writes a register | A state's registers then tell which commands it includes, which fixes its counters, deliveries and dead letters. The final state and a backup share one check |
| A write of an edge reads no other edge | Otherwise the check's own conflicts would order opposite edges, and not the runtime |
| Faults come in rounds that end with `status --check` | Continuous faults would excuse every `unknown`, and a second disk could be lost before the first is rebuilt, which no promise covers. One round in six has only moves, a deployment and a backup |
| No partitions | They need the node's own fault injection or root. Pauses are the only loss of contact with a live process |

## Results

Five nodes (four for seed 12) ran with C1 only, over loopback, on a 32-core machine that other work kept at load averages of 8 to 59.
Up to four clusters ran at once. The sync time was not measured.

| product at | seed | placement | requests/s | requests | node faults | `unknown` answers, all resolved | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bcd3adc | 1 | `ownership` | 100 | 1,534 | 5 | 0 | 0 |
| bcd3adc | 2 | `ownership` | 300 | 36,672 | 29 | 76 | 0 |
| bcd3adc | 3 | `scatter` | 300 | 36,630 | 29 | 25 | 0 |
| bcd3adc | 4 | `ownership` | 300 | 36,543 | 24 | 123 | 1 |
| bcd3adc | 5 | `scatter` | 300 | 36,539 | 24 | 415 | 0 |
| bcd3adc | 6 | `ownership` | 300 | 45,681 | 24 | 1,108 | 0 |
| bcd3adc | 7 | `scatter` | 300 | 45,666 | 24 | 687 | 9 |
| bcd3adc | 8 | `ownership` | 300 | 45,605 | 24 | 1,147 | 4 |
| bcd3adc | 9 | `scatter` | 300 | 45,653 | 24 | 786 | 2 |
| 8c16bd8 | 12 | `ownership` | 150 | 30,457 | 33 | 1,173 | 0 |
| 8c16bd8 | 13 | `scatter` | 150 | 30,502 | 29 | 649 | 0 |
| 8c16bd8 | 14 | `ownership` | 200 | 40,595 | 35 | 931 | 2 |
| 3d62466 | 15 | `ownership` | 200 | 26,436 | 21 | 654 | 0 |
| 3d62466 | 16 | `scatter` | 200 | 26,427 | 24 | 180 | 0 |

The runs had 137 deployments and 137 backups, of which 33 were restored. The slowest answer to a Java client took 8.05 s.
In the long runs a fifth to two fifths of the answers were refusals, since most rounds take a majority from some shard.

Seeds 1 to 5 had faults of at most 5 s, and gave few unknown outcomes to resolve. The later ones add faults of up to 12 s, a failure timeout
of 6 s, and damaged files. `PromisesIT` took 34 s. Its settings also passed on 2 cores that other work shared, in 86 s.

## Findings

The numbers continue those of the earlier checks.

11. **An HTTP look-up fails under load shedding.** `GET /v1/outcomes/ID` fetches the outcome, and then confirms the application's
    version with an ordinary event. If the shard refuses that as `overloaded`, the answer is 502, although the node has the outcome.
    All 18 violations are this, with no node faulty; many more such answers overlapped a fault. No outcome was wrong.
    The check first reported it as a missed deadline, which was the wrong name for an answer after 77 ms. It is as strict under the new name.
    Fixed: the confirmation has a queue of its own, and the client's throttle exempts it (`SimulatedDeploymentTest`). Reading the version on arrival was
    rejected, because a shard can store an outcome of the next version while its own part of the deployment is only prepared.
12. **`move context` failed once with `unknown command 'move-context'`,** while a node was starting with an empty disk (seed 3). It breaks no promise.
    Fixed: a node registers most commands once it has a map, and until then answers that it does not lead, so the command goes to the leader (`AdminProtocolTest`).
13. **Shards refuse as `overloaded` at 300 requests/s** for up to 3 s after `status --check` succeeds, and for up to 5 s after a cold start:
    from 1 to 1,019 of about 14,000 requests outside the faults, in seeds 2 to 7. The machine was busy, and the JVMs were new. It breaks no promise.

## The check can fail

`HistoryCheckerTest` has 23 tests that plant violations of every promise but `RECOVERY` in small histories. `PromisesIT` plants one in its real record.
Three bugs were planted in the product, with one run each:

| planted bug | result |
| --- | --- |
| A replica with an empty or old disk counts as verified | 2 lost writes, a node that exited, a shard that never recovered, and 521 unresolved requests |
| Reads of the application's fields are not validated | A stale read, as a cycle with a real-time edge, and 271 impossible rejections |
| The same for the runtime's own contexts too | The cluster never became ready, which the check reported. That bug was too coarse to test the checker |

## Not checked

Partitions, clock faults, the loss of unsynced writes, five replicas, TLS, `recover`, `drain`, incompatible deployments, credentials, the expiry
of outcomes, HTTP writes without a key, and overload. Logs stay below the size that triggers a snapshot, so snapshots arise only from moves and repairs.
A rejected ownership change is not checked for a cycle that would justify it. An `unknown` is excused by a fault of any node, also one outside its shards.

## The checks that were not kept

Two earlier checks, also by models that had written none of the product, had their own application, recorder and checker.
This is the record of the second, whose last run, at 611a83c, had 984,000 requests and broke no promise. It covered partitions, and higher rates.

### Promises and how each was checked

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

### Method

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

### Counts

#### At 611a83c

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

#### At 1ea92bc

The contended mix ran once, with both clusters and their clients on 8 cores while the test suite used the other 24. It
ran over loopback, with a mean sync of 0.7 ms, for 236 s. Since e002f3a only the pacing of snapshots and `move leader` had changed.

| placement | requests | committed | rejected | refused | `unknown` answers, all resolved | of those, without a fault | later than 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ownership` | 169,966 | 83,583 | 10,640 | 75,665 | 996 | 153 | 2 |
| `scatter` | 169,752 | 83,401 | 10,455 | 75,818 | 1,628 | 1 | 0 |

The other 156 requests were HTTP reads without a key that lost their connection. The slowest answer to a Java client
took 9.19 s. Every other check passed, and both histories had all 32 corruptions detected. The run was not repeated.

#### At e002f3a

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

#### Before that

Runs of earlier commits shared their cores with other work:

| commit | requests | result |
| --- | --- | --- |
| 8df9e57, 31e4b34, c4d3209 | 777,000 | No wrong answer. At load averages of 50 to 120, 1,290 answers came later than 10 s, and 26,500 were `unknown` outside the faults. One run ended early, when `drain` timed out |
| 2a65f9b | 541,000 | Finding 7. These runs limited the pending requests |
| 4dd9927 | 475,000 | No violation, with 12 restores |

So the deadline needs CPU. The late answers that were inspected were a node's first HTTP requests (finding 9),
but Java clients were also late, by up to 0.7 s, at 31e4b34.

### The checks can fail

Each run corrupts its own history in 32 ways (31 until e002f3a), one at a time, and the matching check must fail.
All did. One bug was also planted in the product:
a new leader aborts every staged plan. In 46,000 requests the check reported 46 events with missing writes.

Two parts of the check changed after a failure:

- One corruption was not detected, because the path that it claimed could have existed. It now claims an impossible one.
- One `unknown` outside a fault was reported. A retry had joined an earlier call with the same key in the same
  client, and shared its timeout after 1.4 s. The check now accepts that if the earlier call overlaps a fault.
  The four histories of e002f3a also pass the original rule.

### Findings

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

### Not checked

Loss of unsynced writes, since the page cache survives a kill; snapshots of large shards; five replicas; TLS;
`recover`; `--spread-load`; the import; and the expiry of outcomes on real processes. Timers near a clock fault
are checked for their count, not their time. Safety was checked at up to 1,500 requests/s and in bursts of 13,500,
not at the registration load.

### The first check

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

## A late HTTP answer
Seed 101 at 790f180, with 45,639 requests, found one violation: an HTTP request got its `unknown` after 11.03 s. A deployment made the gateway convert and submit it again after 3 s,
with its original start time. The client expired its requests in the order of submission, so this one waited for the younger ones ahead of it. The client now tracks requests that are out of order.
`ClientProtocolTest.requestThatIsSubmittedBehindYoungerOnesKeepsItsDeadline` pins it, since a seed does not repeat real timing. The same seed then had no violation at 39e1683, in 120 s and 36,609 requests.
