# An overload of long events gave `unknown`, and blamed a step limit

**Found by** an independent tester, with 3,000 pending calls of 20 ms of CPU each, on three nodes and four cores. 615 and 742 ended `unknown` with no fault and no election.

**Cause.** The pool added a thread for each run that had taken 50 ms. Under contention every run does, so it grew to 256 threads that compute, which starved the loops.
A refusal at the deadline also quoted the first step budget as if it were the limit.

**Fix.** At most 8 threads are added for runs that compute. An event that is still waiting for a worker at its deadline is refused as `overloaded`, and one that is running says so.

**A regression of that fix.** The script's commits fell from 989 to 342, which was first accepted as a cost. A second independent tester got 16 in 25 s, against 1,080 before the fix.
A run that needed more steps queued again, and two waits outlasted the deadline. A repeated run now precedes the queue, and that script committed 1,245, with no `unknown`.

**Cost.** More endless loops than threads now delay a node's other long events.

**Tests.** `WorkerQueueTest` for the reasons of refusals, and `WorkerPoolTest.limitsTheThreadsOfTasksThatCompute` and `resubmittedTaskPrecedesMoreStuckTasksThanThreads`.

**Without the fix.** Both tests of `WorkerQueueTest` fail with the earlier reasons.
