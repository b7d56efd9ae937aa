# Tombstones filled the storage of an almost empty cluster

Superseded by [A sender always reads its recipients' headers](../recipients-by-incarnation.md).

**Found by** an independent tester of [their fix](follow-up-rejected-after-unrelated-deletion.md). After 817,500 deletions, three small nodes with 24 shards refused writes as `storage full`, and still did eight minutes later.

**Cause.** The short retention began at 2 MiB for each shard, whatever the node's limit, and had no bound in bytes itself.

**Fix.** It begins at 1/16 of the storage limit, divided by the shard count, if that is less. From 80% of the limit, tombstones expire at once, and a deletion raises only the shared time.

**Cost.** On a nearly full node, an unrelated deletion can again make a dead letter of a follow-up that was sent during an outage. Refusing every write would be worse.

**Test.** `TombstoneSizeTest.tombstonesDoNotFillTheStorage`.
