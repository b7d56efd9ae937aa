# The cost of the transport and of Raft

## Problem
On 6 nodes at 12,000 requests/s, socket writes were the largest item of the profile: 55 of 289 µs an event, at 3.9 writes. Raft took 13 µs and allocated 2,190 bytes, and the leader's
copy of each entry 850 more. The budget is 15 µs of user CPU and a few hundred bytes.

All profiles here are **unchecked runs on a shared machine**, so shares mean more than times.

## Entries without garbage
Every replica allocated each entry, which lives for a few milliseconds. An entry is a slice instead: a follower reads it in place from the message, copies it once into a pooled array, and applies it from there.

| option | why not |
| --- | --- |
| one contiguous ring for each replica | A lagging follower makes it 16 MiB or more, and each growth moves it all |
| shared blocks of a fixed size | The hot leader's entries need 256 KiB blocks, and 80 replicas on a node would hold 20 MiB of them |
| **one array for each entry, from a pool with four sizes for each power of two** | Chosen. It wastes a quarter at most, holds 2 MiB for a loop, and reuses the array that is warmest |

Raft's allocation fell from 2,190 to 1,096 bytes an event on 6 nodes at 12,000/s. What remains is about 1 KB of small objects for each entry, and there nearly every event has an entry of its own. It falls as entries grow with the rate.

## Sockets
- A plaintext write goes straight to the descriptor, unless earlier output is queued. Netty's buffer, promise and queue cost 9 of the 55 µs, and what replaces them 1 µs. The system call takes 12 µs either way. TLS still takes the pipeline.
- A frame that was split across two reads copied the whole second read, twice. Only its own bytes are copied, into a reused buffer.
- **Wrong guess:** BBR, which is this kernel's default. A write and its read over 200 loopback connections took 5.8 to 6.2 µs with it, and 5.8 to 6.1 with CUBIC.
- **Wrong guess:** reading the loop's CPU time, 2.4 µs in the profile. It runs 40 times a second, and the profiler's own timer tends to expire in that call.
- Not built: delaying the second follower's appends. A commit would wait for the slower of two syncs instead of the second of three, and on 40 nodes replicas take only about 5 of a tick's 20 to 40 writes.
- Not built: cheaper timers. An ordinary event sets none.

## The pacer did not keep its budget
Any queued task ended an iteration's sleep, and forgave its writes: each completed sync, each message to the same loop, and each batch from a sibling loop.
A task runs within the sleep instead, so an acknowledgment still leaves when its sync completes. Input waits for the end, and only the first task interrupts, so a tick has three flushes at most.

The sweeps below switched all nodes' rule every 4 s of one run, on a 32-core virtual machine with one virtual disk, over loopback. Each figure is of 3 seconds, after at least 15 s of warm load (10 s on 3 nodes).
**The histories were not checked.** *w* is the iteration's write count, and *wait* the loop's mean oversleep beyond the timer slack. Cores are those of the loops alone.
A first sweep was discarded, because its host stole 10 to 22 of the 32 cores.

| rule | 40 nodes, 20,000/s: p50, ms; cores | 40 nodes, 75,000/s: p50; p99 by second; cores | 3 nodes of 8 loops, 20,000/s: p50; cores | 3 nodes, 90,000/s: p50; cores |
| --- | --- | --- | --- | --- |
| 75 µs × w or 4 × wait, and a task ends the sleep | 6.9; 16.2 | 20; 92 to 236; 19.9 | 2.8; 10.3 | 5.7; 18.0 |
| the same, and it does not | 6.0; 16.6 | 18; 64 to 83; 20.5 | 2.9; 10.3 | 6.1; 18.1 |
| 150 µs × w | 6.7; 16.2 | 31; 78 to 236; 20.2 | 3.7; 8.6 | 9.0; 14.4 |
| 250 µs × w | 9.0; 14.3 | 22; 47 to 68; 18.6 | 6.8; 7.4 | 16.6; 12.8 |
| (40 + 6 w) µs × w | 7.7; 16.3 | 48; 189 to 471; 19.3, with 2.8 cores of steal | 3.2; 10.1 | 6.8; 17.6 |
| 12 × wait | 8.0; 14.4 | 19; 44 to 46; 18.9 | 4.0; 7.9 | 7.2; 16.0 |

**Wrong guess:** that keeping the budget would save much. By itself it saved no CPU that this sweep can show, and the tail at 75,000/s varied as much between steps. It is kept because it makes the tick what the rule says.

A higher gain on the wait saved cores, but cost 1 to 2 ms at 20,000/s, where a loop oversleeps although cores are idle. The next sweep subtracted that part. The table has its quietest run on 40 nodes, with two steps for each rule.

| rule | 40 nodes, 20,000/s: p50 | 40 nodes, 75,000/s: p50; p99 by second; cores | 3 nodes, 20,000/s: p50 |
| --- | --- | --- | --- |
| 4 × wait | 5.0, 4.5 | 12.7, 11.8; 27 to 36; 20.8, 20.9 | 2.9, 3.2 |
| **16 × (wait − 80 µs)** | 4.8, 5.0 | 14.2, 13.9; 26 to 35; 19.3, 19.8 | 2.7, 2.9 |
| 32 × (wait − 100 µs) | 5.2, 5.0 | 14.7, 14.8; 27 to 33; 19.3, 19.5 | 3.0, 2.8 |

