# Large reads waited for seconds after a failover

**Found by** a developer, pausing the hot owner's node under `administration`. Audits took up to 5.6 s in the simulator, and were refused on real nodes.

**Cause.** Among many writers, the next round of gates waited for the square of the last pause. The backlog of a failover makes one pause long, and the square of 400 ms was 10 s.

**Fix.** The rule is deleted. A round always starts four times the last one's length after it. The collapses that the rule was meant for had other causes:
[writers that took turns](writers-at-a-gate-take-turns.md), and [a gathered quota](../bursts-on-one-owner.md#4-a-gathering-took-the-hot-quota-along).

| simulated `administration`, 20 nodes, single runs | with the square | without |
| --- | --- | --- |
| The busiest node pauses four times: slowest audit; slowest write | 3,619; 1,150 ms | 1,560; 1,052 ms |
| `scatter` with iterations of 6 ms: p99 | 154 ms | 157, 175 ms |
| The same with 1.7 times the CPU cost, an overload: refused of 100,000 | 2,146 | 3,381 |

**Cost.** The last row: an overloaded cluster does not refuse its large reads first.

**Not built:** a bound on the closed time at the gated shard. Under `scatter` a shard has some gate closed nearly always, each on other contexts, so the bound would have to be for a context, as the reader's rounds already are.
A cut also needs all its shards' gates at once, which separate bounds would rarely allow. The fallback after 750 ms of silence stays, since only an attempt can find a context that has left a silent shard.

**Test.** `SnapshotReadTest.readIsNotRefusedAfterOneLongPauseOfManyWriters`.
