# Events that waited for a shard that they did not need

**Found by** an independent tester: a section lived on a healthy shard, its id hashed to one without a majority, and a new client's calls were all refused.
Tests for that fix found the same on a coordinator with a cold cache, and for a context that a run had only prefetched.
Another independent tester found that after `move context`, events whose node had cached the context were refused while its former shard was down.

**Cause.** Only the hash shard knew a context's home, and only the former home corrected a cached route. A run was repeated only when every shard had answered its fetch.

**Fix.** When a shard has had no leader for 750 ms, a client or a coordinator asks all other shards which of the awaited contexts live there, in batches. A client moves only requests that it has not sent.
The header at the home validates the answer, so no read can be stale. A run is repeated without that shard's answer if the others have sent something new.

A first version asked after 100 ms of silence, so that each failover and each overload would have made every leader ask every other. It also repeated a run only after 250 ms,
although a refusal takes 200 ms once the loss of a majority is confirmed.

**Cost.** While a shard has no leader, each waiting client and leader sends every shard up to ten small messages a second. A refusal for that shard comes later for each repetition, of at most eight runs and four prepares.
A request with an idempotency key still needs the shard of its key.

**Test.** `UnneededShardTest`.
