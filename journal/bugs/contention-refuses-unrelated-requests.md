# Contention gets requests refused on idle nodes

Fixed, and superseded by [gathering](../gathering.md). `ContentionRefusalsTest` now passes.

**Found by** a reviewer, in a marketplace with several hot sellers in each event, and by the benchmark of a full quota under `scatter`.

**Cause.** A shard that cannot finish its contended events refuses new requests, whichever contexts they need. See [hostile traffic](../hostile-traffic.md) and [backlogs](../contention-backlogs.md) for what was tried.

**Test.** `ContentionRefusalsTest` is expected to fail. Its nodes' processing takes no time. At 20,000 events a second on three of 200 contexts each, one run refused 63% of them and 62% of the unrelated writes.
Nothing was refused with 8, 40 or 10,000 contexts. Nor did five variants of a full quota cause a refusal on such nodes, so that form has no test.
