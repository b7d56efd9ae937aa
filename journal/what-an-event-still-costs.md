# What an event still costs, and why it did not halve

The targets were 110 µs for an event at saturation, 15 µs of it on the hot leader, and 200,000 requests/s. **They are missed.**
The best run on 3 nodes of 10 loops gave 152,000/s at 144 µs, from 107,000 to 121,000/s at 175 to 206. That includes shared connections, which removed about 20 µs of the kernel's time,
and [one-phase commits](one-phase-commit.md). It was one unchecked closed loop on 32 virtual cores. Its busiest loop ran 89%, which by calculation is about 18 µs for each event of the hot department.

Those runs were on different hosts. [On one host](where-the-time-goes-on-one-machine.md), CPU fell by 11 to 15%, and the rate rose by 1 to 9%.

## The rig
`scripts/compare-cost` runs three real nodes of five loops in one thread, at a simulated 75,000/s, with Raft, followers and snapshots, but no sockets, files or check of the history.
Each build is a process, and their threads rotate over four cores every 50 ms, so JVM options can be compared too. An event costs 58 to 83 µs there, depending on the machine's other load, which was 20 to 90.
Equal builds agreed to 0.7%, and builds with trivial changes differed by up to 1.7%. **Each figure is one run, so treat less than 2% as unproven.** Most are from its prototype, with 100,000 students.

## The compiler's limits
The limits on inlining that shorten the first seconds cost a tenth of the steady state. Wider ones regain 8.1%, for half of the JDK's compile time; [that entry](first-seconds.md) has the table.

No gain came from loop optimization, forced inlining of 17 patterns of accessors, wider type profiles, other allocation prefetches, AVX2 (+2.2%) or plain object headers (+1.2%).
Regions of 8 MiB gave 1.3%. The parallel collector gave 5.0 and 5.8%, but stops a node for every old collection. The AOT cache and the warm-up do not harm the later code.

## Ceilings
Each row is an unsafe build, with one-phase commits.

| omitted or changed | CPU |
| --- | --- |
| Storing staged plans, receipts and the history in record logs | -4.5%, of which the history 0.6 |
| Receipts and their acknowledgments | -2.2% |
| Access to the system contexts: outcome, version and standing copies | -1.8% |
| The reads in a logged demand, 62 bytes | -1.7% |
| The passes for memory, notice urgency and awaited contexts | -2.0% |
| The hooks for relocation and shares; updating the cache | -0.2%; -0.4% |
| The last two rows together | -4.8% |
| Applying the coordinator's own effects when it stages them, with warm rows | -0.4% |

## What failed
| attempt | CPU |
| --- | --- |
| Renewing a run's pooled objects, hash buckets and cursors, so that stores into them skip the fence of G1's barrier | 0.0%, -0.1% |
| Copying up to 16 bytes as two words | +0.1% |
| Safe shortcuts for the memory, urgency and cache passes above | -0.2%, +0.8% |
| Compacting record logs from 12 KiB, or from 192, and not 64 | +2.1%; -0.1% and +1.5% |
| Followers that apply 128 KiB at a time | +0.7% |

Argued, and not built:
- **Reads as a mask in the log.** A new leader would hold whole groups, so a grant of a failed coordinator would block every addition to a hot counter.
- **Cancelling records within a follower's batch.** Receipts and decisions live for about 100 ms, and a batch covers about 10.
- **A longer log between snapshots,** which are 4.5% of the rig with 400,000 students, and 6% of real nodes with the disk's threads. New segments are first filled with zeros, so only a long run gains.
- **Slots and masks throughout.** Locking, validating and logging a plan are together about a tenth of an event now.

## What stands in the way
- **The length of the path.** With three loops and 80 events in flight, so that far less misses the cache, an event still cost 60 µs against 71 on 30 loops.
  In % of the rig with 400,000 students: the run 27, the plan and its stage 8, the coordinator's commit 15, the participant 12, followers 12, Raft with its callbacks 8, and snapshots 4.5. Finding rows is 15 across those.
- **Real nodes take about twice the rig's time,** 125 µs of user CPU. A spin loop is 1.45 times slower when all virtual cores are busy, and the rig lacks the transport, the log's threads and the compiler. No single cause was found beyond those.
- **At saturation 7 to 9 cores are idle,** while the mean loop runs 60% and waits 16% for a core. So the busiest loops bind before the machine's CPU does.
- **A read is not the cost.** With 80% reads the rig takes 21.8 µs a request, which leaves under 10 µs for a read. The rest of a real read is outside the core.

The next step would be receipts as one watermark for each coordinator, and then a store for staged plans that copies nothing: at most 2.2 and about 3%.
