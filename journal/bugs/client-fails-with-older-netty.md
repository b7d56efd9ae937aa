# The client fails to start in Spring Boot 3.5

**Found by** an earlier review, as a `NoClassDefFoundError`.

**Cause.** Spring Boot 3 selects Netty 4.1, and the client's loop extends a class of 4.2.

**Fix.** The manual names the version and the build property, and `connect` says the same if that class is missing. It gave that message with `netty-transport` 4.1.138 on the class path, and was not run under Spring Boot again.

**Test.** `NettyVersionTest`.
