# A repeated `cluster start` succeeded although no node served

**Found by** an independent tester. After an upgrade from 0.1.0 the stored application did not load. `cluster start` failed and left the nodes running, and its repetition exited with 0.

**Cause.** The command waited only for the nodes that it had launched.

**Fix.** It finally waits for all nodes. It does so after deploying, so that a corrected jar can still replace the application.

**Cost.** With a running node that does not answer, the command fails after two minutes. By the code, so it does with a running node of 0.1.0, which reports no process id.

**Test.** None in the repository fails without the fix: the case needs a build of 0.1.0, or that timeout. It was rerun on processes of both releases. `RepeatedStartIT` covers running nodes that serve.
