# A burst queues while the compilers are busy

## Problem
`cohort_bursts` had 3,428 to 4,447 refusals, all in its first burst. The second, equal one had none, and a p99 of 287 ms. A queue counted as overloaded once it had grown for 1 s, and on uncompiled code it grows for longer.

## Options
The bound is `CpuOverloadTest`: after 2 s of threefold load, no answered request may take 1 s.

| a growing queue is overloaded if | slowest answer in its four cases | `cohort_bursts`, 40 nodes |
| --- | --- | --- |
| it has grown for 1 s, as before | under 1 s | 4,447 refused |
| it also needs 2 s to drain, at its mean rate of service | 1.2 to 2.1 s | none refused; p99 861 ms in the first second |
| it also needs 1 s | 1.1 to 1.8 s | not run |
| it also needs 1 s, and its arrivals still exceed its service by half | 1.3 to 2.4 s | not run |
| **as before; but while the compilers work a tenth of the time, it must also need 3 s** | under 1 s | 928 refused at f8e0c514, with 1.6 cores of steal |

I expected a queue's own growth to tell the two apart. Probably it cannot because an overload is spread over the queues of the client, the shard and its send window, so that each looks mild.
The compilers' time says directly that the rate of service is about to rise. The simulator reports none, so only `BacklogTest` covers the rule.

## Cost
A lasting overload of up to four times the capacity on a new JVM is refused after 3 s instead of 1 s, and its requests wait up to that long.

## What remains
**The chosen rule has not been shown to refuse nothing.** Its one run was on a slower host, where the second burst had a p99 of 569 ms. Whether the host or the rule caused those refusals is unknown.

Neither burst workload reaches its p99 of 100 ms. `batch_jobs` has 588 ms in its first job and 212 ms in its second. In the simulator the department's loop is 93 to 100% busy during a job, and the queue drains within 130 ms of its end.
