# A benchmark's check passed without the events, and refusals lowered its latency

**Found by** a reviewer, who gave the check an export from before the replay.

**Cause.** Without `--checker`, only the export's invariants were checked, and an unchanged catalog obeys them. A quick refusal was timed like an answer.

**Fix.** The history checker is part of the repository, and always runs. A refused or unknown request counts as at least 10 s.

**Cost.** Benchmarks need Python.

**Tests.** `test_acknowledged_write_lost_before_export` in `benchmarks/tools`, and `OpenLoopDriverTest.summaryMeasuresFromTheScheduleAndOmitsTheWarmUp`.
