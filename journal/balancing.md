# Balancing by a potential function

[Leaders by load](leaders-by-load.md) supersedes the weights of leaders: the controller now evens out only their counts.

## Problem

Leaders, replicas and data must even out by themselves. Each handover delays a shard's events and each
move copies a shard, so a balancer that oscillates is worse than none.

## Options

- **Thresholds around the mean** (move when a node is 10% over). Not built: a node leads one or two
  shards, so one move changes its load by 50% or more and overshoots any such band.
- **Separate balancers for counts and for load.** Not built: with one hot shard, one takes a leader off
  that node and the other puts it back.
- **One weight per shard**, 1 plus its rate (or size) relative to the mean, and a change only if it
  lowers the sum of the squared node loads by a margin. Chosen. It terminates by construction, and an
  idle cluster reduces to balancing counts.

Only a replica can lead a shard, so single handovers stop at local minima such as 2, 1 and 0 leaders on
nodes of which the first and last share no shard. The leader balancer searches for chains of up to four.

Rates are the median of the last seven 5 s windows. A moving average was rejected because weights are
relative: a large enough burst, such as an import, exceeds any margin within one window.

## Measured

On a model in which a move takes one pass of the controller:

| case | passes | replica moves (minimum) | leader changes | result per node | most peers |
| --- | --- | --- | --- | --- | --- |
| 20 to 40 nodes | 17 | 60 (60) | 26 | 3 replicas, 1 leader | 6 |
| 200 to 400 nodes, unbounded pass | 18 | 600 (600) | 228 | 1 leader | 6 |
| 200 to 400 nodes, 20 moves per pass | 41 | 600 (600) | 200 | 1 leader | 5 |

One shard with 30% of the traffic on 40 nodes causes one leader change. With rates redrawn within 20%
of their means, 200 passes change nothing, on 20, 30 and 40 nodes.

Planning runs on the event loop. The longest unbounded pass took 153 ms, against 33 ms with the bound
(one run each, on a loaded machine, the model's own work included). An idle pass at 400 nodes takes
about 5 ms, once in 34 s.

Growth does not preserve the initial cells: nodes end with 5 or 6 replication peers instead of 2.
Re-forming cells would help batching, and is not done. [Added shards](adding-shards.md) form cells on the nodes that join together.

## Splitting a subtree

Sending contexts back to their hash shards would be simplest, but separates every member from its
owner. A split instead sums subtree sizes and moves the largest subtrees below 64 KiB, so it cuts only
edges near the root. In the test, a root with 60 branches of 11 contexts spreads out under load with
every branch intact, and then stays put. Stored outcomes do not count toward a shard's size: they follow
traffic, and a hot shard would otherwise be split for data that no move removes.
