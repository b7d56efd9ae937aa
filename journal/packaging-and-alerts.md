# Packaging and alerts

## Problem
There was no unit file, image or alert rule, and no metric for free disk, a missing voter or the last backup.

## Decisions
- **The last backup's time is not stored.** `tenure backup` tells the nodes after its file is durable, and they keep a gauge in memory. The rule takes the maximum over 26 hours of history, so a restart loses nothing.
  Storing it in the metadata group would have changed a format for a value that only Prometheus reads. The end of a shard's stream was no use either: exports end one too, and the file can still fail afterwards.
- **A missing voter is counted by its leader,** from the silence that Raft already tracks. The lag in entries is 0 for a dead follower of an idle shard.
- **Free disk is read at each scrape, off the loops,** since that call can block on a stalled disk. So it is not in `status`.
- **The example keeps its checkout paths in the distribution,** so its documented commands work in both. That repeats 7 MB of jars.
- **No `DynamicUser`,** which implies `RemoveIPC` and so would delete the boot marker at each stop. **Pods start in parallel,** since no node is ready before a majority runs.

## The trial
No container engine was available. Three nodes ran from the unpacked distribution with the StatefulSet's arguments and TLS, as user 10001, each in its own network and mount namespace, and in cgroups of 2 cores and 1 GiB.
Each start had a new IP address and an empty `/dev/shm`. The machine was busy, so the times are no figures.

| step | result |
| --- | --- |
| Start | One loop and a heap of 716 MiB, from the limits |
| SIGTERM and restart of each node in turn, at 1,000 requests/s | Exit status 143; 0 of 69,826 requests refused or unknown; the slowest took 545 ms; the example's invariants held |
| SIGKILL of all three, and a start at three new addresses | Ready without an operator, with an equal export |

Nothing in the node had to change. The cgroup's peak use was 1,015 MiB, page cache included, and no node was killed.
