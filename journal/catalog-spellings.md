# Spellings in a catalog

## Problem
A trial as a registrar found three faults of the import. Credits `4.000` were refused, and following the message's advice gave 4000. Days `TTH` were refused.
An unquoted `2,200` was read as 2 if its row had as many fields as the header. Reading the code added a fourth: beside a row with `TR`, `TU` was Tuesday and Sunday, and `MTU` always was three days.

**Rule: a cell has one reading, or the error names its readings.**

## Days
`DayParser` splits a value into letters and English names. Only `TU`, `TH`, `FR` and `SU` are both a name and two letters, and only without separators or mixed case.

| option | result |
| --- | --- |
| Always a name | changes `SU` in valid catalogs, silently |
| Always an error | [tried before](bugs/weekend-section-is-refused.md): it refuses the format's own weekend, and a file of `MWF`, `TTH` and `TH` |
| The other rows show the notation | chosen. A second pass runs only if such a value occurs, so the error has its line |

Letters in other rows do not make `TU` or `FR` two days: people write them for one day among letters, and a class on Tuesday and Sunday is rare. `SU` among letters stays the weekend, as the format defines it.
`M-W` is refused, since `M-W-F` shows that a dash also separates.

## Numbers
Credits are never thousands, so three decimals are a fraction. A credit limit of `1.000` stays ambiguous, since 1000 can stand for no limit. A capacity of `1.000` does too, and the message now gives both spellings.

| check for a split number | misses | refuses wrongly |
| --- | --- | --- |
| Only rows with too many fields (before) | `2,200` with the last cell omitted | nothing |
| Any two fields before an ignored value | nothing | 4 credits and 200 seats, in any file with a further column |
| A quota or capacity before an ignored value, unless either field is quoted (chosen) | credits of thousands | capacity 30 in room 101, unquoted |

FastCSV's record does not say which fields were quoted. Without that, a file with every field quoted would be refused, and quoting could not be the remedy. A `FieldModifier` supplies it.

## Cost
A catalog with `TU` for Tuesday and Sunday must write `UT`. A room of three digits directly after the capacity must be quoted or moved. 275 lines added, 86 removed.

`Department.beginImport` was to be deleted as code for old programs. It stays: it is the only way to finish an import whose first phase 0.1.0 stored.

## Checks
56 cases of `CatalogReaderTest` failed before. Of 251 variants of four catalog files, as spreadsheets and people save them, none was misread, and each refusal named its line and cause.
