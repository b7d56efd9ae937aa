# Tens of thousands of owners of one member starve the nodes

**Found by** an independent tester, in three of three runs on busy cores. With 35,000 owners, about 85 refreshes made no progress for a minute after the load.
There were 14 to 42 elections, and unrelated writes took up to 9 s or ended `unknown`. With 15,000 owners the refreshes finished.

**Cause.** Beyond 16 owners, each new owner sends its own follow-up that refreshes the member's dominators. Each reads every owner. They run concurrently, miss their deadlines, and start again.

**Still open.** No fix has been attempted. A unit of the member that marks a pending refresh would merge them, but must not outlive a refresh that `recover` loses or that becomes a dead letter.

**Test.** `RedundantRefreshTest`, an expected failure. It shows the concurrent refreshes, and not the starvation.
