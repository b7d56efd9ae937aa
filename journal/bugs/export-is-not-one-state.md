# An export during writes held a state that never existed

The default export now reads one cut; see [export-from-the-backup-cut.md](../export-from-the-backup-cut.md). This entry describes `--by-events`.

**Found by** a reviewer, in the manual, which only advised against it. On three nodes with 300 requests/s, `export` exited with 0, and its rosters contradicted its schedules.

**Cause.** Each context is read by its own event, since one event cannot read 400,000 students.

**Fix.** The export reads the values that never return to an earlier one, then the rosters, counters and capacities, and then the former again. It publishes its files only if both readings are equal.
Otherwise it fails, and names the remedies: stop the writers, or export a restored backup.

| rejected design | objection |
| --- | --- |
| Check the export's invariants | They hold for many states that never existed, such as one with a later enrollment and without an earlier one |
| Read everything twice, with the application unchanged | A capacity can change and change back, and a student who changes departments can be missing from both listings. So `Section` counts its changes of capacity, and `Department` its departures |
| One version for the university | Every write would need the university's shard |

**Cost.** An export reads every student twice, and each section four times instead of twice. It does not succeed under continuous writes. A cluster with an earlier `registration.jar` needs a deployment first, which the error says.
A cluster of 0.1.0 with 10,000 students was upgraded and deployed to without a confirmation, and its export equaled that of 0.1.0.

**Tests.** In `ImportExportTest`: `exportDuringAWriteHasOneStateOrFails`, `exportDetectsCapacitiesThatChangeBack` and `exportDetectsAStudentWhomNoDepartmentLists`. Each fails without the fix.
