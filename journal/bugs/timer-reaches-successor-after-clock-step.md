# After the clocks are set back, a timer reaches its target's successor

Superseded by [A sender always reads its recipients' headers](../recipients-by-incarnation.md).

**Found by** an independent tester. Timers were scheduled while one of three nodes was paused. All clocks then stepped back by 10 s, and the targets were deleted and created again. 10 of 30 successors received a timer.

**Cause.** A follow-up for a silent shard [identifies its target by times](follow-up-without-incarnation-reaches-successor.md). After the step, the deletion and the creation seemed to precede the sending.

**Fix.** A node remembers the time before a backward step of up to 10 minutes, and dates no deletion earlier. A creation time alone is a proof only if it precedes the sending by those 10 minutes too.
The tester's script now passes.

**Cost.** Until the clocks catch up, deleted ids are stored for longer, and a follow-up for a silent shard becomes a dead letter if its target's id was reused since the step.

**Still open.** A larger step, or a deletion by a leader that did not run from before the step, has the old effect. Without the limit, a correction by years would keep tombstones from ever expiring.
A complete fix needs a stored order that is independent of clocks, and so another format.

**Tests.** `DeletedRecipientTest.timerForASilentShardReachesNoSuccessorAfterTheClocksAreSetBack` fails without the fix.
`SharedDeletionKeyTest.timerReachesNoSuccessorAfterTheClocksAreSetBackByAnHour` is expected to fail.
