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

Initial enrollments remain one event each. They run the code of `enroll`, and a batch would find its
courses by id, one cache miss at a time.

## Resuming

Every step is idempotent by its content, rather than by idempotency key, since keys expire. That
alone would silently merge two different catalogs, so a `CatalogImport` context stores a digest of the
parsed rows first.

## Spreadsheet files

179 generated variants of three sample files showed that a row of totals was read as a department,
and that exact numbers such as `4.0E+01` were refused. Both are fixed. An id saved as `74311.0` is still
read as that string, because ids are opaque. `Tu` and `Su` are errors, since each would read as two days.

An id that starts with `=`, `+`, `-` or `@` would be a formula in the export. Quoting does not prevent
that, and a leading apostrophe would change the id for programs that read the files. So the import refuses
such ids, and the apostrophe is used only for those that another client created.
