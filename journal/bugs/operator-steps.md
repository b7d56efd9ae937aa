# Steps of the operator's manual do not work as written

**Found by** a reviewer who followed the manual.

| step | cause | fix | test |
| --- | --- | --- | --- |
| `registration export` with only `admin.token` | The Java client loaded only `client.token` | It falls back to the administrator's | `ClusterDescriptorTest` |
| Draining the lost nodes of a cluster of three after `recover` | A drain needs as many remaining nodes as replicas | The runbook and the command say to add nodes first | none; the refusal is right |
| The alert on `outbox_refused_events_total` missed the first refusal | A counter appeared with its first increment | The counters that the runbook names start at 0 | `OperatorSignalsTest` |
| A changed `--shards`, `--replicas` or `--placement` was silently ignored | Only the founding compared them | The node logs the option and both values | `OperatorSignalsTest` |
