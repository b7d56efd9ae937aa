# The transport: one buffer and one write per peer

## Problem
A loopback write with its wake-up and read costs 10 to 50 µs of CPU, nearly regardless of size, and the
budget at 200,000 events/s is 160 µs per event. So the count of system calls matters, and copying does not.

## Decisions
- **Messages are serialized into one heap buffer per peer**, which is copied to a pooled direct buffer and
  written once when the loop iteration ends. Netty's usual pipeline, with a buffer and a promise per message,
  was not built. A test sends 1,000 messages in one iteration and counts one write.
- **Input is decoded in one array that all connections share.** Only an incomplete frame is copied. An idle
  peer has a 64-byte buffer and no timer.
- **Urgency** is a deadline of 0, 3 or 80 ms, with one timer per class and not per peer. A waiting message
  leaves with any earlier write to its peer.
- **One connection carries both directions**, so TCP acknowledgments travel with replies. When both ends
  connect at once, the redundant connection stays open: closing it safely needs a protocol, and keeping it
  costs a file descriptor.
- **`TCP_USER_TIMEOUT` is 3 s**, since retransmission backoff can otherwise keep a connection silent long
  after a partition heals. This follows from TCP's rules; it was not measured across machines.
- **The batching delay paces the whole loop**, not each peer. With 40 peers, one peer gets a message every
  few milliseconds, so a per-peer delay of 1 ms would merge little and add a timer each. A loop that sleeps
  outside `epoll_wait` also needs no wake-up, and fills its log batch. Its gain is measured in
  [cpu-per-event.md](cpu-per-event.md).

## Authentication
Bearer tokens in the first frame were the first plan. On loopback without TLS, any local user could then bind
the port of a stopped node and receive `node.token` from the other nodes, which allows deploying code. The
handshake is therefore an HMAC challenge bound to the acceptor's address. It takes the same single round trip.
It also keeps two local clusters apart if they ever share a port.

## What failed
- Two TLS tests timed out: a client that rejected a node's certificate reported nothing. `SslHandler` closes
  the socket before it propagates the exception, and the connection ignored errors after its close. It now
  listens for the handshake's completion event.
- `-XX:+ExitOnOutOfMemoryError` was in the launcher at first. Reading the run's error handling showed that one
  oversized allocation in application code would then end the node, and its retry the next leader. It is gone;
  an `OutOfMemoryError` in protocol code still stops the node, as any exception on the loop does.

## The log's sync
A C program appended 500 records of 1,500 bytes per writer to pre-zeroed ext4 files: three alternating runs,
32 cores, load average 11 from other work.

| method | 1 writer, p50 µs | 40 writers, p50 ms | 40 writers, CPU µs per sync |
| --- | --- | --- | --- |
| `pwrite` and `fdatasync` | 182, 208, 359 | 3.4, 2.9, 2.5 | 428, 381, 345 |
| `O_DSYNC` | 266, 129, 401 | 2.8, 2.5, 3.6 | 369, 325, 469 |
| `O_DSYNC` and `O_DIRECT` | 241, 366, 379 | 2.6, 2.6, 3.2 | 290, 331, 355 |

Direct I/O was expected to win clearly. Its latency is within the noise, and its CPU is about 15% lower in the
mean with overlapping ranges. The log uses `O_DSYNC`: one system call and no alignment logic. A sync costs as
much CPU as about ten socket writes, so the number of syncs matters more than the method.
