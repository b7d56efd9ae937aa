# Clients can call a timer's method, and methods of private classes

**Found by** a trial of the tutorial, in which a client closed an auction early, and by an earlier review.

**Cause.** A follow-up starts at a public method, and every public method was open to clients. HTTP also ignored that a class is private.

**Fix.** `@Internal` closes a method to clients. The run checks it, so it holds for every protocol, and HTTP answers 404. Calls are virtual, so an application
whose overrides disagree about the annotation does not load. HTTP also answers 404 for a private class. The run does not check that, because a Java
client in the same outer class may use it.

**Tests.** `InternalMethodTest`, `EventRoutesTest.explainsInvalidRequestAndSendsNoEvent`.
