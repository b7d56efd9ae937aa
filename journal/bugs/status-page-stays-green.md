# The status page stays green while its node is paused

**Found by** an earlier review.

**Cause.** The page changed its state only when a request ended, which took 30 s for a paused node.

**Fix.** It turns red and says "Stale" once a poll has been pending for 5 s.

**Test.** `MonitoringIT.statusPagePlotsLoadAndDrawsGraph`, in which the page's requests then never end.
