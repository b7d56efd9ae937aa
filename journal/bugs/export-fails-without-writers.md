# An export failed although nothing was written

**Found by** a developer, in the benchmark. Two of three runs with 400,000 students ended with "the state changed during the export", after their load had stopped.

**Cause.** A regression of the [comparison of two readings](export-is-not-one-state.md). It compared a list of course ids that followed the iteration order of a hash map of departments.
Within one bucket, that is the order in which the replies arrived. The tests had two departments, in different buckets.

**Fix.** The ids are sorted. The other compared values are maps, or lists that the application sorts.

**Cost.** None that was measured.

**Test.** `ImportExportTest.exportDoesNotDependOnTheOrderOfReplies`. Two drafts passed without the fix: they delivered the delayed reply during the next call, before that call's handler was attached, so the order never changed.
