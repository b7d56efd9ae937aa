# A watch kept an exception whose fields had changed

**Found by** two independent testers.

**How it showed.** A watch stayed at an exception with `position` 9 while a call threw one with 4, in Java and over HTTP.

**Cause.** To ignore stack frames, `WatchClient` compared only the classes and the message.

**Fix.** It compares the encodings of the exception and its causes, without their frames.

**Cost.** None.

**Tests.** `WatchedExceptionTest`.
