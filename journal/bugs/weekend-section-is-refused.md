# A catalog with a weekend section was refused

Partly superseded by [spellings in a catalog](../catalog-spellings.md).

**Found by** an independent tester. `SU` is how the catalog format spells Saturday and Sunday, and `import` refused the whole catalog.

**Cause.** The [refusal of two-letter days](two-letter-day-is-two-days.md) judged each value alone.

**Fix.** The file's other rows decide. `SU` is two days if another row has one-letter days, and `TU` if such a row has a `T`. `FR` stays an error, since it is not in the order of the week.

A first attempt collected the days in a pass of its own. It took a title above the header for a data row, since its handler validated nothing.

**Cost.** The error names the file and the value, but no line. `SU` that means Sunday among one-letter days is read as the format defines it.

**Test.** `CatalogReaderTest.readsTwoDaysAmongOneLetterDays`. Three rows that expected the refusal beside `MW` were wrong, and now expect it in files that do not show their notation.
