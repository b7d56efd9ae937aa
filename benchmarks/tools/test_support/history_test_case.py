"""A test case that writes a catalog, a history and an export to a temporary directory."""

import tempfile
import unittest
from pathlib import Path

from checker.pipeline import run_checks
from registration import rules
from registration.files import write_catalog
from registration.reference_executor import Record, ReferenceExecutor, write_history

from .fixtures import create_catalog


class HistoryTestCase(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.paths = (self.directory / "catalog", self.directory / "history.jsonl", self.directory / "export")
        self.catalog = create_catalog()
        write_catalog(self.catalog, self.paths[0])

    def write_run(self, records: list[Record], applied_requests: list[str] | None = None) -> None:
        """Write records, and the export after applied_requests (default: the committed records in list order)."""
        if applied_requests is None:
            applied_requests = [
                " ".join([record["operation"], *record["args"]])
                for record in records
                if record.get("resolved", record["outcome"]) == "committed"
            ]
        executor = ReferenceExecutor(self.catalog)
        for operation, *values in map(str.split, applied_requests):
            arguments = rules.resolve_arguments(self.catalog, operation, values)
            if arguments is not None:
                executor.model.apply_request(operation, arguments)
        executor.write_export(self.paths[2])
        write_history(self.paths[1], [{"index": index, **record} for index, record in enumerate(records)])

    def replace_export_text(self, file_name: str, old_text: str, new_text: str) -> None:
        path = self.paths[2] / file_name
        self.assertIn(old_text, path.read_text())
        path.write_text(path.read_text().replace(old_text, new_text))

    def assert_no_violation(self) -> None:
        self.assertEqual(run_checks(*self.paths)[1].examples, {})

    def assert_violation(self, kind: str) -> None:
        self.assertIn(kind, run_checks(*self.paths)[1].counts)

    def assert_history_violates(self, kind: str, *records: Record) -> None:
        self.write_run(list(records))
        self.assert_violation(kind)
