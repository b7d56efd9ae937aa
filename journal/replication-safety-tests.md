# Which test notices each missing safety rule

Each rule was removed alone, and the replication and log tests ran, with 150 random seeds. Eight of the first 37 removals passed
every test; they are marked *, and each now has a scenario. Random runs noticed only 15 of the 37. Even a follower that acknowledges
before its sync passed 150 seeds, so scripted scenarios are not optional.

| rule removed | failing scenario | random seeds fail |
| --- | --- | --- |
| Commit only entries of the own term | `entryOfAnEarlierTermDoesNotCommitByCountingReplicas` | yes |
| The leader counts only what it has synced | `entryCommitsOnlyOnceAMajorityHasSyncedIt` | |
| A follower acknowledges only what it has synced | the same | |
| A follower commits only what matches * | `followerCommitsOnlyEntriesKnownToMatchTheLeader` | |
| An append's predecessor must match | | yes |
| Truncation lowers the durable index | `syncOfAReplacedEntryDoesNotAcknowledgeItsReplacement` | |
| A read needs a new round * | `deposedLeaderConfirmsNoRead` | |
| A read waits for earlier entries | | yes |
| One vote per term | `restartedVoterDoesNotVoteAgainInTheSameTerm` | yes |
| Vote only for an up-to-date log | `damagedReplicaFormsNoMajorityWithAStaleOne` | yes |
| Sync before voting | `voteIsSentOnlyOnceItIsDurable` | |
| Sync before asking for votes | `candidateRequestsVotesOnlyOnceItsTermIsDurable` | |
| A vote names its campaign | | yes |
| Refuse pre-votes while there is a leader | `flappingFollowerDeposesNobody` | yes |
| No campaign while unverified | `damagedReplicaFormsNoMajorityWithAStaleOne` | |
| Check the boot marker | the same | yes |
| No vote without a floor | the same | yes |
| No vote below the floor | `replicaBelowItsFloorRefusesAStaleCandidate` | yes |
| Replies do not count until the term is known | `wipedReplicaDoesNotHelpADeposedLeader` | |
| Abstain in the highest reported term | `restartedVoterDoesNotVoteAgainInTheSameTerm` | |
| Ask all voters | `wipedReplicaOfFiveWaitsForEveryMember` | |
| Ask learners and leaving members * | `wipedVoterWaitsForALearnerThatAnotherLogMayHavePromoted` | |
| A voter without a replica is no answer | `oldCopyIsNotVerifiedByMembersThatHaveLeft` | |
| Two rounds without a restart | `entryThatCommitsBetweenTwoRecoveryRepliesSurvives` | |
| A recovery reply names its round * | `repliesToAnEarlierRecoveryAreIgnored` | |
| A majority verifies a joiner only of an odd group * | `majorityVerifiesAJoinerOnlyIfTheVoterCountIsOdd` | |
| One membership step at a time | `stepWaitsForThePreviousStepToCommit` | yes |
| A gap voids the marker | `corruptionYieldsOnlyWrittenRecordsAndNeverPassesAsComplete` | |
| Verify checksums | the same | yes |
| Sync recovered files at startup | `recordsRecoveredFromThePageCacheAreSyncedBeforeTheNextAcknowledgment` | yes |
| A failed sync acknowledges nothing | `failedSyncAcknowledgesNothingUntilTheFrameIsRewritten` | |
| Reuse a segment only after a durable release * | `segmentIsRecycledOnlyOnceItsReleaseIsDurable` | |
| Replay checks the predecessor * | `replayDoesNotJoinEntriesAcrossALostTruncation` | |
| Sync a snapshot before naming it | | yes |
| Delete a snapshot only after a durable replacement * | `snapshotIsDeletedOnlyOnceNoDurableRecordNamesIt` | |
| Rewrite the entries after a checkpoint | | yes |
| Ignore a snapshot that the log covers | `delayedSnapshotDiscardsNoAcknowledgedEntry` | |
| Learners get only committed entries (added later) | `groupRecoversFromPowerLossWhileOnlyALearnerCanSync` | |

Random runs found two liveness bugs that no scenario had anticipated. One is in `old-disk-rule.md`. In the other, a wiped
replica knew no members and so sent no heartbeats; its leader kept an old report of a failed disk, and never sent
a snapshot. After both fixes, seeds 0 to 9,999 pass, with 288,536 elections, 244,928 installed snapshots and 16,888 starts on a damaged log.

## The rules on moving and deleting replicas

These came with the [fix for a late map](cluster-map-as-a-goal.md), and were removed in turn afterwards, against the scripted
membership, recovery, repair and stale-map tests. Two removals passed; they are marked *, and now have a scenario.

| rule removed | failing scenario |
| --- | --- |
| A leader ignores a goal older than its log's | `leaderWithAStaleMapDoesNotUndoAMove` |
| A goal that needs no step is recorded | the same, and `goalThatNeedsNoStepStillSupersedesOlderGoals` |
| The map drops a replica only once the move has settled | `keepsTheSourceUntilTheMoveSettlesAndReplacesAFailedDestination` |
| It must have settled on the current assignment * | `keepsTheSourceWhileTheShardIsSettledOnAnOlderAssignment` |
| No deletion for an assignment older than the replica's log | `lateMapDoesNotDeleteAReplicaThatIsAVoterAgain` |
| A learner stores its admission before it is promoted * | `currentReplicaIsNotPromotedBeforeItHasStoredItsAdmission` |
| An assignment older than its shard's log is renewed | `renewsAnAssignmentThatIsOlderThanTheMembershipOfItsShard` |

The first version of the promotion scenario also passed without its rule. It withheld the learner's replies as soon as the learner had
caught up, and the last reply still reported it as recovering, which blocked the promotion for another reason.
