# Large values beside the event loop

## Problem
Reading a field cost the same steps at any size, so a getter of 4 MB ran on the loop, and every other request of the node waited.
In a profile, over half of the loop's samples were SHA-256: the run digested the value for its guard, and validation digested it again.
The rest was the socket write and about nine copies.

## Options
| option | verdict |
| --- | --- |
| Count the value's bytes as steps, which sends the run to any worker | **Failed.** A node of `MemoryLimitsIT` stopped answering, presumably because an event reserves memory only after its run, and many ran at once |
| One run at a time on a worker, with a worker's steps | Not built. One long computation would block all large reads of the node |
| One run at a time on a worker, with the loop's steps | Chosen (`LargeRunQueue`). The next starts once the loop has reserved or refused the result, so memory is bounded as on the loop. A run that needs more steps moves on to the ordinary workers |
| Keep the value in its guard, and digest it only for another shard | Not built. A waiting event would have to reserve what it read, so events with small results would be refused |
| Keep a weak reference in the guard, and compare bytes while it is set | Chosen. After a collection, validation digests as before |
| Digests in the store | Not built. The first read after each write would still digest on the loop |

The threshold is 256 KiB, since reads of 100 KB delayed nothing measurably.

**Wrong guess:** that one run at a time bounds all memory. `MemoryLimitsIT` passed once, and after cache warming was added it failed twice: in the burst of remote reads, nodes had 159 of
160 MiB live after full collections. A participant retained each stale answer for resends, with its value of 1 MB, until the coordinator's next plan. On the loop that plan followed
at once; in the queue, hundreds waited. The retained answer omits values over 16 KiB, so a resend causes a fetch, and at most 66 MiB were live in two runs (59 without the queue).
The same retention may explain the first failure above.

## Measurements
One node with a heap of 768 MiB and no warm-up, and one client, on loopback. Only reads, so no syncs. For 3 s at each size, open loop, the client sent 1,000 small reads
and 20 reads of a `byte[]` field per second, all to one context. The three versions ran at the same time, three times, on 32 shared cores at a load average of 50 to 68.
Nothing was refused. Each cell has the three runs, in milliseconds. The first table has the slowest small read of each 50 ms, as the median of 60 such periods.

| field | 7e05279 | before | after |
| --- | --- | --- | --- |
| empty | 3.9, 3.6, 0.9 | 4.3, 4.7, 1.1 | 4.2, 5.0, 1.2 |
| 100 KB | 4.0, 2.9, 1.3 | 4.7, 5.5, 1.4 | 4.2, 5.1, 1.2 |
| 1 MB | 4.7, 5.5, 3.7 | 5.3, 5.5, 3.8 | 4.6, 4.2, 1.3 |
| 3.99 MB | 16.2, 16.0, 13.0 | 15.4, 18.1, 14.4 | 6.5, 9.1, 4.8 |

| at 3.99 MB | 7e05279 | before | after |
| --- | --- | --- | --- |
| p99 of the small reads | 27.6, 31.0, 16.4 | 19.2, 26.9, 18.5 | 12.3, 28.9, 7.5 |
| median of the large reads | 16.2, 16.0, 13.0 | 16.0, 19.0, 14.9 | 15.5, 19.4, 12.3 |
| the loop's CPU per period, with 50 small reads | 15.7, 16.6, 17.1 | 17.6, 17.6, 19.3 | 10.1, 10.9, 12.2 |

The third run was the quietest: a read of 3.99 MB added 13.3 ms to the slowest small one before, and 3.6 ms after. The two changes were not timed separately.

## Replies in fragments
A large reply still preceded every later frame of its connection: 32 ms for 4 MB at 1 Gbit/s. `Network` promises no order, and the simulator reorders replies, so they may overtake.

| option | verdict |
| --- | --- |
| a second connection for large replies | A second handshake and failure detector for each client and node, and a reply of 100 KB still waits for one of 4 MB |
| fragments with a window that the client acknowledges | Bounds every queue, but limits a result to one window per round trip |
| fragments of 64 KiB, each written once the kernel has accepted the last, with `TCP_NOTSENT_LOWAT` at 32 KiB | Chosen. TCP's own window still fills a long link. Without epoll the socket buffer stays in front of small frames |

Only the client channel is fragmented. Among large replies the one that would end first if it were alone goes first, so a shorter one overtakes and none starves.

Fragments broke an accident that the client relied on. While a large reply blocked the connection, contact went stale and nothing was resent. With probes passing, a transfer of over 500 ms
would get a second copy, which makes the client ignore the first, unlogged reply, and so on until the timeout. So timeouts resend nothing while a reply from that leader is arriving.

One node and one client in a network namespace, 1,000 small reads and 10 reads of 3.99 MB a second for 3 s, open loop, no syncs; 32 shared cores at a load average of 16 to 20. Three alternating runs, in milliseconds.
The slowest small read is that of each 100 ms, as the median of 30 periods.

| link | version | slowest small read | p99 of small reads | median of large reads |
| --- | --- | --- | --- | --- |
| loopback | before | 16.0, 12.2, 14.1 | 16.4, 12.6, 20.5 | 27.8, 23.0, 22.2 |
| | after | 2.7, 3.2, 3.9 | 11.0, 9.1, 11.3 | 18.1, 18.4, 19.2 |
| 1 Gbit/s, one FIFO queue of 50 ms for both directions | before | 37.3, 36.7, 37.7 | 36.9, 36.2, 37.9 | 48.2, 48.3, 48.8 |
| | after | 9.1, 8.3, 9.1 | 12.9, 10.5, 10.0 | 47.8, 45.2, 43.8 |

What is left on the shaped link is probably its own queue, which TCP fills; fair queueing was not available to confirm that.

## What remains
- The loop still copies the value to find that it is large, again to validate it, and twice into the reply. The socket write is its largest cost.
- A value of another shard, and a scanned range, are still digested on the loop that validates them.
- Long runs on the ordinary workers still reserve their results only afterwards.
