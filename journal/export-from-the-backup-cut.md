# An export is a backup, read through its own application

## Problem

In a trial as a new user, nothing could leave the cluster. A backup is opaque, one read-only report over 60,000 students got 17 to 51% of enrollments refused,
and the example's export failed while anyone wrote. No command showed a context's fields.

## Options

| option | verdict |
| --- | --- |
| One event for each context, with versions read before and after | The example did this. It needs versions in the application, and never succeeds under load |
| A snapshot on the leaders, from before-images | No file, but memory on every leader for the whole export, and a failover ends it |
| Restore into a cluster inside the command | Ordinary recovery, but all data in memory, with Raft and timers that must not fire |
| Convert stored bytes to JSON without the runtime | The least CPU, but a second reader of layouts, views, added fields and shared objects |
| **Take a backup, load one class, and read each context by a system event** | Chosen. A node does nothing new, and `inspect` is the same event on the live cluster |

**Grants.** A cut has grants whose events are decided, and others. `RestoredAttempts.listDecidedClaims` returns what recovery would apply, beside the code that restore uses.
Without it, 12 of 20 fault seeds and the scripted case fail, so such cuts are the rule under load. Each seed's export is compared with the restored cluster, and so is the export of every released format's backup.

**Memory.** The stream is fuzzy, so a unit is final only at its end, and a class must be held whole. The view loads one hierarchy for each pass over the file.
A run that needs another, such as for the concrete class of a member, misses, and the view loads that too. Partitioning a class on disk would bound the memory further, and was not built.

**Size.** A result is limited to 4 MB and an event to 500,000 units, but a collection is not. Entries are encoded one by one, and the offline run has no limits.

**Jackson annotations are ignored.** An export that silently lacked a `@JsonIgnore` field would lose data for someone who moves to another system. Both commands therefore need the admin token, which can take a backup anyway.

## Cost

400,000 students, a backup of 148 MB, three nodes with one loop on loopback. The machine was shared, with a load average of 45 to 60 on 32 cores, so these single runs are only indications.

| | time | output |
| --- | --- | --- |
| `inspect` of a student; of a department with all its members | 2.8 s; 1.9 s, mostly the JVM's start | |
| the backup alone | 5.5 s | |
| export of 60 quotas | 7.0 s | 6 KB |
| export of the students | 17.5 s; 16.4 s in a heap of 400 MiB | 55 MB |
| export of every class | 22.9 s | 90 MB |
| the example's export, at 1,000 requests/s | 35 s. None refused; p99 52 ms, and 29 to 38 ms without | |

A profile has 48% in the runs, 36% in passes over the file, and 7% in JSON. **The remaining gap:** a small class costs a whole backup. A filter on the leaders would decode every entry on their loops, and would have to know which other classes the runs will need.

About 1,070 lines of main code were added, and 35 removed.

## The example

`registration export` converts the files of `tenure export`, so it now depends on the names of private fields, and repeats three subtractions and additions of the getters. A test requires its files to equal those of the walk by events.
That walk stays as `--by-events`: it needs only the client token, and the fault and benchmark checks should verify what events read, not a backup.
