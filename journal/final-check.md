# The independent check of version 8

Rolling upgrades, proposals of added shards, a cache of repeated reads and new rules for empty and damaged replicas made the [earlier checks](independent-check.md) obsolete.
This one is the work of a model that wrote none of the product. It ran real processes at 7a4e75a7, and again briefly at 5100436a, which fixes its one find.

**No write was lost, no history was unserializable, and no answer took over 10 s.** One timer saw a time before its due time.

## Promises and checkers

| promise | checked by |
| --- | --- |
| Acknowledged events survive, also a minority of empty, old or damaged disks | all four |
| Commits and rejections are strictly serializable. Refused events have no effect | all four |
| Every request is answered within 10 s, and `unknown` resolves | all four |
| An idempotency key has one outcome, over Java and HTTP. Ownership has no cycle | lists, registers |
| Escrow and split counters change no result | lists, registers, bank |
| Follow-ups and timers run once, not early, and not after a cancellation | lists, registers |
| Subscribers get the committed messages in order. Large reads are consistent | registers, bank |
| Exports, indexes, listings and watches are right | bank |
| A deployment is one instant. A backup is one cut, and restores, also after shards were added | lists, registers |
| Versions 7 and 8 serve together and roll back. Finalization is refused beside an old node, survives its leader, and then refuses old builds | lists, bank |

