# A rolling restart on a saturated machine

**Found by** an early benchmark, with 65,596 refusals and 1,332 `unknown` answers.

**Attempt.** Six real nodes and the registration replay shared four cores, at more than their capacity of about 5,800 requests/s, during `cluster restart`.

| offered, requests/s | nodes restarted | refused as `overloaded` | other refusals | `unknown` | leader timeouts |
| --- | --- | --- | --- | --- | --- |
| 8,000, with builds on the same cores | 6 | 242,937 | 35 for their deadline, 90 as `no majority` | 0 | at least 20 |
| 12,000 | 5 | 533,951 | 1,264 for their deadline, before the first restart | 0 | 2, as one node exited |

**Causes of an election at a planned stop,** both shown in the simulator. A node drains its HTTP requests after its handover, and its peers could hand shards back meanwhile. And each attempt of a handover chose the same successor, even if that lagged.

**Fix.** Heartbeats announce a stop, and such a node is no eligible leader. Attempts alternate between successors, except for a hot shard.

**Cost.** One more byte in a heartbeat, and a new wire version.

**Still open.** The real load was not repeated after the fix. The other timeouts of the first run are those of [starved nodes](starved-nodes-depose-leaders.md).

**Test.** `PlannedStopTest`.
