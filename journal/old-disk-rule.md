# A replica that may have forgotten what it acknowledged

## Problem
Raft assumes that a disk never goes back in time. From inside, an old copy of a data directory looks like a
normal restart, and an empty one like a first start. The design offered three proofs: a marker that lasts as long as the
machine's boot, answers from all other replicas, or a leader that confirms its term with a majority that excludes the replica.

## The leader's confirmation is unsafe with five replicas
Found by reasoning, before any code. R votes for C in term 6 and is wiped. Leader L of term 5 confirms its term with
D and E, and R rejoins in term 5. D then votes for C, which has C, D and R's old vote. Now C leads term 6 while
L still commits with R and E. With three replicas, a majority without R is all the others, so the two proofs coincide.
We dropped this one. The cost: in a group of five with one member dead, a wiped replica does not count until the
dead one has been replaced.

## What "ask all the others" needed
| naive version | failure | rule |
| --- | --- | --- |
| Vote only after catching up | After a power loss all replicas recover at once, and there is no leader to catch up from | Vote as if the log ended at the best reported position, the floor |
| Keep the first floor | It may be an unsynced entry that its holder then loses | Ask again until caught up |
| One round of queries | F answers without entry e. L commits e with F and R's old acknowledgment, crashes before its own sync, and answers without e | A round counts only if nobody restarted since the previous one |
| "I have no replica" is an answer | An old copy asks members that have all left, and verifies itself | It does not count for a voter |
| A joiner asks everyone too | The member that it replaces is dead | A non-voter needs only a majority if the voter count is odd; if it is even, the dead voter leaves first |
| Founders skip the rule | A wiped founder is indistinguishable from a new one | A new group starts through the same queries |
| The marker is a frame number | Two copies of a directory can diverge and reach the same number | It includes the frame's chained checksum |
| A checksum identifies a history | Two starts from one copy write equal first frames, so the marker of one proves a later copy of the other ([simulator.md](simulator.md)) | Each start logs a random number |

## A deadlock that reasoning missed
Two of 4,000 random seeds (3926 and 4026, on the generator of commit d682f49) never elected a leader. In the
one that we examined, a learner held uncommitted entries that no voter had. They set everyone's floor, and a learner cannot campaign.
Ignoring learners' logs would lose data: with two voters and a promotion in flight, the learner's acknowledgment counts.
Learners now receive only committed entries, so the state cannot arise.

## Remaining cost
If every node reboots and one never returns, its groups wait for an operator. The survivors cannot tell that from
a case in which one of them has an old disk.
