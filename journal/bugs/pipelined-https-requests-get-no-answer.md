# Pipelined HTTPS requests get no answer

**Found by** an independent tester on the JDK's server. The script still failed on Netty's: 1 of 5 requests was answered.

**Cause.** The decoder pauses while a request runs, and was resumed by an empty buffer from the head of the pipeline. The TLS handler passes on
only what it decrypts, so a request that was already decrypted waited for more input.

**Fix.** The buffer is sent from behind the TLS handler.

**Test.** `HttpsEndpointTest.answersPipelinedRequestsInOrder`. All earlier tests of pipelining used plain HTTP. The script passes.
