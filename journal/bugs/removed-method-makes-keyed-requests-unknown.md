# Keyed HTTP requests are `unknown` while a deployment removes their method

**Found by** an independent tester: 16 requests got 504 during six deployments, without a fault.

**Cause.** A shard drops a keyed request that a deployment has overtaken. The refusal of its second copy says nothing about the first. The node then found no outcome for the key, and still answered `unknown`.

**Fix.** The node looks the request up, which stores its refusal, and answers 503. The tester's script then got 18 such answers and no 504.

**Cost.** One log entry for each such request. Its key is used up, as by any refusal.

**Rejected.** Answering 404 when the key has no outcome. After a rollback, a delayed copy has a current pin again and could commit. A 404 also promises that nothing was stored.

**Test.** `EventRoutesTest.resentRequestIsLookedUpAfterItsMethodIsRemoved`.
