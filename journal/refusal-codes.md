# Refusal codes, and the event as a state machine

Both precede the work on contention, and change no behaviour by themselves.

## Refusals

**Problem.** A refusal was a string. `EventOutcome`, `FollowUpScheduler`, `OverloadThrottle` and `VersionPin` decided by its prefix or suffix, so rewording a message could turn a retry into a dead letter.
Callers had to parse it too, and were not told when to retry.

**Rule.** A `Refusal` has a cause, a reason for people, and a retry delay. Each of the 22 causes maps to one of 11 public codes. No code reads the reason.

| option | verdict |
| --- | --- |
| Only the public code | The runtime needs finer cases: a full queue for access must not throttle the client, and a full admission queue must. Both are `OVERLOADED` |
| A field in `Reply` and in the stored outcome | Every carrier of a body would change: corrections, hand-backs, outcomes and completions |
| The body starts with 0xff, which no UTF-8 has | Chosen. The carriers stay, and a reason that an earlier format stored decodes with the code `UNSPECIFIED` |
| Keep `Outcome.Refused(reason)`, and derive the code from the text | Moves the parsing into the client. A record cannot hide a component, so record patterns need an upgrade step |

A stale application's refusal carried the current digest in its text. It is now a component. A run's `isStepLimit` flag became the cause `STEP_LIMIT`.

**Missed.** `AdminResult` copied a refusal's bytes as its text, so a refused `move` or `deploy` printed the encoding. The compiler cannot see that, since a body is a `byte[]`. The independent check found it.

**Cost.** 11 or 12 more bytes in each refusal. 69 files changed, with about 780 lines added and 400 removed.

## The event

**Problem.** `Event` had 780 lines, 9 flags and 7 nullable fields, and its state was implied by them and by `Planner.isFinished`.

`EventState` has eight states and one table of legal transitions, and any other transition throws. `Proposal` replaces five fields: it is a plan with the result or the refusal that a valid plan leads to.
An overrun and a size refusal had separate flags, and are now both a proposal with a refusal. Memory, corrections, deferral and the choice of an anchor have their own classes.
`Event` has 634 lines and 3 flags. 3,400 fresh simulator seeds reached no illegal transition.

**Left.** The renewal of a long follow-up's deadline and the rerouting around a shard without a leader are still in `Event`.
