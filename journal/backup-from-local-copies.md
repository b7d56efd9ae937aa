# A backup reads copies that the leaders have made

## Problem

The [cut](backup-cut.md) was fixed only once one receiver had caught up with every log. Unread entries waited in memory, and a shard that exceeded that started again.
So a backup could not finish once the logs grew faster than the receiver read: about 50 MB/s between machines. Any leader change discarded a shard's progress, eight of them failed the backup, and no plan was staged from start to end.

Simulated, with 4 MB of state, logs that grow by 4 MB/s and a receiver of 1 MB/s, both seeds failed with `the backup lags behind one node's shards by more than 18570103 bytes`.

## Options

| option | verdict |
| --- | --- |
| Spool the unread entries, and keep the order of the phases | Not built. The receiver still has to outrun the logs |
| Cut first, then copy with before-images | Not built. It bounds the transfer by the state, but needs the set of all keys written since the cut in memory, and a leader's term must last for the whole transfer |
| Send a replica's own snapshot and log | Not built. They have up to five times the size of the state, and compaction would have to wait for the receiver |
| **Each leader writes the same stream to its own disk, and the receiver reads it after the cut** | Chosen |

The stream, the cut and the file format are unchanged, so restore and export needed no change. The file has the state, and the entries of the seconds that the slowest disk needs.
One chunk of a loop is in flight at a time, in the same queue as the entries, so the copy takes what the disk has left.

A sealed copy needs no term, so the command reads it from the node that has it. Staging ends one round trip before the pause, and resumes one after it.
The priority for lagging streams is deleted, and failures are counted for each attempt at a cut.

**Version 8.** The commands are the same. Before the cut, a node with a file answers a read with an empty page, which is complete once its copy is. So one loop in the client serves both kinds of node, and the command of version 8 works with the new nodes. Beside an old node the old limit applies to that node's shards.

## Cost

- A node that stops during the transfer costs a whole new cut, where it cost only its own shards. The file keeps what had been read.
- A backup needs a writable disk on every leader. Its copies may take a fifth of a loop's disk, which is what the log and the snapshots leave.
- The limit on memory remains, for a disk that stalls. I had hoped to delete it with the restart.
- The command of version 8 still follows the leaders, so a leader change during its transfer costs it a new cut.

## Evidence

`BusyBackupTest` has the case above: it finishes with one stream for each shard. It also covers a leader change and a crash after the cut, a stalled command, and an unwritable disk.
200 seeds each of `SimulatedBackupTest`, `BackupPipelineTest`, `MessageBackupTest` and `ContendedBackupTest` passed.

On three real nodes with 36 shards, about 120 MiB of state and overwrites at 60 MB/s, the command was stopped for 500 ms of every 600. One run each, at the same time on a shared machine:

| | time | file |
| --- | --- | --- |
| before | 13.8 s | 612 MB |
| after | 6.3 s | 162 MB |

Neither refused a request. On a cluster with one node of 3c12e536 and two new ones, the commands of both builds wrote backups from which 3c12e536 exported every context.
