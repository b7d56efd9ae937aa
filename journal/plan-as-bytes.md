# Locking, validating and logging a plan in its bytes

> [Claim summaries](claim-summaries.md) replace the Bloom filter, and [validation by sequence](validation-by-sequence.md) is a safe form of the skip that failed here.

## The problem

One department takes part in 32% of the events of the main job, so its leader's cost per prepare and commit caps the
cluster's rate. The budget is 8 µs there, and 12 µs and 1 KB an event for all of access and commit. They took about 55 µs and 9 KB.
A participant decoded each claim into three or four objects, entered each in a `TreeMap` with a `Hold`, copied each stored value in order to
compare it, and encoded the claims again for its log.

A typical prepare has 379 bytes: 4 contexts and 12 claims. Seven of those are shared claims on headers and ownership edges, which nobody writes.
Three are escrow additions, one reads a field and one writes an entry.

## How it was measured

All figures are unchecked profiling runs on a shared machine, with a load average of 30 to 70 on 32 cores. Bytes repeat to within a few
percent. **Times do not**: one build took from 8.7 to 15.8 µs in the rounds of one run.

| method | verdict |
| --- | --- |
| 6 real nodes at 12,000/s, sampled | Good for bytes. The times follow the machine's load, and fall on whichever method first touches a cold object |
| The whole cluster in the simulator, on one thread | Useless. Its disk allocates 84 KB an event, which evicts every cache |
| The *replay*: one leader's messages, captured in the simulator, fed to a real `ShardHost` with an ideal log and no sockets | Used below. 72,345 prepares at a simulated 46,000/s, with 238 grants held on average. Builds were compared by running them at the same time |

## The steps

Per prepare and commit in the replay. Step 1 also includes the store's in-place writes, which were made at the same time.

| step | allocated | log bytes | `Applied` messages | median µs, in one concurrent comparison |
| --- | --- | --- | --- | --- |
| before | 5,907 | 340 | 0.99 | 16.0 |
| 1. Cursors, pooled lock records, intrusive tables, batched acknowledgments | 1,727 | 340 | 0.007 | 16.1 |
| 2. A Bloom filter for shared claims, a flatter parser, one header check, no levels in the log | 1,655 | 314 | | 13% below step 1, in another comparison |
| 3. Inline key words, and indexes that are created on demand | 1,388 | 314 | | not separated |
| 4. The compact record | 1,377 | 255 | | 13.1 |

Three more comparisons of the first and the last row gave 13.0 against 13.7, 14.4 against 13.1, and 16.6 against 12.4 µs.
The fastest rounds took 9.4 to 11.7 µs before, and 8.7 to 9.5 after. **So allocation fell by three quarters, but CPU only by a tenth to a fifth, and 8 µs is
not shown.** The replay also leaves out Raft and the sockets.

On 6 nodes, bytes per event by package, before step 4:

| package | before | after |
| --- | --- | --- |
| `access` | 2,820 | 386 |
| `commit` | 3,670 | 1,499 |
| `event` | 1,023 | 358 |
| `admission` | 611 | 330 |

Those packages' share of the samples did not fall: `access` and `commit` had 32 of 289 µs before, and 30 of 176 after.

## The design

- **A held unit is a count.** `UnitAccess` has the mode, the number of holders and the escrow sums. Nothing links it to its holders, except
  to the oldest. A conflict searches the context's list of holders, and decodes their claims, so it pays about what every event paid before.
- **A sole holder is not indexed,** as before. With several holders, shared claims only set a bit in a 64-bit Bloom filter. A write that
  matches indexes all holders' reads, until the context is next free. A false match therefore costs time, and changes no result.
- **Held units are in a gap buffer.** Ranges need key order. A plain sorted array is quadratic when a request with 500,000 claims is released,
  or interleaves with another. Claims ascend, so the gap passes over the array once.
