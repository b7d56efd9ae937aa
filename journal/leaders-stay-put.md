# Leaders stay put

## Problem
A healthy cluster of 18 machines had 255 elections in four minutes, and one machine led 12 shards against a median of 4. A second run showed that every election was a handover, and every diagnosis a [wait for a core](core-waits.md):

- Three machines lost over 2 of 4 cores for minutes, and waited 600 to 1,500 µs against a median of 140. Five others did so for 10 to 30 s at a time. Each avoidance and its end cost eight handovers.
- A verdict lapsed in 20 idle seconds. The leaders returned, and the next load's first seconds refused 800 requests.
- With one node of a cell down or degraded, and another avoided, the third led all of the cell's shards.

## Avoidance
The machines' recorded waits were replayed through a model of each rule, at a resolution of 1 s. The model counts four changes for each avoidance and each return, and ignores that a node without leaders waits less.
*Wait* is that of the worst machine that leads, as a mean in µs.

| rule | 18 machines, 260 s: changes; wait | 6 machines, 160 s |
| --- | --- | --- |
| As before | 92; 572 | 48; 335 |
| A mild verdict lasts as long again as its symptom did, and a relapse multiplies that by 8 | 60; 568 | 44; 327 |
| A further node must be twice as bad as the recently avoided ones | 40; 860 | 32; 360 |
| **Both** | **28; 729** | **28; 353** |
| Both, at three times | 12; 859 | 28; 353 |
| At three times, and waits under 1,200 µs never count | 28; 858 | 0; 423 |

Twelve of the changes on 18 machines are the first avoidance of three machines, during the import.

- **The first rule was wrong.** It compared a node with the peaks of all others, and cut the simulator's changes by four fifths. The machines' records then showed that it would have kept leaders on the three that were always starved.
- **Three times was not chosen,** although it alone meets the target. A transient fault took the third slot, and the worst machine then led for 80 s. In the simulator, a node that lost 70% of its CPU was no longer avoided.
- A floor that follows the round trip was not built: the one that silenced six machines made the verdicts of 18 flap.

## At saturation
A saturated loop's timers are late by its backlog, and any steal during that time counted as a stall. So the symptom followed the load, and avoidance overloaded the next node.
A late tick now counts only by how much longer the loop stood still than it worked. Six overloaded simulated nodes had 215 elections in 180 s without that, and 3 in 150 s with it.

- A node with a mild fault keeps the shards that would make a peer busy or give it over twice its share, and takes such shards back. Its successors are chosen by load, and not in rotation.
- That limit at first fought the ordinary shedding: the avoided node shed a shard to the full peer, which handed one back. Other seeds of its test showed it. Ten machines then showed a cycle through all three replicas, so no shed crowds a peer while any replica is mildly avoided.
- A severely degraded node that has no slot sheds the shards of others, which it can get before its own diagnosis.
- A loop that is busy but not saturated needs up to ten samples to shed, instead of two. Five instead of two halved the changes of nine nodes whose capacity swings by 40%, from 100 to 51 in 150 s.

## Result
Simulated nodes with two loops, whose steal wanders between 1 and 60% with a time constant of 20 s. No machine is always bad, which is the worst case for these rules. Each row is one run of 240 s.

| nodes, and how busy the median loop is | elections, before and after | most leaders on a node | refused or unknown | p99 of the median second, and of the worst, in ms |
| --- | --- | --- | --- | --- |
| 18, 20% | 191; 44 | 12; 6 | 0; 0 | 32, 89; 37, 110 |
| 18, 20%, a tenth on one context | 177; 36 | 12; 6 | 0; 0 | 29, 111; 32, 113 |
| 9, 65%, and a message's cost follows the steal | 506; 77 | 12; 6 | 93,129; 0 | 2,692, 8,019; 88, 933 |
| 6, 75%, the same with less steal | 53; 10 | 8; 6 | 0; 0 | 52, 553; 50, 344 |

A node that then lost 70% of its CPU led nothing 3 s later, as before.

**The target of one change a minute is missed** while the history fills: a cluster pays for its first avoidances and their ends, and then for one whenever the peaks have decayed, which halve in 5 minutes. Busy nodes with swinging capacity also keep shedding, which spares them refusals.
Avoidance does help, so less of it costs: the typical second's p99 is 10 to 15% higher.

Between machines, 18 had 5 elections in 65 s. Ten had 38 in 100 s, on a ladder to overload in which one machine lost 2.8 cores. Two avoided machines left others with twice their share, and those saturated first.
Busy shards are exempt from the limits for a mild fault, and that was kept: a machine with a steal of 2 cores that led its share had a mean of 442 ms, against 139 on one with six shards.

On 40 machines, one with a steal of 1.8 cores led seven shards and refused 2,000 requests/s for 40 s, while its loops ran for a third of the time, like the median one. CPU time does not show that saturation.
A loop that has refused in two samples now reports itself as saturated for three, and for up to a minute as having no room (`RefusalPressure`). If all wait for one hot shard, all report that, and nothing moves. At first only a sample with a refusal counted, but refusals come in bursts, so no handover was confirmed. This was tested in the simulator only.
The same run had 23 elections in 30 s at 20,000/s, 12 of them returns. They were left: no second had a p99 above 135 ms, against a median of 76.

## A handover
Simulated at 1,500 requests/s, the slowest request of a second with a handover took 16 to 26 ms at a round trip of 2 ms, against 17 to 22 without. At 25 ms it took 240 to 300, against 95: seven round trips, for the election, the first entry, the search and the repeated attempt.
Nothing was refused. On real nodes, seconds with up to three handovers had a slowest request of 28 to 68 ms, against 17 to 44. So the handover was left as it is.

## Cost
No controller is gone. Shedding and return share one tick, and evacuation has one path for a stop and an avoidance, but the history and the limits for mild faults add about 300 lines.
A node that has recovered from a mild fault can stay without leaders for 5 minutes, unless its peers are busy.
