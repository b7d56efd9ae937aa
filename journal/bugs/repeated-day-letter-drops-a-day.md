# The days `MTWTF` were imported without Thursday

**Found by** an independent tester. A student then enrolled in that section and in a Thursday section at the same time.

**Cause.** The import accepted any sequence of day letters, and a repeated letter set the same bit.

**Fix.** A repeated letter is an error that names the line, as `Tu` already was. That covers `TT` and `SS` too.

**Cost.** None.

**Test.** A row of `CatalogReaderTest`.

**Without the fix.** The test fails if the letters are not counted.
