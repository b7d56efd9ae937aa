# A shard is a byte store with physical log entries

## Problem
A shard has to replicate contexts, prepared grants, decisions, outcomes, timers and standing access, take
snapshots without a pause, and let the leader free a unit before its write commits. At 200,000 events/s
on 32 cores an event may cost 160 µs in all, three replicas included.

## Options for the log
1. **Logical entries** (prepare, decide, apply), interpreted by every replica. Effects are logged once.
   But followers run protocol code, each table needs its own snapshot and undo, and an escrow delta is
   not idempotent, so a snapshot must be an exact cut: a pause, or copy-on-write trees.
2. **Physical writes** (chosen). Every table is units of a system context, and an entry is the puts and
   deletes of one loop iteration. Followers only copy bytes. Writes are idempotent, so a snapshot may be
   fuzzy and be taken 64 KiB at a time. Raft sees one entry per batch and not per event. The cost: a
   participant logs each effect twice, in the grant and when it applies it. Logged grants drop the exact
   values that validation needed, to win some of that back.

## The leader runs ahead of its commit index
It applies a write when it appends it, and keeps the old value until the entry commits. Losing leadership
undoes the rest. A snapshot must hold committed values only. The first idea was to undo, scan and redo
around each chunk. Ending each chunk with the undo writes of its contexts is simpler, since a chunk has the
format of an entry. One trap: if an uncommitted write empties a context and the context is removed, the
snapshot's iterator skips it, and a later rollback brings it back with nothing in the log to replay. So an
emptied context stays until that write commits. `ReplicatedStoreTest` covers it.

## Options for memory
A `TreeMap<byte[], byte[]>` costs three objects, about 100 bytes, for a 20-byte entry, and each insert
adds references from old objects to young ones, which lengthens young collections. Packed pages of 512
bytes (chosen) hold a student in one array and are updated in place. Reads copy the value out. [Rows in slabs](rows-in-slabs.md) later replaced them, except in the cache.
