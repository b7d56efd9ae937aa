# The first 40-node runs collapsed

## Problem
The protocol passed its scripted tests and the simulator, and ran on 4 nodes. On 40 nodes at 20,000
requests/s, on a machine that was also compiling (load average 60 to 100), it answered 5,900 to 10,900 a
second, with p99 at the deadline, and did not recover. No answer was wrong.

| run | what the counters showed in 35 s |
| --- | --- |
| first | 522 elections; 1.9 million resent prepares and 679,000 inquiries; 139 s of garbage collection; heaps full |
| C1 only | 75 elections; 1.1 million resends, 1.4 million inquiries; one node 19 s in collection |
| after fixes 1 to 3 | 107 elections; 384,000 resends; 349,000 grants recovered by successive leaders |

A short lack of CPU, mostly from the JIT compiler (see `jvm-options.md`), started a loop that fed itself:
the hot shard fell behind, events piled up, timers resent everything, collections outlasted the election
timeout, and each new leader began by recovering the pile.

## Fixes, in the order tried
1. **Queue requests, not running events.** A shard admitted 4,096 events, each with a plan and parts.
   Now a small window runs and the rest wait as request bytes.
2. **Resend only on evidence.** TCP loses nothing while a connection lives, so a timer that fires on a slow
   peer only adds load. A request is resent if a later one has been answered; other resends are rationed.
3. **Two leaks.** A 60 s timer kept each ended term reachable, with all its requests. Released holds kept
   their links, so one dead hold in the old generation kept every later one alive.
4. **A window per destination.** The wrong guess was that fix 1 would bound the hot shard too. Events leave
   that window when they grow old, so 80 coordinators still sent it everything. Now each node bounds its
   unanswered prepares to each shard, and overload is refused at the coordinator, before access is taken.

Their separate gains were not isolated: the background load changed between runs, and the build with only
fixes 1 to 3 held 20,000/s (p99 80 ms, nothing refused) once it was given CPU priority.

## What to learn from it
The simulator charges nothing for CPU or memory, so it could not show this. The busy machine was an
accident, and a better overload test than the planned one.

The next collapse, at a higher rate, is in [metastable-overload.md](metastable-overload.md).
