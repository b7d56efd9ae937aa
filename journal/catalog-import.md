# Importing 400,000 shared students

All figures are single runs on a 32-core machine that other work kept at a load average of 40 to 100.
Only the large ratios mean much.

## Problem

A student belongs to several departments, so the import adds over a million ownership edges to 60
contexts. It must take at most 30 s, and be safe to run again.

Students and departments are created as roots and then adopted. Created by their owner, all
departments would live on the university's shard.

## Adoption

| 60,000 students, 9 departments, 4 nodes | seconds |
| --- | --- |
| one event for each student, 4,096 in flight | 30.6 |
| holders of equal key ranges grouped | 9.6 |
| the same with 256 in flight | 9.5 |
| 200 students in each event, 32 in flight | 4.2 |

The first version failed at full size, with refusals for exceeded deadlines. I guessed that a
department's map size or open count had become an exact read. That was wrong: a profile showed the
access table. Each adoption holds the department's range of owner edges, range holds were one list
for each context, and every write and release scanned it, so the cost of an event grew with the number
in flight. With holders of equal ranges sharing one entry, the counters showed no waits and no stale plans.

A smaller window removed all 61,529 overload refusals and changed the time by nothing, so what
remained was CPU for each prepare. A batch asks each shard once: 901,000 messages became 110,000.

Batches are by student, with all of a student's departments in one event. Batches by department were
not built: each would write its students' owner edges, and concurrent batches nearly always share a student.

## Full size

| seconds | courses | students | adoption | 197,234 enrollments | total |
| --- | --- | --- | --- | --- | --- |
| 8 nodes | 2.3 | 4.5 | 9.1 | 9.3 | 29.3 |
| 40 nodes, an earlier commit and a busier machine | 5.4 | 10.5 | 17.3 | 18.2 | 56.2 |

At that point, students, courses and initial enrollments were one event each.

## Batches by shard

A batch in file order touches nearly every shard. A batch now has the students of one shard and runs
there, or the courses of one department. Its size was first a constant 2,000 contexts, with a window of
one batch per shard, up to 64.

On 10 nodes with a quarter of the catalog, that was **slower** than the import before it: 11.3 and 10.3 s
against 7.8 and 7.9 s, although the nodes used less CPU (50 and 46 s against 58 and 63 s). With the final
sizes, on overloaded cores, the two could not be told apart (32 and 25 s against 28, 27 and 30 s). The
gain is in the number of prepares, which matters only with many shards.

The import also warms the nodes' compilers, and now runs far fewer events. p99 in the first second of a
step to 5,000/s on those 10 nodes was 40 and 47 ms before, and 33 and 335 ms after; a later series was 220
to 620 ms for both, and a third 82, 43 and 147 ms against 30 and 98 ms. Other load decided these figures, so they show neither harm nor its absence.

## Ten times the size

400 nodes had needed 376 s for ten times the data. Three things are not linear.

**Prepares.** Ten times the catalog has ten times the departments, so 500 students no longer touch about
40 shards but about 400. The prepares grow a hundredfold, to over 3 million (computed).

| option | verdict |
| --- | --- |
| Batch a shard's memberships by department | Not built. A student's second and third edges read and count at the earlier owners, so the batch touches their shards anyway |
| Batch blocks of student shards and departments | Not built. It has the same flaw, and every student is remote |
| **25 contexts per shard of the cluster, from 500 to 10,000** | Rows per prepare stay constant up to 400 shards. At 800, the prepares fall to a fifth (computed) |

On 30 nodes with half the catalog, batches of 200 contexts used 324 CPU seconds and 4.6 million messages,
and batches of 2,000 used 252 s and 2.8 million. The upper bound keeps a commit shorter than an election timeout.

**Overload.** With about a tenth of a core per node, the fixed window made every batch take seconds.
Participants then asked about their grants and searched for leaders, which caused 653 elections in one run.
Another run failed, when a shard had no leader for 30 s. The window now shrinks while answers take over 2 s.
No import has failed since, including 40 nodes at a load average of 170, but that one still had 458 elections.

**Heap.** The hot department's three replicas hold 2.6 million members, which do not fit in the 160 MiB
that each of 400 nodes can have. I assumed that a higher `-Xmx` for all is harmless, since a heap grows
only after a full collection. A rehearsal's GC log showed the opposite: on JDK 25 the serial collector
expands on promotion, and one node reached 245 MiB with 45 MiB live. 400 such nodes would exhaust the machine.
`SoftHeapLimit` therefore implements `-XX:SoftMaxHeapSize`, which that collector ignores. A heap limit
per node was rejected, because the balancer decides where the large shard lives. With a soft limit of
112 MiB, 20 nodes and batches of 10,000 contexts, no heap exceeded 139 MiB and no process 220 MiB.

At a constant shard count, the cost is linear. On six `compact` nodes:

| students | nodes' CPU, s | largest live heap, MiB | importer's peak memory, MiB |
| --- | --- | --- | --- |
| 100,000 | 44 | 48 | 333 |
| 200,000 | 88 | 84 | 365 |
| 400,000 | 166 | 144 | 462 |

Reading and validating 4 million students takes 31 CPU seconds and 1.4 GB.

## Resuming

Every step is idempotent by its content, rather than by idempotency key, since keys expire. That
alone would silently merge two different catalogs, so a `CatalogImport` context stores a digest of the
parsed rows first.

## Spreadsheet files

179 generated variants of three sample files showed that a row of totals was read as a department,
and that exact numbers such as `4.0E+01` were refused. Both are fixed. An id saved as `74311.0` is still
read as that string, because ids are opaque. `Tu` and `Su` are errors, since each would read as two days.

103 further variants of `sections.csv` and `students.csv` showed no silent misread.

An id that starts with `=`, `+`, `-` or `@` would be a formula in the export. Quoting does not prevent
that, and a leading apostrophe would change the id for programs that read the files. So the import refuses
such ids, and the apostrophe is used only for those that another client created.
