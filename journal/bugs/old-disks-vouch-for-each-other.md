# Two old disks of five lost acknowledged writes

**Found by** a reader of the journal, and reproduced by two independent testers. Three of five replicas commit. Two of those reboot on old copies while the leader is paused.
They fenced the group, the two lagging replicas elected a leader with them, and 6 to 20 acknowledged writes were gone.

**Cause.** A rebooted replica let any voter without a *known* loss stand in for the silent member, so each old copy counted the other. The stricter rule applied only to empty replicas.

`confirmsNonVoter` had the same mistake, by reading: it took the word of any majority that the replica is no voter. With five replicas, a second old copy can hide the promotion.

**Fix.** One predicate, `hasIntactMajority`, serves both: while a voter is silent, only verified voters vouch. That also removed the shorter fence delay.
The first attempt demanded verified voters always. After a power loss, three voters that had all replied then waited for the dead destination of a move, although one old copy among them hides nothing.

**Cost.** After a power loss from which one of five nodes does not return, its shards wait for `recover --disks-intact`, as groups of three always did. No rule can do better:
the four have the same state whether or not two of them are old copies that lack an entry which they had committed with the fifth.
A replica that reboots beside a dead node counts again after 5 s instead of 2.

**Tests.** `MissingMemberTest.oldCopiesDoNotVerifyEachOther` and `unverifiedVoterDoesNotConfirmThatAReplicaIsNoVoter`.
`fourOfFiveResumeAfterAPowerLoss` asserted the unsafe rule, and now requires that the four wait for the declaration.
