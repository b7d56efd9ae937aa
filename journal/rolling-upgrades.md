# Rolling upgrades

## Problem
The handshake demanded equal versions, and a data directory changed its format at the first start. A trial that upgraded one node at a time anyway had no majority
while the second node restarted, could roll back only from a backup, and had to release every Java client at that moment. All builds called themselves `0.1.0-SNAPSHOT`.

## Design
The cluster map has an active version, which only `tenure upgrade finalize` raises. Until then, a new build sends and stores what version 7 does, so the released 3b05906e needs no
preparatory release. Version 8 adds format 5 of the map, the finalization's request, and [proposed shards](adding-shards.md#proposals).

| question | chosen | rejected |
| --- | --- | --- |
| How does a peer learn that a build is new? | A marker in the handshake's nonce, which version 7 signs and ignores. The peer refuses at the first frame, by name | Offer 8 and fall back: a second connection, and a warning on every old node. Bytes after the signature: an old peer counts as connected first, and reconnects every 10 ms |
| Who checks the members? | The command reads a gauge in each status, and sends the list. The controller compares that with its own members, which catches a node that joined meanwhile | A version in each report to the controller: version 7 lacks the field, and closes a connection at an unknown message |
| Are old clients served after finalization? | Yes. They get the map in the old format, and no other message differs | Refusing them: the release of every client would again be tied to one moment |
| And old administrative commands? | No, since `recover` sends a map back, which would lack the active version | |
| What stops an old build from opening the disk? | The stored map, which it cannot parse. The name `format-8` follows, for a clear message | Marking all directories before the commit: a refused finalization would then prevent a rollback |
| What tells builds apart? | `maven.build.timestamp` in the manifest of the server's jar, which Maven replaces only when a module beneath it changes | A filtered resource: every `scripts/simulate` would replace the jars under running JVMs, and invalidate the AOT caches. The commit hash needs `.git` |
| What is the old build in the test? | The real jars, in an archive of 4 MB | A switch that makes this build act old: it cannot reveal a change that ignores the gate |

A graceful stop already handed over its leaders. One gap remained: the stopping node still reported that it was ready, so a second one could be stopped.

## Measured
`scripts/benchmark upgrade` with `opening` at 20,000/s: upgrade, rollback, upgrade and finalization, with the load generator of 3b05906e throughout. 32 cores, loopback, one run each. The sync time was not recorded.

| nodes | new build | refused | unknown | p50 | p99 | p99 of the worst second | checker |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3, for 70 s | 36cc4423 | 0 | 0 | 3.7 ms | 201 ms | 448 ms | passed |

- `RollingUpgradeIT` passed ten runs in a row, two of them on 2 cores, and ten more at 6063c41c.
- `UpgradeTest` passed 999 of 1,000 seeds. The other was the checker's error: it compared a follower that had yet to apply its last entry. The first guess, an unflushed write of the leader, was wrong.
- Four nodes that changed their build at every restart passed 23 faults of `tenure chaos` at 0f5dba3f and 12 at 6063c41c, with empty and old disks and power losses.

## What stands in the way
- A restarted node is a busy follower at once, so its warm-up never runs, and it compiles the leader's code when it gets shards. A burst of them at the next node's stop causes the slow seconds above.
  On 9 cores at a load average of 60 to 80, one such handover refused 1,746 requests at only 2,000/s. `upgrade wait` could wait until the leaders have returned one by one, at 18 s more for each node. That was not tried.
- A node that is rolled back between the check and the commit of a finalization is refused from then on, or stops at the new map. The new build starts on its disk.
- A forced recovery of the metadata group from disks that all precede the finalization returns the map to version 7. Finalize again.
- Only review and `RollingUpgradeIT` show that a change respects the active version. That test has no deployment, backup, publication or move.
