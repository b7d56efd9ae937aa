# The days `TU`, `FR` and `SU` were imported as two days each

Partly superseded by [spellings in a catalog](../catalog-spellings.md).

**Found by** a developer, who reproduced a lead. A section on `FR` also met on Thursday. `TH` was refused only because `H` is no day letter.

**Cause.** These abbreviations consist of day letters.

**Fix.** A value that consists of them is an error that names the line and the unambiguous spellings.

**Cost.** This [refused valid catalogs](weekend-section-is-refused.md), and was narrowed. Stored sections are unchanged.

**Test.** In `CatalogReaderTest`, the rows with `FR`, and `reportsAmbiguousDaysIfNoOtherRowShowsTheNotation`.
