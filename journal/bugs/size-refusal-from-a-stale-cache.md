# An event was refused as too large from a stale cache

**Found by** an independent tester. After a rightful `too large`, the user lowered a batch size on another shard. Every retry was still refused with the old size.

**Cause.** The limit on written bytes refused a plan before any prepare, so nothing corrected the cache. The limit on a prepare's size had the same fault.

**Fix.** Both first validate the plan's guards without its effects, like the limits of a run. If one shard's guards alone exceed 16 MiB, only that much is validated, starting with the smallest contexts.

**Cost.** One round trip before such a refusal.

**Tests.** `RepeatedRunTest.staleCacheDoesNotExceedTheWriteLimit` and `staleCacheDoesNotExceedThePrepareLimit`.
