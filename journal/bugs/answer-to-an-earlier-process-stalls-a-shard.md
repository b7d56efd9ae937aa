# An answer to an earlier process made every shard lag for ever

**Found by** seed 941764 of `lists` at 3d38228b, one of 14,000. On a healed cluster, all requests waited 6 s, until one was refused at its deadline.

**The wrong guess** was a cycle that the waiting rule does not break. There was a cycle, between a carried grant and an ordinary attempt, and the rule covers it.
But the report that the carried grant was awaited had overtaken its hand-down, and so was dropped. Inquiries repeat that report, and none was sent in 6 s.

**Cause.** A leader's answer repeats the time of its query. After a restart, a node received the answer to a query of its predecessor, whose clock had another origin.
The round trip was minus six days, and became the fastest one. From then on each answer was six days late, and inquiries, which follow the lag, were 104 days apart.
Real processes on one machine share an origin until it reboots, so there it is much rarer.

**Fix.** A router measures only queries from its own lifetime.

**Test.** `RoutingTest`.
