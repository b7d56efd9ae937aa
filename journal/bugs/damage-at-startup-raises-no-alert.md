# Damage found at startup raised no alert

**Found by** a review of the alert rules.

**Cause.** No rule used the counters of a damaged log or an unreadable snapshot. They are already 1 at the first scrape, so `increase` would not have seen them either.

**Fix.** `TenureReplicaDamaged` fires while either is above 0, that is, until the node's next restart. A comparison with the value an hour earlier would miss damage at two starts in a row.

**Tests.** `alerts-test.yml`, and `MonitoringIT.nodeHasEveryMetricOfTheAlertsAndTheDashboard`.
