# Removing each safety rule of the commit layer

## Problem
The known races had scripted tests, but that does not show that every rule has one. A test named `trapNN_...` is for
item NN in the starting design's list of known races.

## Method
Each of 53 rules was disabled in turn by a one-line edit, and the scripted tests of `core.shard` and
`ReplicatedStoreTest` were run. The seeded simulator was not run on these builds.

## Result
23 removals passed every test. The surprises were both escrow bounds (each covered for the other in the
400-event race, because all its guards are equal), all three rules on ranges, and the undo in snapshots,
which the randomized snapshot test never needed. Tests were added, and every removal now fails one.

| rule | a test that fails without it | added |
| --- | --- | --- |
| A decision applies only to the grant that it names | `trap03_duplicatePrepareAfterTheCommitIsNotAppliedAgain` |  |
| A confirmation checks the grant id | `duplicatePrepareAtTheNextLeaderDoesNotConfirmALostGrant` | yes |
| A prepare with a lower number is ignored | `latePrepareDoesNotReplaceTheGrantOfALaterPlan` | yes |
| A release with a lower number is ignored | `trap04_lateReleaseDoesNotFreeAccessThatWasPreparedAgain` |  |
| An answer to an earlier prepare is ignored | `lateAnswerDoesNotStandForAccessThatWasGivenUp` | yes |
| A read restarts if a grant was lost | `trap05_readDoesNotCombineValuesFromBeforeAndAfterAFailover` |  |
| A participant confirms its term before it confirms a read | `participantWithoutAMajorityNeitherConfirmsNorGrants` | yes |
| The coordinator confirms its term before it answers a read | `deposedLeaderAnswersNoRead` |  |
| A deposed participant ignores decisions about later grants | `deposedParticipantDoesNotAcknowledgeADecisionForItsSuccessor` |  |
| A deposed coordinator does not answer for later terms | `trap07_decisionThatComesBackIsNotCalledAbortedMeanwhile` |  |
| A logged grant is answered once committed | `participantWithoutAMajorityNeitherConfirmsNorGrants` | yes |
| A new leader recovers logged grants | `decisionOutlivesAParticipantThatAppliedItAndThenLostItsLeader` |  |
| An ended grant's record is deleted | `delayedHandDownDoesNotCommitAfterTheRequestWasRejected` |  |
| A read grant is logged once a later plan writes | `readGrantSurvivesAFailoverOnceALaterPlanWrites` | yes |
| A participant acknowledges a decision once its effects are committed | `decisionOutlivesAParticipantThatAppliedItAndThenLostItsLeader` |  |
| A decision is announced once committed | `trap07_decisionThatComesBackIsNotCalledAbortedMeanwhile` |  |
| An inquiry learns of a decision once it is committed | `participantDoesNotHearOfADecisionBeforeItIsCommitted` |  |
| A single-shard event is answered once committed | `storedOutcomeIsNotAnsweredBeforeItIsCommitted` |  |
| A multi-shard event is answered once its decision is committed | `trap02_retryAtANewLeaderDoesNotCommitAgain` |  |
| A decision is kept until every participant has applied it | `decisionOutlivesAParticipantThatAppliedItAndThenLostItsLeader` |  |
| A new leader recovers decisions | `trap07_decisionThatComesBackIsNotCalledAbortedMeanwhile` |  |
| Participants ask about old grants | `trap07_decisionThatComesBackIsNotCalledAbortedMeanwhile` |  |
| Every writing attempt takes the outcome unit | `delayedHandDownDoesNotCommitAfterTheRequestWasRejected` |  |
| The outcome unit must be absent | `delayedHandDownDoesNotCommitWhileTheRequestsOutcomeIsReplicating` | yes |
| Only a pending request's outcome can be taken | `delayedHandDownDoesNotCommitAfterTheRequestWasRejected` |  |
| Another shard can take it only after this leader handed the request down | `attemptThatAnEarlierLeaderHandedDownCannotTakeTheOutcomeOfARetry` | yes |
| An expired request's outcome cannot be taken | `runningCopyDoesNotCommitOnceItsOutcomeMayHaveBeenCompacted` | yes |
| Retries and look-ups log their outcome | `trap01_delayedFirstCopyDoesNotCommitAfterItsRetryWasRefused` |  |
| So does a request that a second copy joined | `rejectionIsLoggedIfASecondCopyJoinedTheFirst` | yes |
| A refusal waits for any holder of the outcome unit | `handedDownRequestIsNotRefusedWhileItMayHaveCommitted` | yes |
| A stored outcome is answered once committed | `lookUpWaitsUntilTheOutcomeThatItFindsIsCommitted` | yes |
| A handed-down request is never answered with `NOT_LEADER` | `leaderThatStepsDownDoesNotReportThatAHandedDownRequestDidNothing` | yes |
| A request below its session's floor is expired | `acknowledgedOutcomesAreCompactedAndTheirLateCopiesAreNotRun` |  |
| A request below the watermark is expired | `outcomeIsKeptForFiveMinutesAndThenExpiresWithoutBeingRunAgain` |  |
| A writer must recall standing access | `standingAccessKeepsTheHomeShardOffThePathUntilAWriterRecallsIt` |  |
| A recall deletes the copy | `standingAccessKeepsTheHomeShardOffThePathUntilAWriterRecallsIt` |  |
| A reader validates the copy | `planOnACopyIsStaleOnceTheCopyIsRecalled` | yes |
| A copy is validated against the original | `unitThatChangedSinceItWasReadIsNotCopied` | yes |
| Every context's header is validated | `trap11_levelIsNotRaisedWhileAnEventHoldsTheContextAndWaits` |  |
| A request with a stale header is not queued | `requestThatAssumedAnotherLevelIsTurnedBackInsteadOfQueued` | yes |
| Guards on values are validated | `delayedHandDownDoesNotCommitAfterTheRequestWasRejected` |  |
| Guards on ranges are validated | `rangeIsStaleAfterAnInsertion` | yes |
| A range waits for writers within it | `rangeWaitsForAWriterWithinIt` | yes |
| A writer waits for ranges around it | `writeWaitsForTheReaderOfARangeThatContainsIt` | yes |
| An escrow guard must hold however the holders end | `escrowWaitsIfAHolderCouldFalsifyItsGuard` | yes |
| The holders' guards must hold however the new request ends | `escrowWaitsIfItCouldFalsifyAHoldersGuard` | yes |
| Own units, taken last, wait for holders | `delayedHandDownDoesNotCommitAfterTheRequestWasRejected` |  |
| Own units, taken last, are validated | `delayedHandDownDoesNotCommitAfterTheRequestWasRejected` |  |
| A grant is reused for a read only if its guards imply the read's | `readDoesNotReuseAGrantWhoseGuardIsWiderThanItsOwn` | yes |
| The waiting rule | `largeEventsThatEachHoldWhatTheOtherAwaitsBothCommit` |  |
| An outranked event gives up everything | `trap13_exclusiveEventsUnderNestedDominatorsBothCommit` |  |
| A leader's snapshot omits uncommitted writes | `snapshotOmitsTheLeadersUncommittedWrites` | yes |
| A deposed leader undoes uncommitted writes | `snapshotOfABusyLeaderPlusTheLogGivesTheCommittedState` |  |

