# One long pause does not show an overload

Tried to amend rule 5 of [writers at gates](writers-at-gates.md). **None of the options was kept.**

**Problem.** A pause or kill of the hot owner's node cost `administration` requests of 2.5 and 3.1 s, against a target of 1 s. The guess was a gate that waits for a dead holder. That costs only the gate's timeout.
On 40 nodes (32 cores, loopback, 20,000/s) the writes took at most 0.85 and 0.88 s in two runs, and the audits 1.9 and 1.2 s. A cold start also had requests of 1.8 and 2.8 s.

The simulator showed two causes: 12 nodes, the real trace at scale 0.15 and 20,000/s, 14 to 16 µs a message, syncs slowed until p50 was 8 ms, and the hot department's leader killed.

1. **The backoff.** The next round waited for the square of one pause. Grants that have queued during a failover count as round trips, and raise the gate's timeout from 100 to as much as 400 ms, whose square is 10 s.
   One run had audits of 1.8 s, and writes of 0.46 s.
2. **A convoy,** in about a quarter of the runs. Two writers that wait at one gate take turns at a unit that both need, and reach 16 yields within 100 ms.
   They are admitted exclusively, and outrank everyone at the hot quota. Ordered waits rise from none to 6,000 a second, hand-downs and gathering follow, and requests take 1.3 to 2.6 s.

## Options

| option | result |
| --- | --- |
| **Charge a pause above 100 ms only as far as the one before it was as long** (325059df) | After a single long pause the next round starts within 0.7 s, in a scripted test. But both real runs of 7a4e75a7 refused requests, 2,004 and 8,316, and neither run without it had. Reverted on that evidence, although those runs paused at another second |
| Charge only 34 ms, and end the backoff when a silent shard gets a new leader (e78d3c03 and 605cd14d) | Together with the next row, the slowest request took 0.50 to 0.66 s in three simulated runs. The one real run collapsed: 17,847 refused, 22 elections and 278 gate timeouts |
| Count the yields at one gate once (605cd14d) | No convoy in nine simulated runs. **It is a livelock:** attempts of one shard yield to each other within one iteration of the loop, which only the exclusive admission ends. Seeds of `reports` never finished. Reverted in 67d75523 |

The collapse was first blamed on gates that time out during the backlog, and so the second row was dropped. It did not repeat in the simulator, even with messages up to six times as costly for 0.8 s.
The livelock was found afterwards and was in that build, so it may be the real cause. The second row deserves a run without it.

**The target is missed.** An audit can still wait for the election, one timeout and the backoff, and the convoy remains.
Next: a writer that yields at a gate asks again only once that gate has opened, which ends both the livelock and the count. Then try the second row again.

**No small test shows it.** With 300 members, 1,000 to 4,000 writes and 40 large reads a second, a simulated power loss cost the reads at most 0.75 s. They exceeded 1 s only with a one-way latency of up to 8 ms or more,
and somewhat above that they did so without a fault too. A test in that narrow range would not isolate the failover.

## Other figures

- Three nodes of ten loops, `opening`, the busiest node paused for 5 s, at 36cc4423: at 65,000/s nothing was refused, the slowest request took 891 ms, and 180 ms at the node's return.
  At 110,000/s 19,973 were refused as overloaded, with the busiest loop up to 93% busy. Nothing was changed for that.
- `administration` under `scatter` had a p99 of 43 ms, a worst second of 49 ms, and 2,667 refusals in the first 2 s of its warm-up. That is one run of the build that collapsed, and has no baseline on the same day.
- `last_seats` took at most 0.74 s through a simulated pause. It was not run on real processes.