The chosen rule frees 1.1 to 1.5 cores at 75,000/s for 2 ms of p50, and changes nothing at 20,000/s. In the other run, with up to 4 cores of steal, it freed 1.6 to 2.5. Neither shows a change of p99.

## What limits the rate
No rule moves the limit, which is the hot leader's loop. It is about 90% busy at 75,000/s on 40 nodes, and 95% at 90,000/s on 3 nodes, where 10 cores are idle. That is 35 to 40 µs for each event that touches it, at any tick.
On 40 nodes p99 passed 100 ms at 85,000/s, and on 3 nodes at 110,000/s.

| 40 nodes at 35,000/s, µs with the kernel's | total | transport | Raft | access | store | commit |
| --- | --- | --- | --- | --- | --- | --- |
| the hot leader, for each event that touches it | 37 | 6 | 1 | 12 | 11 | 4 |
| the other loops, for each event | 208 | 54 | 6 | 18 | 50 | 18 |

Of the transport's 54 µs, 26 are socket writes and 11 reads. With the selector and the sleeps, that leaves about 13 µs of user CPU. Each write goes to one of 39 peers, so a tick of 3 ms still puts only a few messages into one.
Fewer writes need fewer remote parts for each event, which is a matter of placement.

## A burst cost a leader its majority
`StorageLimitIT` sends 600 reads and writes of 1 MB to three nodes of 160 MiB. The runs below had two cores each, which other work shared.

**Wrong guess:** heartbeats queued behind entries. Logging every late tick and collection showed that nodes really were silent for 400 to 800 ms, in two or three consecutive full collections.
The longest single pause, under 310 ms, had hidden that. All three nodes had gaps of 200 ms or more throughout the burst.

| code | runs | leader timeouts | handovers for a stalled disk | runs with `unknown` |
| --- | --- | --- | --- | --- |
| before | 15 | 73 | 14 | 0 |
| less garbage for a large frame | 9 | 21 | 6 | 0 |
| and longer timeouts on a node whose own ticks are late | 18 | 4 | 0 | 2 |

- A buffer that had grown to fit a 1 MB entry doubled for the four fields after it, which takes two contiguous regions. It keeps a margin of 1/64, and a frame's input buffer ends at the declared size.
- From its second late tick on, a node adds up to 900 ms to the timeouts that end a leadership. This is the local health rule of Lifeguard (Dadgar et al., 2018). A node that was paused once, or runs on time,
  keeps its timeouts, so an ordinary failover is as fast as before.

The two runs with `unknown` had no election. In the one that was examined, iterations took 150 to 350 ms for 20 to 55 ms of CPU.

## Unknown outcomes without an election
Each copy was traced from its sending to its reply's arrival. The runs had two cores, shared with a busy loop and other work at a load average of 40 to 80; 4 of 15 had `unknown` outcomes.

**Wrong guess:** the transit time which [a copy's timeout excludes](deterministic-tests.md#unknown-outcomes-in-a-burst). Requests took up to 2.7 s to arrive, but that decided none of the traces that were read, so no shared clock was built.

| cause | change | test |
| --- | --- | --- |
| Replies of 1 MB took up to 5.5 s. A loop wrote four fragments an iteration, which is 1 MB/s at 250 ms | After a long iteration it writes one fragment for each millisecond | `LargeReplyTest`, for the limit's arithmetic only |
| Fragments came more than 100 ms apart, so the client resent, and then had to ignore the first reply | A reply counts as arriving until it is complete | `LargeReplyTest` |
| A copy sent after 6 s, only to settle the request, made the client ignore a result in the same way | It is `TIMED_OUT`: it has no payload, cannot run the event, and is not live | `ClientProtocolTest`, `ExactlyOnceTest` |
| A resent request's refusal at 6 s waited 1.7 to 2.9 s for a log full of 1 MB entries | A refusal that answers all of a client's copies is not logged | `ExactlyOnceTest` |

**Built and removed:** resending only after a probe had returned within 500 ms. A probe's answer overtakes large replies, so it does not show that they have arrived, and a link with a longer round trip would get no resend.

Both versions then ran alternately on the same cores, at a load average of 50 to 80. Runs with `unknown`: 10 of 11 before, and 5 of 11 after. That is too few to prove a gain, and nothing was measured on two idle cores.

**Not solved.** On cores that starved, the remaining traces show three cases.

- A resend crosses the first reply. It runs again, and its outcome waits 2 to 3 s for the log. Sending that refusal unlogged as well, once it holds the outcome unit, would end it for a client with no other live copy. That was not built.
- A result of a resent read, or a refusal at a joined copy's earlier deadline, is logged and waits as long.
- A node stalls for seconds, and the client loses contact. A client's reply backlog is bounded in bytes, not in time.
