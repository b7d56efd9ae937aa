# A watch is a read that the client repeats

## Problem
A portal wanted live seat counts. Reading all 9,000 in one event each second raised the enrollments' p99 from 10 to 169 ms, and one event for each section costs 9,000 requests/s for each web instance, changed or not.

## Options
Only the chosen one was built.

| design | against it |
| --- | --- |
| The application publishes each change | A participant and stored bytes in every write, with or without watchers, and code for each watched value |
| The leader keeps the read, runs it again and pushes the result | Reads span shards, so leaders would watch each other. The state needs failover, admission and backpressure of its own |
| A long poll for each watch | 10,000 held requests, and a resend of each at a failover |
| **The leader only names the written contexts, and the client reads again** | Chosen. A change costs one more round trip |

The leader's notice is a hint, and may precede the commit. Safety is that of an ordinary event, and the commit protocol does not know of watches. The log calls one listener, which is null without a session.

- **A read names its contexts,** with those that it found absent. A move or a deletion writes the old shard, and a creation writes the hash shard, so no further signal is needed.
- **Watch first, then read.** A write between a read and the registration of its contexts would be missed. So a watch reads once more whenever it has gained a context, after the leader has acknowledged that.
- **The leader names the session.** With an id from the client, a late copy of the first edit could open the session at the next leader, which would hide the writes in between.
- **Anything unusual ends the session,** and the client reads everything again: a new leader, a timeout, a deployment, an edit of the tokens, or the limit on contexts. At most 128 of those reads run at once.
- **Contexts, not units.** A write to another field costs a needless read, whose equal result is dropped. Units would need ranges, and claims, which a local read does not make.

## Measured
At 87fd6c1e, 40 nodes on one machine, `opening` at 20,000/s, one unchecked run without steal. Without watches: p99 10.3 ms, worst second 11.7, 712 µs a request.
With 10,000 watches of a third of the sections, the first values took 1.03 s, and the watches then ran 9,400 reads/s for 7,600 updates/s. No value was stale at the end.
p99 by second was 18, 46, 12, 10, 11, 10 and 11 ms, at 771 µs: within twice the usual value once the watches had started. Streams over HTTP were not measured at that size.
