# A suspected leak for each fault or deployment was not reproduced

**Found by** a reviewer, from two earlier runs: the used heap had risen from 33 to 69 MiB in 30 minutes of faults, and the live heap by 2.4 MiB in 20 deployments.

**Attempts.** Both measured the live heap after a full collection, with `jcmd GC.class_histogram`.

| run | live heap of a node |
| --- | --- |
| 4 nodes for 30 minutes: 180,000 transactions that append to lists, and about 500 pauses, partitions, disk stalls and clock jumps | 12.9 to 13.1 MB after a minute, and 14.9 to 15.4 MB at the end. The number of objects did not rise |
| 1 node, 80 deployments, with soft references cleared | 12.4, 12.0, 12.0 and 12.1 MB after each 20, with four application class loaders each time |

**Result.** Nearly all growth between minutes 10 and 22 was in byte arrays, beside more of the store's slabs, which hold the growing lists. The earlier 69 MiB included garbage.
Nothing was changed, and there is no test.