## Parallel commit
Its 19 rules were removed in the same way, against `StagedCommitTest`, `StaleMessageTest` and `ExactlyOnceTest`. Three removals passed.

| rule | a test that fails without it | added |
| --- | --- | --- |
| An event is acknowledged once its staged plan is committed | `eventIsNotAcknowledgedBeforeItsStagedPlanIsCommitted` | |
| Its decision is announced once committed | `eventIsAcknowledgedBeforeItsDecisionAndSurvivesTheLossOfIt` | |
| A fenced grant needs a logged decision | `deposedLeaderDoesNotAcknowledgeAPlanThatItsSuccessorAborted` | |
| A new leader recovers the fences | the same | |
| A pin is denied once the fence is committed | `pinIsNotDeniedBeforeTheFenceIsCommitted` | |
| A pin names its prepare | `grantOfALaterPlanDoesNotCommitAnEarlierOne` | |
| A queued prepare cannot be pinned | `queuedPrepareIsNotPinned` | yes |
| A pin is logged | `deposedLeaderCannotReleaseAPinnedGrant` | |
| A pinned grant ignores the old leader's releases | the same | |
| An abort is announced once the withdrawal is committed | the same | |
| So is a refusal | the same | |
| An abort withdraws the plan | the same | |
| So does a stale part or a wait | `grantOfALaterPlanDoesNotCommitAnEarlierOne` | |
| So does yielding | `planThatYieldsIsNotAcknowledgedBeforeItsDecision` | yes |
| A staged request is never answered with `NOT_LEADER` | `leaderThatStepsDownDoesNotReportThatAStagedEventDidNothing` | |
| Recovery holds the plan's own units | `eventIsAcknowledgedBeforeItsDecisionAndSurvivesTheLossOfIt` | |
| An inquiry during recovery is not answered with an abort | the same | |
| Recovery needs every pin | `pinIsNotDeniedBeforeTheFenceIsCommitted` | |
| Only an answer to a pin counts as one | `lateAnswerToAPrepareDoesNotCountAsAPin` | yes |

The first test of yielding passed without its rule: its competing event was a write, which made the plan stale, and that withdrew it too.
