# The look-up of a call that was made before the first connection hung, or expired at once

**Found by** an independent tester. Over HTTP no answer came, the node's connection closed, and a permit leaked. In Java, on a cluster older than nine minutes, the look-up was expired seconds after the call.

**Cause.** Such an id has a placeholder shard and epoch 0. The HTTP route confirmed the application on that shard, which threw on the client's loop. Epoch 0 is older than any kept outcome.

**Fix.** Any shard confirms the application, an unknown shard is a refusal, and an exception in the conversion of an outcome ends only its request. The client remembers when it made each such call, and dates the look-up by that.

**Limit.** Another client knows no such time, so its look-up of that id is still expired on an older cluster. Repeating the key resolves the call.

**Tests.** `SlowShardRoutesTest.callOfAnUnconnectedClientIsLookedUp`, `ClientProtocolTest.eventForAnUnknownShardIsRefused` and `lookUpOfAnUnconnectedCallIsDatedByItsAge`.
