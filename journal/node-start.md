# Small rules for a node's start and its connections

Each was found by trying triggers from public bug reports on real nodes, or by reading. The line counts exclude tests.

## `/health` does not wait for the recovery
A loop reads its data in one task, and `/health` waited for every loop. With 1,650 MB it answered 503 for the whole recovery of 14 to 16 s, so a liveness probe
of 30 s would end every start of a larger node. While a loop recovers, `/health` now succeeds and `/ready` fails, both without the loop: no failure and at most 144 ms
in a recovery of 15.5 s, on a shared machine. Slicing the recovery into tasks was rejected, since every message handler would need a state for "half loaded".
Cost: a recovery that hangs on its disk stays healthy, and only `/ready` shows it. 20 lines added.

## The default heap leaves 192 MiB
The heap was 70% of any container, and is touched at the start. In 512 MiB with 4 or more cores, an empty node had 558 to 574 MiB of anonymous memory.
About 85 MiB of that came from the compiler options for several loops, although a heap under 1 GiB runs one loop.

| option | result |
| --- | --- |
| Reserve 300 MiB | Not built. A node with one core, which fitted before, would lose almost half of its storage limit |
| **Use the options for one loop below a default heap of 1 GiB, and reserve 192 MiB** | A peak of 466 MiB in 512, with a heap of 320 MiB |

Only containers under 640 MiB get a smaller heap. Under 320 MiB the node refuses to start, and names the `compact` profile. The container was simulated with `-XX:MaxRAM`, so no kill was observed before or after. 20 lines added.

## A founder without other seeds fails the check
A node that founded a cluster alone was its sole voter. With a disk from that time, its log and its map name nobody else, so only its `--seeds` can tell it whom to ask.
Nothing that it stores can help, since that is rolled back too. So `status --check` fails while it has no other seed and the cluster has several nodes.
Failing its readiness was rejected: that would take a serving node out of a load balancer. A node with `--initial-nodes` above 1 was never alone, and a local
cluster passes all its nodes at every start, which a hidden option states. Cost: one restart when a cluster first grows. 20 lines added.

## An upgrade makes old files private
Format 1 created files with the default mode, and segments are reused for ever. The changelog asked for a `chmod`. The upgrade now sets 0600 on segments, snapshots and maps, before it
renames the format file, so an interrupted one repeats. A failure is logged and does not stop the node, because a volume can belong to another user. 20 lines added.

## A client's socket outlasts a waiting upload
`TCP_USER_TIMEOUT` of 3 s also expires while the peer's window is zero, and a node leaves a large request unread for up to 8 s while it lacks memory for it.
A client's end now has 11 s. Removing the option was rejected: it also ends a closed socket's retransmissions, and frees a node from a client that does not read.
Cost: a client replaces a dead connection after the 4 s of `SilenceDetector`, not after 3 s. 12 lines added.

## The block size is optional
`DirectIo` asked for the file system's block size outside its fallback to buffered I/O. The JDK needs the mount table for that, which a chroot can lack, so every log write would have failed.
The call moved inside. The test uses a ZIP file system, which also has no block size; a real chroot was not tried. No line added.
