# One connection for each pair of processes, and a budget of writes

## Problem
Each pair of loops had a connection. On 40 machines of two loops, a request of even traffic at 80,000/s cost 3.9 socket writes and 4.9 packets, and a load generator sent 21,000 packets a second.
Three nodes of 10 loops had 300 connections, and spent 15% of their CPU in socket calls, 8% of the hot loop's too. The only brake was the loop's tick, which [delays every hop alike](transport-cost.md).

Unless stated, runs were **unchecked** and ran once. *One machine* is 32 virtual cores over loopback, with syncs of 0.5 to 1.2 ms. *Machines* have 4 cores, TLS, a round trip of 2 to 4 ms, syncs of about 1 ms, and shared hosts.
In a *sweep*, all processes of one cluster switched variant together every 2 to 4 s, through a throwaway patch. Times are in ms, and CPU in µs a request.

## Who does the I/O
| option | verdict |
| --- | --- |
| Each connection belongs to one loop, which forwards for its siblings | A saturated or blocked loop would stop their heartbeats |
| Any loop reads and writes any socket, under a lock | No extra thread, but TLS would leave Netty's pipeline, and a preempted loop would hold the lock. Not built |
| Keep loop-to-loop connections for replication and large messages | Two paths for one pair lose its order, and replication is half of the writes |
| **One I/O thread that runs no handler** | Chosen (ff045dfa). A process with one loop does its own I/O, and two such processes exchange frames as before |

- The I/O thread moves opaque **segments** of one stream for each pair of loops. Decoding, role checks and memory reservations stay on the loop.
- Streams take turns in segments of 16 KiB, and the kernel holds 32 KiB of unsent bytes, so a large message delays another pair by about one write. Large replies are fragmented on the I/O thread, whose pace a slow loop does not set.
- Each stream has **credit**, as in HTTP/2. Without it, a blocked loop would either stop the socket or fill the heap. Netty's HTTP/2 runs a stream's handler on the connection's thread, so it would not have saved the handoff.
- Stream state belongs to the connection, so a reconnect cannot splice two messages.
- Signatures of TLS handshakes moved to another thread, and the I/O thread flushes within a long batch of input (d78a7db4). Otherwise a burst of clients would silence all loops. That was argued, not measured.

| 3 nodes of 10 loops, one machine | 60,000/s: p50, p99; CPU; writes | saturation: rate; CPU; writes |
| --- | --- | --- |
| 72441ffa | 5.6, 15.4; 337; 3.43 | 118,500/s; 197; 1.53 |
| ff045dfa's transport | 7.1, 15.7; 297; 0.36 | 133,500/s; 161; 0.21 |

The first run had a dip of 2 s from a spreading, and about 130,000/s outside it, so **the gain is CPU, and hardly the rate**, which the hot loop sets. The I/O threads took 10 µs of the 161, under half a core each.
The load generator's busiest thread fell from 89% to 48% at 60,000/s. On 40 nodes of one loop nothing changed: 7.2, 13.5 and 820 µs before, and 7.3, 12.5 and 792 µs after.

| 40 machines, even traffic; other machines and other changes too | writes | packets | loops' CPU | I/O thread's | the machine's | a generator's packets/s |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000/s: before; after | 9.1; 6.6 | 12.3; 8.4 | 996; 691 | 549 | 3,407; 3,239 | 6,300; 4,000 |
| 80,000/s | 3.9; 2.7 | 4.9; 3.3 | 368; 293 | 161 | 1,040; 1,051 | 18,000; 8,200 |
| 120,000/s before; 140,000/s after | 3.0; 1.6 | 3.7; 2.0 | 287; 230 | 92 | 743; 669 | 23,400; 9,400 |

**Wrong guess:** that a third fewer packets would save the machines CPU. The loops shed a fifth, and the I/O thread's own wake-ups used that up.

## The budget
A write's cost is its measured duration: 37 to 50 µs on the machines, where that includes waking the tunnel. An interval rises while the writes exceed a share of a core, and returns to zero with the load.
The first rule had one share of 10%, for an interval of up to 5 ms on each connection and a sixteenth of it between the I/O thread's polls.

| sweep | 10%: p50, p99 | no pacing | what pacing saved |
| --- | --- | --- | --- |
| 40 machines, 20,000/s | 15.9, 38 | 12.2, 39 | 5,800 to 4,300 packets/s a machine |
| 80,000/s | 32, 102 | 30, 88 | 10,000 to 7,000 |
| 140,000/s | 48, 418; 3,100 refused a second | 62, 476; 8,100 | 9,700 to 7,800 |
| 3 nodes of 8 loops, 2,000/s (1.9, 4.4 without the I/O thread) | 2.7, 4.9 | 2.1, 4.2 | no CPU |
| 3 nodes of 10 loops, 40,000/s | 5.4, 11.0 | 4.2, 10.8 | 411 to 356 µs |
| 3 nodes of 9 loops at saturation, against a share of 30% | 126,000/s | 115,000/s, with more steal | 191 to 172 µs |

