# What a run costs, and why it did not halve

## The problem
At saturation on 3 nodes, `Planner.planEvent` is 34% of the loops: the application's code with its fields and collections 21, the footprint 2.7, and the plan with its own locks 7.4.
The aim was to halve that. The roofline is a prototype of the whole uncontended path, on three replicas and without I/O, at 10 to 25 µs. A run alone takes about 20.

**The aim is missed.** The steps below remove about a tenth of the leaders' CPU on `opening`, which is about a fifth of this part.

## How it was measured
As in [claim summaries](claim-summaries.md): each build in a class loader of one JVM, 8 leaders on one thread, **no followers, sockets or syncs**, and builds that take turns in slices of 320 events.
The figure is the thread's CPU time, 41 to 66 µs an event of `opening`, on virtual EPYC cores under a load average of 40 to 60. Histories were not checked.
Two copies of one build agreed to 0.1%. But the same pair of different builds gave from 0.1% to 1.8%, presumably by the compiler's choices. Treat a single figure below 2% as unproven.

## What the cost is
| experiment | result |
| --- | --- |
| Allocate 7.9 KB more for each event, beside its 15.6 | 2.2% slower, so all allocation is about 4% |
| A catalog of 8,000 students on 3 shards, against 100,000 on 8 | 53 against 47 µs in separate JVMs. The small one had some contention, but its locality gained nothing visible |
| Finding rows, in the profile | 10 to 11% of the leaders, for about 10 rows. A dependent load from memory takes 150 ns here, and an independent one 7 |
| The rest of the run | No method has over 1.3%, and few over 0.5% |

So the cost is the length of the path, which each event takes once, through much code. **The wrong guess** was that objects and cache misses dominate.

## Steps, each by itself
| step | `opening` | other loads |
| --- | --- | --- |
| [Skipping cache updates, and reading varints without a loop](claim-summaries.md#what-remains) | 6% and 1 to 2%, measured earlier | |
| Strings, numbers and flags are converted by one switch, not five virtual calls. A container that was decoded empty, and still is, is not encoded again | 3.0%, 2.9% | reads 6.1% |
| [Range guards are encoded with the footprint](local-reads.md) | 0.7% | reads 15%, with the rest of that step |
| A context is sought on the coordinator's shard first if the last one of its class was there. It took two failed searches of the cache before | 0.3% slower | `tpcc` 5.8% |
| Writing varints without a loop, and the shorter end of a read | 1.4% | reads 7.6%, `tpcc` 0.6% |
| Only an exact read of *another* shard makes additions update the cache. `getSeats` had disabled the first step for rosters | none | 80% reads: 1.3%, with the fourth row below |

The second and third rows gained `tpcc` 0.5%. Those from the second to the fifth gained `bank` 0.2%: its run is a fifth of its cost.
Runs are 1.01 for each request of `opening`. In the marketplace they are 3 to 4, which [fetching small collections](small-collection-fetches.md) lowers.

## What failed
| attempt | result |
| --- | --- |
| Collect 16 requests, and prefetch the rows of their arguments together | 1.8% and 1.5%. In a second version 1.0% on `opening`, 1.7% on reads, 1.1% on `tpcc`, and `bank` 1.1% slower |
| Also prefetch the contexts that the last run with the same argument opened | 2.3% and 1.3%. It removed 6% from the run, and the prefetch itself took 4%: its loops were too long for the misses to overlap |
| The same with loops of one load each | 0.8% and 0.9%; with the learned contexts 2.3% and 0.1%. Not worth a batch, a table and a second decoding of the arguments |
| Encoding short ids in one loop, finding a context's instance first, batching the updates of a digest, and decoding an empty map without its lists | 0.1%, 0.4%, 0.4% |
| Summarizing claims while they are written, and an insertion sort of the plan | 1.7%, 0.1%, 1.8%, 1.1%. Dropped: it computes in a second place the masks on which conflicts depend |
| Sampling `CounterProfile`, whose cache line all loops were thought to write | Each loop has its own runner, and so its own profiles. There was nothing to fix |
| Keeping decoded constants, such as a section's listing | Not built. Decoding one takes about 0.3 µs, and a kept one is eight cold objects |

## What is left
In % of the leaders: finding rows 11.5, the footprint 4.5, decoding and encoding values 4, opening fields and counters 3, scans 1.3, the ownership check 1.5, and the plan with its stage 10.
Halving needs code that is generated for each class and reads fields at known offsets of a row, with claims as bits. That changes the row, the claim and the log together.
