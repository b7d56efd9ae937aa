# A witness for the end of the log

Supersedes the choice for "the last frame, which has no successor" in [damaged-files.md](damaged-files.md).

## Problem
With one sync for each frame, "torn and never acknowledged" and "acknowledged and then damaged" can leave the same bytes. The boot marker
tells them apart, but a reboot removes it. A summary frame gave the last write a successor, which helps only if the successor survives:
an end that read as zeros, or as an older version of the file, passed for a torn tail, **however long it was**. On a majority, or on a sole node,
acknowledged writes vanished without a message. `DamageTest` knew it: its helper avoided the reboot for exactly those cases.

## Options
None of the rejected ones was built.

| option | result |
| --- | --- |
| Treat every bad tail as damage | One power loss tears several replicas at once, so each would need an operator |
| A redundant header after each frame, before the acknowledgment | Closes the window, at a second sequential sync in every commit. The promise covers damage on a minority, which is already repaired |
| The witness in the log itself | That is the summary. It is lost with the end that it should expose |
| A witness through the background queue, with `writeFile` and `syncFile` | No new operation, but it waits behind snapshots, so the window has no bound; a commit that needs a new segment waits behind it; and `syncFile` syncs the metadata and the directory |
| **A witness file on its own queue, with `fdatasync`** | Chosen |

## The rule
On each tick of 100 ms, the log writes the identity of its last synced frame to `tenure-witness`, unless the file has it. A start that finds a valid slot ahead of
its log treats the end as lost, exactly as with the boot marker.

- **No false alarm:** the frame was durable before the write began, so an intact log holds it. Two slots in different blocks keep the previous value when a write is torn.
- **No proof of freshness:** an old copy of the directory has its own witness. `isProvenComplete` ignores it.
- **It skips a frame that holds only a summary.** The first design named every frame. Damage to a trailing summary, which loses nothing, would then have
  stopped a sole node, and each burst would have cost a second sync.
- **It also applies to a log without any frame.** The boot marker cannot, since it outlives a directory that was emptied on purpose.
- **A failed write is logged and repeated,** and stops nothing: the log itself is still durable.

A discarded tail cannot always be recognized. Segments are reused without being zeroed, so a frame whose first sector is missing equals the rest of the file.
Each start therefore logs where the log ends, and warns about each later frame whose header survived.

## Cost
At most ten syncs of 25 bytes a second for each loop that writes, none when idle, and one thread for each loop. A real node made 28 in 3 s of writing. The effect on commit latency was not measured.
About 210 lines were added and none removed, apart from the exception in the test.

A copy of a *running* node's directory can have a witness that is newer than its log. It counts as damaged, which is true, and is repaired from the others.

What remains is in `docs/fault-model.md`: the writes since the last witness, and a whole directory that is replaced by an older copy.
