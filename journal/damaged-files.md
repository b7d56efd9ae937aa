# Damage is not a torn tail

The end of the log now has a [witness](log-end-witness.md), which supersedes the choice below for the last frame.

## Problem
The log reader stopped at the first invalid frame and called the rest a torn tail. That is safe for one replica, since
[the others repair it](old-disk-rule.md). Probes on real nodes showed what it costs otherwise:

| input | result |
| --- | --- |
| One flipped bit on each of three replicas, in rows 10, 20 and 30 | 170 of 200 rows lost, and no warning, although every row had two intact copies |
| A read error on the snapshot during one start | Every node deleted its intact snapshot |
| A cluster grown from one node, whose first node has a flipped bit and starts first | It led alone without 90 of 100 rows: its rolled-back log named it the only voter |
| One segment fails to write | The node retried that file for ever, beside good spares |
| Power loss, and four of five return | No leader |

With the design below, the first four probes lose no row and stop no node. The fifth case was run in the simulator only.
Each decision below was made by reasoning. None of the rejected options was built or measured.

## Telling damage from a torn frame
One frame is in flight at a time, and a restart reuses a torn frame's number. So any gap in the sequence numbers is damage. The reader
searches byte by byte for the next intact frame. A stored value can itself contain a frame, so frames carry a random log id.

| option for the last frame, which has no successor | why not |
| --- | --- |
| A second write per batch, such as a redundant header | Doubles the syncs on the commit path |
| Correcting one bit from the CRC | Helps with one kind of damage. Random bytes would pass for a correctable 1 MiB frame about once in 500 |
| The boot marker alone | Gone after a reboot. It is still used when present |
| **A summary frame once the log has been idle for a tick** | Chosen. It leaves a window of 200 ms before a power loss |

## Which groups does a gap hurt?
All groups share the log. Without more information, a gap may have held the last entry of any idle group. With a flipped bit on each node,
the metadata group and every idle shard would stop, although nothing of theirs was lost. A mask of groups in the next frame's header covers a gap of one
frame only, and a zeroed block covers about twenty. A table in every frame is work on the commit path. So the summary lists each replica's last position,
once per tick, in a frame that is written anyway.

That gives each replica a bound on what it may have acknowledged, or none if the end of its log is lost. A recovery round yields no floor while
a majority's bounds exceed the best log. The first idea, raising the floor to the highest bound, deadlocks: a damaged former leader
can know of an uncommitted entry that nobody has, and would stop two intact replicas.

Two replicas that lost their log's end stop the group even if the third is intact, because nothing shows that the third is current. Two *empty* replicas
still recover from the third, as released.

## Repair
Keeping the entries after the gap in memory was rejected: the log can be 4.5 times the data. A replica keeps one position per segment, and rereads a
segment when the best log needs it. Damaged replicas push, because the best log may be an intact, stale, verified replica that runs no recovery.

## A read error may pass
Startup used to write a state record per replica, which would supersede a newer record in an unreadable file. It writes one record for all instead. New
frames skip to a multiple of 2^44, so they never take the numbers of unreadable ones. Placement creates an empty replica for a group whose records are
all unreadable, so an empty state record never replaces an earlier one without a removal between them.

The test of an accepted loss found one bug: a restart within 200 ms of `recover` stopped the group again, since no summary followed the gap yet.
Verification writes its own summary.

Stopping the node when a segment is deleted under it was tried first. On a single node that discards the only intact copy, which is in memory. The node
takes snapshots instead.

## Four of five
Three other intact voters meet every majority, so their logs bound what was committed. Two things still went wrong on paper:

1. The silent member may lead, hold this replica's forgotten acknowledgment, and commit with a third member *after* that one has answered. So the others must enter a higher term before they answer.
2. It may be a candidate with this replica's forgotten vote, in a term that nobody else has seen. Pre-votes did not bound that term, since a voter granted one without
   adopting the candidate's term. A voter now grants only once that term is durable, which costs a sync only when the terms differ.

With an even number of voters the rule is unsafe: the silent leader of four may have removed one, and then commits with the forgotten acknowledgment alone.

## Whom a rolled-back replica asks
Awaiting every seed after every reboot would let one dead seed stop all 80 shards. The rolled-back membership misleads only if that replica alone is
its majority, so only a sole voter awaits the seeds. Awaiting the map's hosts always can deadlock a move, whose dead host leaves the map only after the joiner is verified.

## A test that could not fail
The first test of the fence still passed with the fence removed: the recovering replica's own rejection, in its higher term, deposed the old leader.
The test now withholds every message between the two, and fails without the fence.
