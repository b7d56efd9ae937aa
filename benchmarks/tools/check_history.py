#!/usr/bin/env python3
"""Check a history and an export against the registration rules.

The exit status is 0 for no violation, 1 for violations and 2 for invalid input.
"""

import argparse
import csv
import gc
import sys
from pathlib import Path

from checker.pipeline import run_checks
from checker.violations import Violations


def print_report(violations: Violations, event_count: int) -> None:
    for kind, count in violations.counts.most_common():
        print(f"violation {kind}: {count}")
        for example in violations.examples[kind]:
            print(f"  {example}")
    print(f"{'FAIL' if violations.counts else 'PASS'} violations={violations.counts.total()} requests={event_count}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("catalog_directory", type=Path)
    parser.add_argument("history", type=Path)
    parser.add_argument("export_directory", type=Path)
    parser.add_argument("--trace", type=Path, help="also check that the history has exactly the rows of this trace")
    options = parser.parse_args()
    gc.disable()  # The checks create no cyclic garbage, and full collections dominate the run time.
    try:
        event_count, violations = run_checks(
            options.catalog_directory, options.history, options.export_directory, options.trace
        )
    except (OSError, EOFError, LookupError, ValueError, csv.Error) as error:
        print(f"invalid input: {type(error).__name__}: {error}", file=sys.stderr)
        return 2
    print_report(violations, event_count)
    return 1 if violations.counts else 0


if __name__ == "__main__":
    sys.exit(main())
