# A saturated link that delivers in bursts leaves outcomes unknown

**Found by** CI, after [the client's window and suspicion](../client-window-and-suspicion.md) were replaced. Two cases of `SaturatedUplinkTest` had 1,481 and 218 unknown outcomes.

**Cause.** Keepalives wait in the client's uplink too, so a gap between bursts makes the client suspect a healthy leader. Three rules then mistook the client's own queue for something else.

1. The search reported the shard's term for the first time, which counted as a change of leader. The window forgot its requests, which still queued, and as many again followed.
2. After 250 ms without an acknowledgment, the next request's whole delay became the path's round trip. That widened the window, and so the queue and the next sample.
3. Each loss of fresh contact restarted the 3 s for which requests may wait for the window. So they were held for up to 6 s and not refused, and left too late for an answer.

**Fix.** The window forgets its requests only if the leader is another node, and they are resent only once acknowledged. The round trip rises to twice the gap at most. Only a silence beyond the window's horizon restarts the wait.

Simulated, one seed for each of 72 loads: 60 kB/s to 5 MB/s, arguments of 300 bytes to 64 kB, and 0 to 600 ms between bursts. Thirty of them were first run after the fix was written.

| build | loads with unknown outcomes | unknown outcomes | longest queue |
| --- | --- | --- | --- |
| bd5e4ed9, with the previous limiter | 33 | 11,219 | 22 s |
| before the fix | 29 | 137,517 | 39 s |
| all rules but the first | 3 | 18,111 | 23 s |
| all but the second | 13 | 24,504 | 15 s |
| all but the third | 20 | 8,760 | 7 s |
| all three | 0 | 0 | 7 s |
| and no early resends | 0 | 0 | 6 s |

**Wrong guess:** that the second and third causes were all. Fixing them passed the test, and left 11,277 unknown outcomes at five times the link's rate.

Keeping the window alone then broke `IncreasedRoundTripTest` at 2.5 s. A needless second copy gets no acknowledgment of its own, which looked like a queue. Timing only first copies did not help.
That load has refusals in 3 of 61 seeds, the same ones as before.

**Cost.** One field write for each sent message. After a restart of the same node, the window is emptied by the answer to the probe, and not at once.
A round trip that is already long and rises again can be underestimated. It was not run on real links.

**What remains.** Nothing limits a client before its first late acknowledgment, so the queue at the onset grows with the excess: 6.4 s at five times the link's rate and gaps of 600 ms.
At ten times, gaps of 300 ms leave 54 outcomes unknown (13,428 before), and at twenty times 3,589 (31,280).

**Test.** `SaturatedUplinkTest`. Without any one of the three rules, at least one load of `noOutcomeIsUnknownOnALinkWithLongGaps` has unknown outcomes.
