# A review of the tests that were changed

A reviewer who had written none of them compared each changed test with its earlier versions.

| test | verdict |
| --- | --- |
| `HttpOverloadIT.unfinishedBodies` | It reads at least 96 refusals, and passed 20 runs in a row. Its first version is lost, so it was compared with the journal's account, by a developer who had not changed it |
| `DiskRecoveryIT` | The same assertions and limit. The added reboot leaves damage without a later summary to the simulator, and a node may take 60 s to start instead of 10 |
| `MonitoringIT`, `ElasticityIT` | Their five minutes bound only progress. Neither safety nor the 10 s deadline depends on them |
| `TlsTest`, `HistoryCheckerTest`, `NodeLossTest`, `SoleNodeDamageTest` | As strict |
| `OverloadTest` | The goodput is restored, and the first window bound is an expected failure. The wait of 1,100 ms is restored. The bound of 128 runs is an expected failure beside that of 320, since a shard's window grows. `OverloadOn128ShardsTest` runs the class on 128 shards, where three tests that need 64 unanswered prepares are expected to fail, since the window holds 32 |
| `SimulatedDeploymentTest` | It declared the disks intact for any shard that was leaderless for 10 s, which could hide a failed election. It now does so only if a replica awaits the lost node and the verified voters are no majority, and the earlier variant without an operator runs too |
| `LostMembersTest` | It had lost the case of one shard that is recovered while the others stay down. A new case checks that the shard stays fenced, and that its lost members serve no client that has reached it |
| The history of `replay --retries` | Suspected of hiding a refused attempt that took effect, if its retry is rejected. A test of that history, added later, shows that the checker reports it |
| `ClientProtocolTest`, `UnitStoreTest` | The first no longer checks an unsent request's raw id, and the second allows 1,100 bytes instead of 1,050 |

A second reviewer read four later changes, and had written none of them.

| change | verdict |
| --- | --- |
| `SimulatedDeploymentTest` queries the version under load for 4 s instead of 2 | As strict. The load still has to cause refusals, and twice as many queries must all commit. Refusals within 2 s were its precondition, not a promise |
| `SimulatedProcess` flushes an interrupted iteration after a pause | Correct: a real process continues where it stopped. It affects only processes with a message cost. The first two cases of `StarvedNodesTest` pass because of it, so they are no evidence for a fix. The heavier cases that came with it are |
| `RandomOperator.needsLostNode` | Stricter than declaring every leaderless shard intact. Its clause for a promoted learner excuses [an open bug](bugs/reboot-of-a-promoted-learner.md), which now has an expected failure. That clause accepts any uncommitted entry beside an unverified learner, not only a promotion, so it could hide a failed election in that state |
| `OverloadTest` | As strict as before, and the wait is stricter. The original 128 runs and 128 shards are recorded as failures, not met. Those failures match on the text `32L` or a label, and the assertions after them run only on 64 shards |

A third reviewer read three changes, and had written none of them.

| change | verdict |
| --- | --- |
| `ChangedComparisonsTest.firstComparisonOfAStoredConstantNeedsConfirmation` | Weaker. It asserts a refusal, where its predecessor asserted that the stored constant keeps its identity. The predecessor is back beside it as an expected failure, and is a known issue |
| `DroppedStateTest` confirms `Seller$Note` | As strict about the state: the field that was not dropped must still read `kept`. It no longer shows a rollback without a confirmation, and asserts the documented refusal and its reason instead |
| `RandomOperator.needsLostNode` | Looser than at first in one state: a learner reports that it awaits the lost node, and its vote would be needed. `RebootBesideDeadNodeTest` applies the first rule to that state as an expected failure |

The rate of `FaultIT` and `ChaosCommandIT` is 100 requests/s again. The client's heap in `benchmark overload` has not been restored.

The tests that are expected to fail gave the same messages with other heaps, core counts and compilers. By reading, a spontaneous election can fail `ChainIT` and `AdmissionIT`,
and a refusal just after a restart `RestoredVersionIT` and `LocalClusterIT`. Neither has been seen.

## The changes of format 5

A fourth reviewer, who had written none of them, read the differences from 174a0edb to 224a38ed. Most replaced tests assert a rule that was changed on purpose.
Their verdict says whether the new rule is asserted as exactly as the old one was.

| change | verdict |
| --- | --- |
| `UnrecoveredMemberTest`, after a recovery | Was weaker, and is tightened. The expected failure asked for under 3 fetches, and the hand-down needs 4. Its replacement forbids fetches that start at the owner's entries, and fails when the hand-down is disabled, which the reviewer repeated. A fetch from the context's first key would have passed it, so it now also asserts under 5 fetches. The original bound is not met |
| `SharedDeletionKeyTest`, `TombstoneTest`, `TombstoneSizeTest`, the deletion times of `ReplicatedStoreTest` | As strict. All four expected failures are plain cases of `SilentRecipientTest`, which asserts the exact values and no dead letter. The rest tested deleted storage, whose erasure `SystemKeyMigrationTest` asserts |
| `DeletedRecipientTest`, `RenewedDeadlineTest`, `ManySilentShardsTest` | As strict, for the new rule: a sender waits or is refused within 10 s. A timer of format 1 for an unused id is a dead letter now, and its retry must deliver it |
| `FollowUpTest`, 5,000 events for an unavailable shard | The same assertions, but narrower: they are timers now, since a sender would be refused. Only `scripts/check-promises` and the failover tests leave plain follow-ups pending for such a shard, and not 5,000 |
| `ChangedComparisonsTest`, `ChangedSharingTest`, `ChangedConstantsTest`, `StoredConstantContentTest`, `DroppedKeyComponentTest` | As strict, for the new rule. A silent `false` became an asserted rejection. Changed literals and renamed constants deployed freely, and now need a confirmation: users lose that, and the tests say so. `renamedOrExtractedPartNeedsConfirmation` no longer deploys back |
| `ConstantPartsTest` | Asserts the same refusals, but not their reason, since the two texts were deleted |
| `--reuse-stored` in `AddedCollectionTest`, `ChangedStateTest`, `DroppedStateTest`, `StoredViewTest`, `SchemaDescriptorTest` | The same assertions on state |
| `ClientCopiesTest`, `ChangedComponentCodeTest`, `PlaceholderStateTest`, `ClientValuesTest`, `ComputedMessageTest`, `FormattingConstructorTest` | As strict, for the new rule. Accepted calls became rejections with an asserted message. Several expected failures ended by a rule and not by a fix: those programs are still refused |
| `StepLimitTest.timeZoneHooksDoNotPushAMethodOverTheSizeLimit` | Deleted without a replacement, with the feature. Such a method is refused now, and has an upgrade step |
| `RepeatedStartIT`, `DeploymentIT`, `StartedJarsTest`, `StartedJarsMigrationTest` | As strict. The compatibility refusal and the deployment are asserted through `deploy`, and the deleted tests had no other subject than the deleted class |
| `AnswerChecker` | Looser by one case, which is bounded: a rejection without its fields must name the application's exception, and another answer to the request must have them |
| `CatalogReaderTest`, `EventRoutesTest` | As strict. Each error that became a reading asserts the value, and each removed 400 has a counterpart that is still one |
| `DamageTest`, `DrainedNodeRejoinTest`, `SilentShardReasonTest` | Stricter |
| `ClassRulesTest`, `ArchitectureTest` | The first allows `lookup()` itself and still forbids its use. The second corrects an unescaped dot |
| Removed `@ExpectedFailure` annotations, and tests that decode a refusal first | The same programs and assertions |
