"""Checks that the export equals the catalog plus exactly the committed requests."""

from pathlib import Path

from registration.catalog import Catalog
from registration.export import EXPORT_HEADERS, build_export_rows
from registration.files import read_rows

from .violations import Violations


def check_export(
    catalog: Catalog,
    directory: Path,
    student_rows: list[list[str]],
    final_limits: list[list[int]],
    refused_by_id: dict[str, str],
    violations: Violations,
) -> None:
    """final_limits has each counter's possible limits. refused_by_id only names the possible cause of a mismatch."""
    export_rows = build_export_rows(catalog, student_rows, [values[0] for values in final_limits])
    for file_name, rows in export_rows.items():
        kind = f"export_{file_name.removesuffix('.csv')}_mismatch"
        expected_rows = {row[0]: row for row in rows}
        for row in read_rows(directory / file_name, EXPORT_HEADERS[file_name]):
            expected_row = expected_rows.pop(row[0], None)
            if expected_row is None:
                violations.add_violation(kind, f"{row[0]} is duplicated or not in the catalog")
                continue
            if row == expected_row:
                continue
            # The order within a list is unspecified, and concurrent set_capacity requests can have any order.
            row[1:] = [" ".join(sorted(value.split())) for value in row[1:]]
            if file_name == "sections.csv" and len(row) > 1:
                if row[1] in map(str, final_limits[catalog.sections[row[0]].counter_index]):
                    expected_row[1] = row[1]
            if row != expected_row:
                cause = f" (see also {refused_by_id[row[0]]})" if row[0] in refused_by_id else ""
                violations.add_violation(kind, f"{row[0]}: {describe_difference(file_name, row, expected_row)}{cause}")
        for entity_id in expected_rows:
            violations.add_violation(kind, f"{entity_id} is missing")


def describe_difference(file_name: str, row: list[str], expected_row: list[str]) -> str:
    if len(row) != len(expected_row):
        return f"{len(row)} columns, expected {len(expected_row)}"
    differences = []
    for column, actual, expected in zip(EXPORT_HEADERS[file_name].split(","), row, expected_row):
        if actual != expected and column.endswith("_ids"):
            actual_ids, expected_ids = set(actual.split()), set(expected.split())
            differences.append(
                f"{column} has {len(actual.split())} ids, "
                f"unexpected {sorted(actual_ids - expected_ids)}, "
                f"missing {sorted(expected_ids - actual_ids)}"
            )
        elif actual != expected:
            differences.append(f"{column} is {actual}, expected {expected}")
    return "; ".join(differences)