- **`HashChains` is intrusive.** Contexts, attempts, grants, decisions and pending requests need no node, key object or virtual `equals`.
- **A prepare is encoded straight into its message.** The participant copies it once, and its contexts are slices of that copy.
- **One `Applied` names all decisions of 45 ms.** It is still sent only once the effects are durable. Its callback had also been what ended a
  large log entry between two commits, so that became `ShardLog.endAtomicWrites`.
- **`LoggedDemand`** drops the levels (7 bytes each, and only a waiter needs one), implies the shared header, packs a claim's tags and key length into one byte,
  and stores an interval's bound relative to the nearest limit of `int` or `long`. Logging the prepare as received would save a pass of 0.4 to 0.7 µs, but
  its 379 bytes would be written, sent and applied on three replicas, against about 135.

`AccessModelTest` compares the table with a pairwise check of all claims, including which holders are told of a waiter.

## What failed

**Skipping the validation of own units.** If the shard has not been written since a run started, the run's guards should hold. That saves
about 2 µs of 228. It was built with an assertion that validated anyway in tests, and 17 simulator seeds tripped it: a move *assumes* that its
destination has no header, without reading it. The skip could be limited to existing contexts. But it would make safety depend on every present and future kind of
run reading all that it guards, for 1%. It was removed. Only the second check of a held context's header is skipped.

**Objects were not the CPU cost.** The guess was that removing them would halve the time. Step 1 gained nothing: decoding once into objects was replaced by
eight passes over the bytes, at about 20 ns a claim and pass. Step 2 removed one pass, shortened two, and decodes integers only on demand.

**Pooling saves bytes, and costs time.** With the pools switched off in alternate rounds of one JVM, the median was 9.3 µs against 9.9, and allocation 2,001 bytes
against 1,388. A pooled object is cold when it is reused, and a store into it pays G1's barrier. Step 6 deleted them.

## Steps measured in pairs

On 40 nodes the hot leader's CPU limits the rate, and allocation does not. Separate JVMs differ by more than a small step gains, so the replay was changed. One JVM
loads each build with its own class loader, and the builds take turns in slices of 60 messages. Before each slice it writes 2 MiB, which evicts the L2 cache as
Raft and the sockets would. Four to six such JVMs ran at once, with the builds in random order. Their totals were 14 to 19 µs, but their ratios agree to about one percentage point.
The figures are the thread's CPU time, so they leave out the collector's pauses. **Neither step was measured on real nodes.**

| step | gain | allocated |
| --- | --- | --- |
| 5. Locking and validation share 32 row cursors, the header needs no search, and a claim skips the held units if none has its key's first byte | 2.5% | not measured |
| 6. No pools: requests 4.7%, contexts 0.8%, units 1.2% | 6% to 7% | 1,969 bytes, against 1,379 |
| both | 8% | |

These were measured and dropped:

| attempt | result |
| --- | --- |
| A request keeps its held units and deltas, so that a release parses no claim and searches only for a unit that it removes | No gain, with warm or cold caches. Requests were still pooled |
| The prepare's prefetch fills the row cursors, which saves one more look-up | No gain |
| No prefetch before a commit | 2.5% slower |
| No prefetch before a prepare | 0.7% faster. It stays, because the replay holds only one shard's rows, and so understates the misses |

The grant's record and its deletion take 0.5 µs in the store and the undo log, so bypassing the undo log was not tried. The replay takes no snapshots, and their frequency was not examined.

## What remains

After step 4, the profile of the replay is flat: no method has more than 7%. Of 12.5 µs, writing the effects takes 3.3, locking 2.7 (with the header's look-up), validation 1.6,
the grant's record and its deletion 1.6, unlocking 1.0 and decoding 0.9. Each context's row is found four or five times, and once less after step 5.

In one concurrent comparison, the default JIT options gave 11.1 µs and the parallel collector 10.4, against 12.4. Both differences are within the noise.

A larger gain needs fewer claims or fewer look-ups, and not cheaper ones: one guard for a header and its edges, or a row handle that a grant keeps until it is applied.
The coordinator still allocates some 25 small objects for an attempt, which belong to the state machine that the work on contention replaces.
The number of records is unchanged: each is part of the safety argument.
