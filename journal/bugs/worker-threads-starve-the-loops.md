# An overload of long events gave `unknown`, and blamed a step limit

**Found by** an independent tester, with 3,000 pending calls of 20 ms of CPU each, on three nodes and four cores. 615 and 742 ended `unknown` with no fault and no election.

**Cause.** The pool added a thread for each run that had taken 50 ms. Under contention every run does, so it grew to 256 threads that compute, which starved the loops.
A refusal at the deadline also quoted the first step budget as if it were the limit.

**Fix.** At most 8 threads are added for runs that compute. An event that is still waiting for a worker at its deadline is refused as `overloaded`, and one that is running says so.

**Cost.** On a busy machine, the tester's script then had no `unknown`, but committed 342 events instead of 989: a run that needs more steps queues again, and the node gets a smaller share of the cores.
More endless loops than threads now delay a node's other long events.

**Test.** `WorkerPoolTest.limitsTheThreadsOfTasksThatCompute`.
