# A watch of a method that was deployed later never got a result

**Found by** an independent tester.

**Cause.** The run was rejected before it used a context. So the client opened no session, and only a session reports a deployment.

**Fix.** A run without sources watches the application's context on its coordinator.

**Tests.** `WatchedNewMethodTest`.