*Registers* is [`scripts/check-promises`](../docs/faults.md#checking-the-promises). The other three are not in the repository. *Lists* appends to lists and searches for dependency cycles.
*Bank* replays transfers between 3,000 accounts against a model. *Registration* checks a history and its export against the example's rules.
Planted in real records, 20 of 20 violations were reported for lists, a stale read for bank, and two refused commits for registration.

Lists and bank ran with **TLS**, and with a network namespace for each node, so partitions dropped real packets. A preloaded library injected disk faults and clock jumps.
Their nodes had small heaps and no warm-up. The triggers of spreading and splitting were the defaults, except where the table says *lowered*.
The lists checker predates the rule that a refused key may run again. It now accepts a refusal that began before the key's outcome was known.

## Runs at 7a4e75a7

Faults overlapped each other and the operator's commands: moves, deployments, backups and exports. Two or three clusters shared 8 busy cores, so many requests were refused.

| checker | nodes | subject | requests | committed | faults | commands |
| --- | --- | --- | --- | --- | --- | --- |
| lists | 4 | Upgrade from the real 3b05906e, rollback, mixed builds and an old client. The metadata leader is killed in `finalize`. Then the old build starts on a current, an old and an empty disk | 73,622 | 50,554 | 97 | 54 |
| bank | 3 | The same | 584,298 | 392,186 | 53 | 31 |
| lists | 4 | Five additions of shards, each with a founder lost, wiped or given an old disk. Three restores of the grown cluster | 38,896 | 34,113 | 44 | 43 |
| lists | 3 | Four more, with cut links. Two restores | 28,746 | 24,782 | 46 | 24 |
| lists | 5 | Five replicas. One is emptied while another is lost, also while the only other copy of the last writes is paused | 35,229 | 24,882 | 37 | 20 |
| lists | 3 | One or two logs are unreadable for one start while the third lags. A flipped bit | 24,039 | 13,104 | 6 | 7 |
| lists | 4 | `recover --disks-intact` under load. `--accept-data-loss` of four shards and the metadata group, which lost their majority while idle | 12,416 | 9,482 | 20 | 4 |
| lists | 4 | `scatter`, large writes, and all kinds of fault, with failing and torn writes | 33,652 | 23,638 | 56 | 24 |
| bank | 4 | 778 large reads and over 7,000 cached reads | 314,725 | 200,734 | 28 | 21 |
| bank | 4 | *Lowered:* at least four splits and merges of counters | 615,263 | 535,623 | 27 | 20 |
| registration | 4 | *Lowered:* at least 553 spread contexts and two splits | 479,223 | 106,226 | 41 with commands | |
| registers | 5 | Seed 41, `scatter` | 54,809 | 15,631 | 37 | 24 and moves |
| registers | 4 | Seed 42, `ownership`. **One early timer** | 55,083 | 23,059 | 40 | 26 and moves |

The slowest answer took 8.06 s. Another 1,752 reads, each repeated until it could be cached and then invalidated by a write, a move, a deletion or a change of owner, were all right.
Seven runs on earlier commits of this version, with about 1,170,000 requests, had no violation either.

## 30 minutes of registration

`tenure chaos` sent 20,000 requests/s for 400,000 students to five nodes on 10 cores, without interruption, with the default options and heaps of at most 2,500 MiB.
It injected 25 pauses, partitions, flaps, disk stalls and clock jumps. No node restarted, since that would hide a leak. **Its own check and the independent checker passed all 36,099,094 records,** which include the warm-up. The slowest answer took 6.05 s.

- **2,520,231 of 35,999,121 requests were refused** as `overloaded`, and none was unknown. 98% of the refusals fell in the first 8 minutes, in which other programs took about two thirds of those cores.
  815 fell in one flap, and 47,851 in 13 seconds in which the clusters that reproduced the find shared the cores. A trial of 60 s at 28719c5c, on a quieter machine, refused none.
- **The trace fills the catalog.** 6,955,928 requests committed and 26,522,962 were rejected. At the end only 1,000 a second committed, so this is not 30 minutes of the opening's write rate.

| largest of any node, MiB | minutes 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| resident | 954 | 955 | 958 | 959 | 992 | 1,002 |
| used heap, with garbage | 429 | 532 | 569 | 584 | 601 | 612 |
| log | 732 | 811 | 867 | 919 | 935 | 943 |
| snapshots | 158 | 222 | 263 | 267 | 275 | 293 |

Heap and log grew with the stored enrollments, and ever more slowly. Neither was quite flat at the end. No node had over 1,680 outcome records or 564 decision records.

## The find

**A timer with a delay of zero could see a `getTime()` up to 999 µs before its due time.** Its key has only the time of sending, rounded down to a millisecond, and that was the lower bound of its time.
It needs a node whose clock is behind the sender's event time. Seed 42 met that once, during a clock jump.

The first reproduction failed: a slow clock alone does nothing, since sender and timer read the same one. The sender's time must first be raised by a field that another node has written.
With that, and one clock 500 ms behind, 24 of 64 timers were early, at 3b05906e too. None was with equal clocks, with a delay of 1 ms, or at 5100436a.

Three short runs at 5100436a had no violation:

| checker | subject | requests |
| --- | --- | --- |
| registers | Seed 42 for 100 s, with 19 faults, clock jumps among them | 20,434 |
| lists | A founder is lost on three nodes, with clock jumps | 13,101 |
| bank | 20,000 accounts and a hot counter at about 36,000 requests/s, without TLS, under pauses and a kill. 1,397,939 one-phase commits | 2,335,120 |

An added shard that lost one of three founders had a leader after 22 s. In the earlier run with cut links, that took 60 s.

## Changed tests

Each test that changed since 3b05906e was compared with its diff. `CpuOverloadTest` had lost its case of an unsplit counter and that bound on goodput, which 373bc92d restored.
35284cd7 restored `readsNoOtherStoreOfItsNode`. The shortcut in `SerialModelChecker` only removes candidates, so it accepts no more histories.
28719c5c replaced `saturatedShardOfABusyClusterSpreadsNothing`, which f8e0c514 had just added, along with its rule. The others are as strict as before.

## Not covered

- The loss of unsynced writes, since the page cache survives a kill.
- More than five nodes, nodes with several loops, and registration above 20,000 requests/s.
- Spreading and splitting at their default triggers. No sampled counter showed either, even at 36,000 requests/s.
- A kill of the metadata leader before the finalization commits. The kill followed its log line, which is after the commit, and before any node had marked its directory.
- `recover --accept-data-loss` with writes in flight, the expiry of outcomes, and reports over 400,000 contexts.
- Whether a refusal was necessary.
