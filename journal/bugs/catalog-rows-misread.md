# Catalog rows were misread with exit 0

Partly superseded by [spellings in a catalog](../catalog-spellings.md).

**Found by** an independent tester, and for ids by an earlier review. Data rows above the header were dropped, an unquoted `2,200` before an empty last cell was read as 2,
`1:00` to `2:15 PM` began at night, and the id `74311.0` named another student. An id over 1,024 characters passed `check` and failed in the import.

**Cause.** Each leniency for spreadsheets (titles, padding, 24-hour times, any id) also accepted a mistake.

**Fix.** A row above the header that is valid as data is an error. So is a row with too many fields that has a split number before an ignored value, a start that is valid both as
AM and as PM before a 12-hour end, and an id that is too long or looks like a formatted number.

**Rejected.** Refusing every row with an empty extra field: people type trailing commas. Refusing every id with a decimal point: `6.001` and `6.00` are course numbers.

**Limit.** `2,200` in a row with exactly as many fields as the header cannot be told from a note of `200`.

**Tests.** `CatalogReaderTest`, `TraceTest`.
