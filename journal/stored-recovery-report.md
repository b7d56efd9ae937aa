# `recover` stores its report of partial events

Removes the second limit in [intact events listed as partial](bugs/intact-events-listed-as-partial.md).

## Problem
`recover` finds partial events by comparing the two instances of each ring, and then makes them equal, one ring at a time. A repetition of an interrupted run saw only the rings that
still differed. It omitted events whose rings were equal already, and listed as partial an event that every written shard had lost, if one of its rings was left.
The existing test of concurrent events showed the omission at its second seed, once the first run was interrupted before its second write.

## Rule
Every fenced shard stores the findings before the first ring is overwritten, with the generations that they cover. A repetition prints them, and only finishes the overwriting.
The command that ends a shard's fence deletes its copy.

| option | verdict |
| --- | --- |
| Overwrite all rings at once | They are on several shards, and a fenced shard takes part in no event |
| Overwrite the rings after the fences end | A serving leader appends to its rings |
| A file beside the operator's descriptor | The repetition may run on another machine |
| One fenced shard stores the report | Fences end one at a time, so that shard may be the first to serve |
| Every fenced shard stores it, in the context of the rings | Chosen. A restore erases it with the rings, and no backup has it, since a fenced shard refuses backups |

**Wrong guess:** that printing the stored report in every attempt is harmless. One run makes up to three attempts, and two equal lines read as two events. A run prints each finding once.

## Cost
236 lines of the product were added, and 34 removed. A fenced shard holds up to about 600 bytes for each finding until it serves, and each 256 findings take a read and a write on each fenced shard.

## Limits
If a further forced recovery comes between the interruption and the repetition, its rings are compared with partly overwritten ones, so a new finding can be an event that is lost whole. A stored report of other recoveries shows that case exactly, and each new finding then says that the other shards may have lost their parts too (`PARTIAL_OR_LOST_EVENT`).
Lost and outdated contexts and removed edges are not stored: each is printed before it is repaired.

**Tests.** `PartialEventTest.repetitionOfAnInterruptedRecoveryReportsExactlyThePartialEvents` interrupts before each of the first 20 writes, and `attemptThatFailsAfterItsReportDoesNotRepeatIt`.
