# A sender of follow-ups waited for each unavailable shard in turn

Superseded by [A sender always reads its recipients' headers](../recipients-by-incarnation.md).

**Found by** an independent tester. While 300 of 600 shards had no majority, five of six events that sent 1,000 follow-ups were refused at their deadline.

**Cause.** The event dropped its optional reads of one silent shard every 20 ms, and repeated its run each time.

**Fix.** With the fifth such shard, it drops those of all that are silent. It does not do so at once, because a shard that has recovered counts as silent until it is asked again.

**Cost.** None.

**Test.** `ManySilentShardsTest`.
