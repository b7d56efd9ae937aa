"""Collection of violations by kind."""

from collections import Counter

EXAMPLE_LIMIT = 3
EXAMPLE_LENGTH_LIMIT = 600


class Violations:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.examples: dict[str, list[str]] = {}

    def add_violation(self, kind: str, message: str) -> None:
        self.counts[kind] += 1
        if self.counts[kind] <= EXAMPLE_LIMIT:
            self.examples.setdefault(kind, []).append(message[:EXAMPLE_LENGTH_LIMIT])

    def add_violations(self, other: "Violations") -> None:
        self.counts.update(other.counts)
        for kind, examples in other.examples.items():
            self.examples[kind] = (self.examples.get(kind, []) + examples)[:EXAMPLE_LIMIT]
