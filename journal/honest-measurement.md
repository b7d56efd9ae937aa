# Measuring the worst second, and what causes it

## Problem
The main figure is the p99 of the worst second. A review of the benchmark found five ways in which it flattered Tenure, and
no way to say why a second was bad.

| Flaw | Fix |
| --- | --- |
| The default check read only the export, so an export from before the replay passed | The history checker is in the repository, and is the default |
| A refusal after 1 ms counted as a 1 ms request, so shedding load improved the percentiles | It counts as at least the 10 s deadline |
| Refusals in the warm-up were not shown | They are on the result line, and make a run not sustained |
| Only Tenure's load generator had a dry run | [The peers](peers.md) have one too |
| A 35 s run has no snapshot on an ordinary node | The result line counts snapshots, and a run can last ten minutes |

The options for a refusal were to leave it out, to count it as infinite, or as the deadline. Leaving it out still rewards shedding.
Infinity fits neither a histogram nor JSON. The deadline is what a caller may have to wait in any case.

The figures used to come from the measured checkout's load generator, so 7e05279 would have kept the old definition in a comparison.
The benchmark computes them from the history file instead, with the one `Summary` that `registration replay` uses. The checker's
own figures, a second implementation, were deleted.

## Attribution
It had to work on 7e05279, so it observes from outside.

| Option | Verdict |
| --- | --- |
| OTLP traces | Have phases and the coordinator, but only for a sample, and add an exporter's cold code to every node. Not tried |
| A recorder event for each slow event, in the product | Would link fetches to requests, but not in old versions. Not built |
| Flight Recorder, attached after the import, and `schedstat` polled every 2 ms | Chosen |

The recorder is attached with `jcmd`, because an option that starts it changes the module graph, which the AOT cache is tied to.
That was reasoned, and not tried. Fetches are counted by JDK 25's method tracing on `Fetcher.fetchUnits`; a test fails if a rename makes the count 0.

A history does not name a request's nodes, and among 40 nodes something is always stalled. Plain overlap would therefore
explain every request. Two rules limit that: one stall must cover half of the latency above the median, and the same rule is
applied 137 ms later as a control. The first run showed why. It had 5 nodes of 7e05279 at 2,500/s, on a machine with a load average of 88
on 32 cores, and 1,001 requests over 8 ms:

| Cause | Attributed, % | By chance, % |
| --- | --- | --- |
| Core wait | 42 | 22 |
| Collection | 14 | 0 |
| Compilation | 8 | 5 |
| No single stall | 35 | 72 |

Half of the core waits and most of the compilations were coincidence. The three collections of the worst second (17 to 22 ms) were not.
The first version also reported each collection a second time, as a safepoint, and put Netty's 162 µs under "other".
It also recorded no sync at all, which looked like a fast disk, so the table above has syncs under the other rows. In JDK 25, a positional
`FileChannel.write` is recorded only if the event for *reads* is enabled. A test records one such write with the benchmark's settings.

Limits: a fetch is not linked to its request, so it ends up under "no single stall", beside a rate of fetches by second. A sync is seen only if it
is a write or force of a JDK file channel on a log or loop thread. The overhead was not measured on a quiet machine.

## Faults on the hot leader
The node's own fault injection drops whole messages, for all peers, and so skips TCP's retransmission. The faults come from outside instead.

- **CPU:** SIGSTOP for 90 ms of each 100. A cgroup quota would be the same pattern, and would change the machine's cgroups.
- **Packets:** the test kernel has no `netem`, so it is nftables, in a namespace of the run's own. All nodes share 127.0.0.1. A list of a node's
  ports fails at its first reconnection, and a namespace per node needs another way to start a cluster in each version. So each node runs
  under its own group id, and an output rule learns its flows.
- The first attempt set the group id in a `java` wrapper under `JAVA_HOME`, which `cluster start` overwrites. Nothing was dropped, and
  the run looked like a perfect recovery. Only the check that the drop counter is not 0 caught it. The wrapper is a `bin/tenure` under `tenure.home`.
- On an overloaded machine, finding the leader delayed the onset by up to 7 s, and the "first 3 s" were then free of faults. The windows start at the actual onset.

7e05279 on 3 nodes at 1,000/s reproduced the known failures: `slow-cpu` had 293 refusals in 7 s, `cut` 1,257 "no majority" in 5 s, `cut-outbound` 953 in 4 s, and
`packet-loss` a p99 of 0.9 s in its worst second.

## The real shape
Scaling 7,500 students to 400,000 could multiply capacities or repeat courses. Multiplied capacities give sections of up to 53,000 seats, which no
university has. Courses are repeated 53 times, so sections keep their real sizes and times. The 43 departments stay, and the largest gets 11% of the requests.
The traffic is `opening`'s, so only the catalog differs; 99.55% commits serially. After the two generators were merged, `opening` was compared with its earlier output at scale 0.05, and is identical.

## Ten minutes
Generating 12.1 million requests took 8 minutes on the busy machine. 97.3% commit serially, because schedules fill up.
Tarantool served that trace at four times its rate, and the history was written. That run was then lost when the shared machine ran out of memory.
The checker took 66 s of CPU and 1.0 GiB for the first 1.5 million rows at a load average over 100, of which 14 s were for the catalog and the export. That extrapolates
to 7 minutes and 8 GiB. The whole check, and a ten-minute run of Tenure, remain to be timed on a quiet machine.
