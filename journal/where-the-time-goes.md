# Where the time goes on separate machines

## Questions that needed machines
On one machine 40 nodes share 32 cores and one disk, and a packet costs a twentieth of what it costs between machines. So it cannot answer these:

1. With a machine for each node, what are the main job's requests waiting for, and what limits the rate on 10 and on 40 machines?
   Do leaders leave a starved machine, and return gently after the loss of a zone? Nothing since 174a0edb had run between machines.
2. Does the next target (4 million students, 200,000/s) run in three zones, through a zone's loss, a backup and a power loss?
3. What do the round's changes gain between machines?

Each needs the 40 four-core servers that the targets name, four 8-core senders, and one machine that imports and checks.
