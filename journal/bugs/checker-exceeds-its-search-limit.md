# The serial checker exceeded its search limit on valid histories

**Found by** CI, as `quotas` seed 99 after timing had changed. Earlier, 3 of 100,000 seeds did the same.

**Cause.** Four operations stayed pending for 250 ms, through a failover, beside 50 short ones. The search tried each of them at every position before it revised an early choice among the short ones.

**Fix.** The checker first searches orders in which no operation comes more than 12, and then 24, positions ahead of the first unresolved one. Only the unbounded search can report a violation, and every order that is found is valid, so the check is as strict as before.

**Wrong guess:** that a read of all balances caused the search. Pruning by the balances that the pending additions can reach did not get seed 99 under the limit.

**Tests.** `ScenarioTest.splitCountersMatchTheSerialModel`, and `SerialModelCheckerTest.ordersAnOperationLongBeforeItsResolution` for the unbounded search.
