# The load generator's dry run sent no event

**Found by** an independent tester. Every `registration replay` printed 72 warnings about a short message. Its outcomes were right.

**Cause.** The dry run's nodes answered a probe with a rejection's body, which clients had ignored. Another fix gave that body a meaning. No test looked at the dry run's outcomes.

**Fix.** Only a commit and a rejection have a body.

**Cost.** None.

**Test.** `DryRunClusterTest`.
