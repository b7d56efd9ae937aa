# The days `TU`, `FR` and `SU` were imported as two days each

**Found by** a developer, who reproduced a lead. A section on `FR` also met on Thursday. `TH` was refused only because `H` is no day letter.

**Cause.** These abbreviations consist of day letters.

**Fix.** A value that consists of them is an error that names the line and the unambiguous spellings.

**Cost.** A catalog must spell Saturday and Sunday `US`. Stored sections are unchanged.

**Test.** Five rows of `CatalogReaderTest`.
