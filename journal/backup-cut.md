# A consistent cut for backups

## Problem

Shards have no common timestamp or version, because validation is by value. A backup still has to be one
cut of all of them, without refusing events and without a cost per event.

## Options

| option | verdict |
| --- | --- |
| One read-only event over everything | It blocks all writers for the whole copy |
| An epoch number in every commit message | No pause, but a cost per message and a change to the protocol |
| Defer decisions and the deletion of their records | The first plan. A coordinator validates its own units and decides in one step, so this needs a new state in `Attempt` |
| Defer appends to the log | Chosen. The protocol already tolerates a slow sync, so it needs no change |

While every leader is paused, the logs are what a power failure could leave. The correctness of the cut
thus reduces to that of crash recovery. A pause is in memory and expires by itself; an expired pause or a
change of leader invalidates the attempt and blocks nothing.

Entries are recorded when they commit, not when they are appended. A snapshot chunk has committed values,
so chunks and entries then form one stream that can be applied in order, with no buffering at either end.

Parallel commit broke that reduction. A power failure ends the original history, but a backup does not. A staged plan whose
grants were durable at the cut committed in the restored cluster, while the original could still withdraw it and refuse the
event. 150 random seeds missed this, and a scripted test shows it. Dropping staged plans in the restore would lose
acknowledged events. So a shard stages nothing while it is being copied, and declines to pause until no staged plan is left.

## Restore

- Writing data directories offline would need the file on every machine and a second writer of the log
  format. Loading a running cluster through its own logs needs neither.
- A replicated marker fences each shard. It is read once per term, and the leader resigns to change it.
  Stopping and restarting the commit layer within a term would reuse attempt ids.
- Prepares and decisions name Raft terms that the new cluster has not reached, and a leader ignores
  messages about future terms. Resolving them in the restore would duplicate the code that applies
  effects and outcomes. They are renumbered into term 0 instead, and ordinary recovery resolves them.

## Evidence

- 300 simulator seeds passed, with cross-shard transfers and a fault at about every second command of
  both the backup and the restore. With pauses that do not overlap, the same check finds a nonzero total
  balance; that is a test too.
- Three real nodes at 3,000 registration requests/s, on a machine with a load average of 45 on 32 cores:
  5.1 MB in 2.0 s, one pause within 50 ms, nothing refused. The restore onto two nodes took 2.0 s. The
  machine was too noisy to show the pause in the latencies.

The format fixtures are written and opened by simulated nodes, which run the same storage code. A data
directory contains its node's address, so real processes would need fixed ports.