**Wrong guess:** that one share suits both networks. So there are two (0e179de5).
- The interval on a connection costs milliseconds. Only writes to distant peers count for it, and it starts at 20%, which is 4,000 to 6,500 writes a second on those machines. 25% was tried, and barely acted at 140,000/s on faster machines; 20% itself lies between the measured values. It never exceeds two round trips, which TCP's handshake measures, so it has no effect on loopback.
- The poll interval costs 0.3 ms at most, and is all the batching that near peers get. It starts at 10%, and at up to 30% for many loops while they do not wait for cores (44effbc8). That is [now 50%](idle-cores-at-saturation.md#what-was-changed).

A loop that only hands its output to the I/O thread ticks at 0.5 ms at most. 0.2 ms and 1 ms gave the same p50 within 0.3 ms at 40,000/s, and 1.5 ms added 1 ms at 60,000/s and saved nothing.

It also sleeps for twice its excess wait for a core, where a loop that writes keeps six times. On the machines that wait is mostly the latency of a wake-up. Three nodes of 9 loops saturated at the same rate with 0, 6 and 12. On 11 cores that other work shared, 3 nodes of 8 loops at 8,000/s had a p50 of 19.8 with 6 and 18.4 with 2, and the same p99.

| sweep of the gain on 40 machines: p50, p99 | 20,000/s | 80,000/s | 140,000/s, with 3,000 to 4,900 refused a second |
| --- | --- | --- | --- |
| 6 | 18.9, 75 | 29, 259 | 42, 436 |
| **2** | 13.9, 43 | 27, 228 | 39, 283 |
| 0 | 14.9, 52 | 28, 359 | 39, 418 |
| 0, and no pause after a sync | 14.9, 66 | 29, 400 | 40, 295 |

**The I/O thread costs latency at a low rate.** Three nodes of 10 loops at 2,000/s had a p50 of 2.6 ms at 87fd6c1e, against 1.9 for 8 loops before. Such a request makes 13 writes, so even that rate reaches the budget.

## Forty nodes on one machine
With 500 requests a second on a node, little can share a write: a request has 10.3 messages, 6.0 writes and 0.7 syncs. One sweep at 20,000/s, six seconds a row, without steal. Rows from the third on include its two changes.

| variant | p50 | p99 by second | CPU | TCP segments |
| --- | --- | --- | --- | --- |
| A tick of 1 ms, as it was | 6.8 | 9.6 to 11.9 | 690 | 8.78 |
| Decisions wait 30 ms for an entry, not 3 | 6.6 | 9.6 to 13.3 | 722 | 8.64 |
| And a background message waits for its own 70 to 90 ms, not for a shared timer | 6.5 | 9.6 to 12.2 | 687 | 8.42 |
| The pause after a sync: none; three times as long | 6.7; 6.9 | 9.5 to 12.2; 9.8 to 11.6 | 732; 667 | 8.49; 8.37 |
| That pause counted from the sync's end, not from when the loop sees it | 6.9 | 9.3 to 11.6 | 723 | 8.45 |
| An iteration without writes sleeps too | 7.1 | 10.4 to 42 | 702 | 8.20 |
| The second follower gets its entries every 20 ms | 7.0 | 10.0 to 12.9 | 657 | 7.44 |
| A tick of 0.6 ms; of 0.3 ms that a sync interrupts | 5.8; 5.2 | 8.8 to 11.3; 8.3 to 11.1 | 904; 989 | 9.48; 10.30 |
| A tick of 1.5 ms that a sync interrupts; without that, and without a pause | 7.8; 8.1 | 11.4 to 12.4; 11.4 to 12.1 | 682; 594 | 8.38; 7.50 |
| No term for the wait for a core | 6.5 | 9.1 to 10.0 | 656 | 8.47 |

Differences below about 35 µs are noise. Only the background messages' own deadline was built, at 60 to 80 ms (89479453); it saves 2.5% of the segments. Every other row moves along one curve, on which **550 µs and a worst second of 10 ms exclude each other**.

On 16 cores and a quiet host, the default tick of 1.5 ms had a p50 of 9.4 and a p99 by second of 16 to 18, at 660 µs. A tick of 2 ms had 11 and 16 to 20, at 570 to 600 µs, and 2.5 ms had 13.4 and 19 to 23.
On a busier host, no term for the wait for a core gave 45 to 114. Nothing was changed, and the target of 15 ms is missed.

## What stands in the way
- **On 40 nodes, the fixed costs of a small iteration.** Socket calls take 16% of the CPU, the transport's and Netty's code 13%, the log thread 11% and sleeps 7%. Submitting the log's writes from the loop [would save about 1.3 cores and 2 ms of p99](log-io.md), but can block it.
- **Between machines, waits for a core beside idle ones.** At 140,000/s the I/O thread runs 35% of the time and waits 35%, and a loop 43% and 26%, while 1.4 of the 4 cores are idle. Pinning the loops took their wait to 18%, and p99 from 418 to 329.
  A guess is that the guest's scheduler avoids virtual cores that the host has descheduled.
- **Pings.** A loop with events exchanges 40 messages a second with each replication peer to find lossy links. By arithmetic that is up to 1.3 of the 13 messages of a request on 40 machines at 20,000/s. They could wait for other writes, which was not tried.
