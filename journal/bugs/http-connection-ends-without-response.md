# An HTTP connection ends without its response

**Found by** CI, where `HttpOverloadIT.unfinishedBodies` once saw a connection end with no response. The test was then changed
from one refusal to 96. A developer who had not written that change reviewed it, and the product.

**Causes.**
- The test sends 100 bodies that each lack their last byte. Up to four fit into the node's 16 MiB, and since sockets are read in any order,
  they need not be the first four: in 31 of 40 runs they were not. On an interpreted node [one was the last](../deterministic-tests.md), the only
  connection that the test read. The node closed it after 30 s with no response. The CI log is gone, so that this was its failure is inferred.
- The node closed a socket as soon as the kernel had taken the last response. With unread input, or more arriving, that resets the connection and
  discards what is unsent. It hit `Connection: close`, and a stopping node's answers to clients that pipeline. A committed write could lose its answer.

**The changed test** is stricter than before: at most four bodies fit, so it requires every refusal that must occur, and reads each. It says nothing
about the other four, which `HttpConnectionTest` now covers. Its limits and workload are unchanged.

**Fix.** A body that times out gets 408. Every close after a response ends the output first, and discards input until the client closes, for up to 30 s.
A stopping node waits for that if input is unread. A connection that a new one displaces is still closed at once: it has no running request.

**Tests.** `HttpConnectionTest.unfinishedBodyIsAnsweredAtItsTimeoutAndReleasesItsBytes`, `HttpEndpointTest.lastResponseOfAConnectionArrivesWholeDespiteUnreadInput`
and `refusalThatEndsAConnectionArrivesWhileTheClientKeepsSending`. Without the fix they get no response, a reset and a broken pipe.

**Wrong guess:** that any large response shows the reset. With 3 MB and a client that read at once, the old code passed.
The response has to wait in the node's socket.

`HttpOverloadIT` then passed 20 runs in a row, on three shared cores. After a second review, `unfinishedBodies` passed 20 more.
