# A model of changing classes

## Problem

Most wrong answers of version 8 lay where two features meet, and no seed of the simulator combined them.

## Design

`ChangingClassesModelTest` generates versions of one application from a few traits: renamed, moved, widened, added and removed members, indexes, a subclass that becomes abstract or goes, and three records in a field, in timers and in messages.
A seed takes 30 steps, with random events between them: deployments, index builds and migrations, each of which may be interrupted; concurrent orders on a counter near a bound; timers, dead letters, messages, a watch and repeated keys;
faults, backups, restores, forced recoveries and the finalization of version 9. Events use the clients of earlier versions and any coordinator, so caches are stale. Each answer is compared with plain Java objects.

| question | choice | rejected |
| --- | --- | --- |
| Which deployments are right? | The test confirms what a refusal prints, and follows its advice. Only a confirmation changes the model's state, so a wrong acceptance shows in a later answer. A compatible change must be accepted | A second compatibility check, which would share the mistakes of the first |
| Where do versions come from? | 200 consecutive seeds share 20 related versions, which are compiled at their first use | A compilation for each deployment, which costs more than a whole seed |
| How are concurrent answers checked? | Changes of the counter have tickets or are all equal, so a greedy order is exact. Races of four events and a switch are searched | The general checker, whose search grows with the concurrency |
| What does a recovery lose? | Any command if all shards return to one node's state. Events on one account if a single shard does | Partial events, whose result the manual leaves open |
| Which seeds run in CI? | 30, and more until every listed mechanism has occurred | A fixed range, in which a change of the protocol can remove a rare mechanism |

The model accepts any of these, since the manual does: the result of cancelling a timer whose target is deleted, the order of a migration's calls, and a refusal by an index that a step has left incomplete.
It creates no context with the id of a dropped instance before that is purged. After the recovery of one shard under version 8 it finalizes first, since only version 9 repairs an index.

## Reverted fixes

Each row reverts the product code of one fix, and runs the seeds 2000 to 2099. Where a later commit had changed the same lines, they were resolved by hand.

| reverted fix | first failing seed | failing seeds | how it showed |
| --- | --- | --- | --- |
| [Assumed counter](bugs/assumed-counter-overflows-int.md) (bb50ba07, `HandedRuns` and `ContextFields`) | 2009 | 3 | No serial order has the answers of the orders on a stock of -2,147,483,512 |
| [Unclaimed header](bugs/unclaimed-cached-header.md) (bb50ba07, the rest of `tenure-runtime`) | 2002 | 24 | A call of an existing account is rejected as absent |
| [Index states](index-states.md) (c15c0647) | 2000 | 84 | Most, like 2000, show only the earlier form of a refusal or a failed build. In 22, first 2005, a look-up returns the wrong contexts |
| [Resumed migration](bugs/resumed-migration-runs-twice.md) (9490b9cd) | 2000 | 43 | An account is charged twice |
| [Reading a stored value](bugs/record-constructor-changes-stored-value.md) (51409543) | 2021 | 8 | A timer's 0 arrives as 5 |
| [Checking timers and backlogs](class-changes-and-stored-values.md) (e5a5fad7) | 2003 | 5 | A pending timer's amount would be 0 |

Without a revert all 100 seeds pass. Any change of the test or the protocol changes which seeds fail.

A whole revert hid two gaps, which the removal of single lines showed. In 150 seeds the model noticed neither an unclaimed layout mask nor a uniqueness check on an incomplete index.
With events that aim at those, 38 of 560 seeds found the first, and 24 of 100 the second.

## What it found

- [A field that moved to an abstract superclass](bugs/field-moved-to-abstract-class-is-refused.md) needed a confirmation.
- [A call of a dropped instance](bugs/call-of-dropped-instance-is-not-absent.md) got the wrong exception.
- A repair of an index can list one pair of duplicates twice, and so report too high a count. The model compares the listed contexts.

## Cost

The first form took 0.58 CPU-seconds a seed, of which the deployment check had 58%. `ParameterOrderCheck` alone had 32%, since it is quadratic in a class's public methods.
The application therefore has one method for its reads and one for its writes. A run of 5,000 seeds takes 0.3 CPU-seconds a seed, JIT compilation included.

## Wrong guesses

I expected `cancelTimer` to return false once the target is deleted. It returns true until the timer's storage is freed.
I expected a retried dead letter of a deleted target to end like a timer. It becomes a dead letter again.
Shorter or longer gaps between the orders, or twice as many orders, found the assumed counter in 3 to 12 of 200 seeds, so they stayed as they were.
