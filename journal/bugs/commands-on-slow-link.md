# Backup and restore fail on a slow link

**Found by** an independent tester: behind 15 Mbit/s, a restore of 40 MB sent 162 MB and never ended, and a backup did not finish.

**Cause.** `AdminClient` sent the whole command again from 100 ms on, and the node answered each copy with the whole result, although the
connection worked. The copies filled the link. The timeout of 10 s also counted the time that a command was queued behind others. `deploy` used the same path.

**Fix.** The client sends a probe of a few bytes instead. Its answer follows the command and the result on the connection, so it proves a loss, and only then is the
command sent again. The timeout restarts while the connection moves data. A backup reads 16 shards at a time, and keeps the other streams from expiring.

**Cost.** A lost command takes one more round trip.

**Test.** `AdminProtocolTest.largeCommandsCrossASlowLinkOnceAndDoNotTimeOut`.
