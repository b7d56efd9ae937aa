# Committing in one replication round

## Problem
A write that touched two shards took two replication rounds in sequence: the participant's grant, then the
coordinator's decision. At 20,000 requests/s that is nine waits for an event loop and two syncs, and p50 was 9.5 ms
against a target of 10 ms for p99. Tuning could not close that gap.

## Options

| option | verdict |
| --- | --- |
| Let the last participant decide (*last agent*) | It would spare the hot shard one of its two passes over each event, but keeps both rounds. Not built |
| Log the plan while the prepares run, as in CockroachDB's parallel commits | Chosen. One round, and five waits for a loop |
| Tell the participants as soon as the plan is known to have committed | Rejected. A participant that has applied and forgotten its grant looks like one that never granted, so each would need one more record per event |

The coordinator must now hold its own units for a round, which *own units last* exists to avoid. So a plan is staged only
while its contexts are not awaited, and the first wait or stale answer returns it to the old path.

## Wrong turns in the design
- **Waiting for the withdrawal.** The first design sent nothing until the deletion of a staged plan was durable. About 2% of the
  plans are stale, so p99 would have had three rounds. Pinning removes the wait: once a new leader has asked about a grant, the old
  leader's releases no longer reach it. Only a refusal, a hand-down and the final release still wait.
- **A fence that drops prepares.** A participant that denies a pin must keep the old leader from collecting that grant later, however long it
  was paused. Dropping the prepares of old terms would stop a shard for good if a forced recovery ever reused a term. The fence marks
  the grant instead, and a marked grant needs a logged decision.
- **Asking the old leader to confirm its term** instead of a fence costs another round trip on every event.
- **Backups.** I argued that a cut is what a power failure could leave, and so stays correct. It stays atomic, but a staged plan in the cut
  commits in the restored cluster although the original may go on to refuse it. A second reading of the change found and reproduced
  that; see [the backup's cut](backup-cut.md).

## Tests
Each of 13 rules was removed in turn, and each removal failed a test of `StagedCommitTest`: the answer waits for the staged plan; a new leader holds
its units, and answers no inquiry meanwhile; a denial fences, waits for the fence, and the fence survives a change of leader; a pin checks the
prepare's number, and renumbers the grant; the final release and a refusal wait for the withdrawal, which deletes the record; a leader that steps down does not
report that the event did nothing; a wait withdraws.

Three older tests assumed that the decision is sent before the answer. They now run with and without staging. Two let 5 ms pass first, and
one delays a fetch instead of a prepare when plans are staged.
