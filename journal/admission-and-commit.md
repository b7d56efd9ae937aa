# What each optimization gains

All figures here are **simulated**: the real node and client code on `SimulatedCluster`, with 40 nodes,
0.2 to 0.4 ms one-way latency and 1.5 ms mean syncs. A replication round then takes about 3.5 ms, against
1 ms in the design's queueing model. Code takes no simulated time, whereas that model charged for CPU.

The `opening` trace was replayed open loop on the full catalog, at rates rising by 30 or 40% (8 s each below
1,000/s, down to 0.75 s at 80,000/s; the first third unmeasured). Each figure is the last rate, in one run,
with p99 ≤ 50 ms and no refusal. With escrow, 80,000/s was the highest rate tried.

## Each on top of the last

| step | ownership | scatter | design's model: ownership | scatter |
| --- | --- | --- | --- | --- |
| exclusive admission only | 75 | 75 | 350 | 230 |
| shared admission | 318 | 318 | 1,170 | 830 |
| parallel prepare | 530 | 314 | 1,340 | 1,030 |
| own units last | 530 | 241 | 1,980 | 990 |
| escrow | ≥ 80,000 | ≥ 80,000 | 69,000 | 43,000 |
| handing down | ≥ 80,000 | ≥ 80,000 | 106,000 | 98,000 |
| standing access | ≥ 80,000 | ≥ 80,000 | included above | included above |

The first three rows are 2.5 to 4.7 times below the model, about as the longer round predicts. Own units
last gained nothing here: events go to the student's shard, so the units taken last are not the hot ones.

## Each removed from the complete protocol

| disabled | ownership | scatter |
| --- | --- | --- |
| nothing | ≥ 80,000, p50 8 ms | ≥ 80,000, p50 8 ms |
| shared admission | 105 | 148 |
| parallel prepare | ≥ 80,000, p50 11 ms | ≥ 80,000, p50 10 ms |
| own units last | ≥ 80,000, p50 8 ms | ≥ 80,000, p50 8 ms |
| escrow | 10,300 | 980 |
| handing down | ≥ 80,000, p50 8 ms | ≥ 80,000, p50 9 ms |
| standing access | ≥ 80,000, p50 8 ms | ≥ 80,000, p50 9 ms |

- Shared admission and escrow are what `opening` needs.
- Without escrow, handing down and standing access raise 530/s to 10,300/s under `ownership`, where the
  quota, course and section share a shard. That needs a gradual rise: a step to 5,000/s gave p99 869 ms and
  753 refusals (3,126 ms and 2,927 under `scatter`).
- Standing access saves the CPU of the shards that everyone reads, which this method cannot see.
- Handing down and own units last matter on [hostile traffic](hostile-traffic.md).
