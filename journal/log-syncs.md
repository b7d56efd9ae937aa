# The cost of log syncs

## Problem
Forty nodes share one disk. At 20,000 events/s every node always has something to sync, so the device's queue, and not
the device's latency, sets the time of a commit round.

All figures are from a 32-core virtual machine with ext4 that **other work kept busy**. They support only coarse conclusions.

## System calls
A C program appended 600 bytes at a time to pre-zeroed files. Three alternating runs at a load average of about 20:

| method | 1 writer, p50 ms | 40 writers, syncs/s | p50 ms | CPU µs per sync |
| --- | --- | --- | --- | --- |
| write, `fdatasync` | 0.13–0.19 | 16,700–21,600 | 1.6–2.2 | 161–192 |
| `O_DSYNC` (used) | 0.12–0.19 | 16,700–20,400 | 1.8–2.3 | 157–188 |
| `O_DIRECT`, `fdatasync` | 0.12–0.16 | 18,700–23,900 | 1.6–1.8 | 110–156 |
| `O_DIRECT` and `O_DSYNC` | 0.12–0.21 | 18,300–21,600 | 1.8–2.1 | 112–162 |

The limit is about 20,000 syncs/s by any method, which costs three cores. A sync therefore takes 40 / 20,000 s = 2 ms. An entry
waits for half of the sync in progress and all of the next, so a commit round cannot average less than about 3 ms.

## Commit rounds
A throwaway driver ran only replication: 40 JVMs, 80 groups, 60,000 entries/s of 200 bytes, open loop, load average 46–59.
Three alternating windows of 2.5 s each:

| variant | p50 ms | p99 ms | syncs/s |
| --- | --- | --- | --- |
| Sync again at once (default) | 5.6, 5.6, 3.3 | 19, 19, 17 | 16,500–21,500 |
| The same with `O_DIRECT` | 7.1, 9.5, 3.0 | 23, 31, 8 | 13,000–23,500 |
| At most one sync per 3 ms | 8.5, 9.2, 4.1 | 30, 41, 15 | 7,900–11,000 |
| Pause for 100% of the mean sync time | 4.5, 6.0, 3.4 | 19, 23, 9 | 9,400–12,800 |
| Pause for 200% | 6.6, 4.8, 3.9 | 91, 18, 14 | 6,700–9,600 |
| Pause for 400% | 7.3, 4.6, 6.2 | 135, 12, 17 | 4,100–6,600 |

CPU use was 6–13 cores, driver included, and followed the other load, not the variant. With 6 nodes at 12,000 entries/s,
p50 was 1.22, 0.87 and 0.88 ms, with syncs of 0.65, 0.48 and 0.48 ms.

## Decision
- `O_DIRECT` saves 20–30% of a sync's CPU in isolation, but nothing that showed end to end. It needs a JDK-internal
  option and a file system that supports it, so it is not used.
- A pause of 100% saves 40% of the syncs at the same latency. We expected lower latency too, and could not show it. It is
  `ReplicationOptions.syncPausePercent`, off by default, since on a dedicated disk it can only delay commits.

Both deserve another measurement on a quiet machine with the full workload. Not tried: syncing on only two of three replicas at once.

## Format choices
- Frames are not padded to blocks. At 500 syncs/s that would fill 2 MB of log a second per node, and force snapshots.
- Segment sizes double from 128 KiB. Three full segments for each of 400 nodes would be 4.8 GB of zeros at startup.
- The log is read only at startup. A follower beyond the 16 MiB cache gets a snapshot from the live state, which removes the need for an index.

## The pace of snapshots
At 50,000 requests/s under `ownership`, p99 rose to 100-380 ms for a second every 4 to 5 s, which is about how often the hot leader's log reaches its limit. A snapshot took 13% of a loop
in one profile, and that loop is 80% busy already. The interval between chunks, formerly 4 ms, now falls from 32 ms to nothing as the log goes from its limit to twice that.
In one pair of runs at 52,000/s, 1 of 24 seconds exceeded 60 ms instead of 3. That does not confirm the cause: neither run had the large spikes, and the later runs on a quiet machine were disturbed by its host.
