# A replica leaves a node before that node is full

## Problem
A shard is as full as the fullest node that has a replica of it. The balancer evened out counts and sizes, ignored capacity, and moved a replica
away only once its node exceeded the limit, and so already refused writes. A node with a heap of 384 MiB joined three of 1,024 MiB, and the data grew at 5 MB/s:
three or four of six shards refused writes as `storage full` for 5 to 9 s in all, while the other nodes were 35 to 60% full. Adding a node took capacity away.

## Options
| option | result |
| --- | --- |
| Weight each node's share by its limit | Not built. It would also idle a small node's cores while memory is plentiful, and changes every balanced layout |
| Release from 80%, with no rule for balancing | Not built. The count balancer would move the replica straight back |
| Release from 80%, and balance up to 2/3 | Built first. The small node got three replicas of 24 MiB, at 53%, and was denied a fourth that fitted at 71% |
| **Release from 80%, and balance up to 75%** | Chosen. In the same scenario no write is refused |

A move for storage must leave its destination 5 points emptier than its source was, so the fullest node's level falls with each one, and equal nodes exchange nothing.
Above the limit, any node where the replica fits will do, as before. Nodes report their used bytes and their limit, in place of the difference.

## Cost
Eight bytes in each report. A replica that was placed at 75% moves again after 7% of growth. Data that grows by a fifth of a node's limit faster than one replica moves
still meets the limit. About 70 lines were added and 10 removed.

## A wrong guess
`BalancerTest.smallerNodeNeverFillsBeforeTheOthers` first counted seven moves where four suffice. The fault was the model's: it charged a node for a retiring replica that it did not report.
