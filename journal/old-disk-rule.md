# A replica that may have forgotten what it acknowledged

## Problem
Raft assumes that a disk never goes back in time. From inside, an old copy of a data directory looks like a
normal restart, and an empty one like a first start. The design offered three proofs: a marker that lasts as long as the
machine's boot, answers from all other replicas, or a leader that confirms its term with a majority that excludes the replica.

## The leader's confirmation is unsafe with five replicas
Found by reasoning, before any code. R votes for C in term 6 and is wiped. Leader L of term 5 confirms its term with
D and E, and R rejoins in term 5. D then votes for C, which has C, D and R's old vote. Now C leads term 6 while
L still commits with R and E. With three replicas, a majority without R is all the others, so the two proofs coincide.
We dropped this one. A fence later [removed its cost](#an-empty-replica-beside-a-lost-member) for groups of five.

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

## An empty replica beside a lost member
About 1 scenario seed in 2,000 (`orders` 730022 at 3b05906e) ended with an unverified replica. A shard of five was added, one founder was lost
before another had finished its last round, and no sixth node could replace it. A wiped disk beside a lost node ends the same way. The shard served, but bore no further failure.

The [fence](damaged-files.md#four-of-five) was open only to rebooted replicas. Its proof does not use the local disk, since an old copy may be older than anything that matters.
Let R be empty, with 2f + 1 voters, and let W be f + 1 other voters that reply. Every majority has at least f of the 2f others, so it meets W even without R.

| R may have | why it is harmless |
| --- | --- |
| Voted in term T | A majority had durably reached T - 1, by the pre-vote or as the voters of the leader that handed over. W reports at least T - 1, so the fence is at least T, and R abstains up to it |
| Acknowledged an entry that has committed | A member of W has it, so the floor covers it |
| Acknowledged an entry that has not | Its leader was elected by a majority, so its term is below the fence. It still needs a member of W, which enters the fence before it replies |

**One rule is stricter than for a rebooted replica: W must be verified.** With R's loss certain, one old copy in W would hide an entry that the two had acknowledged to the silent leader.
That would be a loss from two bad disks of five. Rebooted replicas cannot demand this, because after a power loss none is verified.
A verified majority serves without R, so R waits 5 s instead of 2 before it deposes the leader. `EmptyReplicaFenceTest` has a scenario for each row and for this rule.

Rejected: a leader that removes and readmits R passes through four voters of which one is dead, and adds a second writer of the membership beside the map.

## Remaining cost
If every node reboots and one never returns, its groups wait for an operator. The survivors cannot tell that from
a case in which one of them has an old disk.
