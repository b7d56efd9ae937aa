# Requests and exports saw half a catalog, and a resumed import undid them

**Found by** an independent tester, who killed or suspended the importer among its enrollments. A drop was acknowledged and then undone by the next run or by the
suspended one. An enrollment took a seat that the catalog fills, after which every resumption failed with 3,200 enrollments missing. `export` and `check` passed with 1,125 of 20,000.

**Cause.** `CatalogImport.isComplete` was read once, by the importer, outside the batches' events. No operation read it, and a batch took "not enrolled now" for "not imported yet".

**Fix.** The university itself records that an import runs or has ended. Its operations are rejected with `IMPORT_INCOMPLETE` during one, and its batches after one. A student,
section or department cannot read its owner, so each is created closed, and a last phase opens them when all enrollments are in. The export refuses an incomplete import.

A tester of the fix found that courses, quotas and the lists of ids were still readable. They are closed too.

**Rejected.** Reading `CatalogImport` in each operation: it is a root without members, whose reads get no standing copy, so every request would visit its shard.
A `boolean` in `Student`: it would take 10 bytes for good. A closed student has version -1 instead, a field that the student's first change stores anyway.

**Cost.** An imported student takes about 272 bytes instead of 262 until then. One more pass over the students and sections in an import, and one more field of the university in each request. See [the cost of the fixes](../cost-of-fixes.md).

**Tests.** `ImportExportTest.noRequestOrExportSeesAPartialCatalog` and `suspendedImportUndoesNoLaterRequest`, which interrupt the import at each of its requests.
