# An HTTP watch or search of a healthy shard needed shard 0

**Found by** an independent tester. Both gave 502 while shard 0 had no majority.

**Cause.** The routes confirmed the application on shard 0.

**Fix.** A deployment switches all shards at once, so `SchemaConfirmer` asks the shard that answered last, and one more after each refusal or 250 ms of silence, up to eight.

**Tests.** `SlowShardRoutesTest.anyShardConfirmsTheApplication`.
