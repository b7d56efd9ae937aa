# A review of the whole code base

This is a model's review, made separately from the writing of the code. It looked for wrong results, hangs and leaks, and
then for duplicated logic, files with two jobs, vague names and dead code.

## What was read

- At 96d8968, in full: the main source of every module, the scripts, and the status page's scripts.
- Every later change of the main source up to 22382c0, as a diff.
- The tests as of 31e4b34, less closely; the README, the docs and this journal.
- The Maven files, the style sheet and the SQL of the PostgreSQL peer, less closely.

A clone detector ran over all files. A script checked every link in the Markdown files, and every name and option that they
quote. The steps of `docs/registration.md` and `docs/http.md` were run on four nodes at a smaller size, together with `status`, `hot`,
`move context`, `backup`, `deploy` and `dead-letters list`. `scripts/test-tutorial` passed at 4dd9927, and `scripts/test` at 6abe9e4 and 2a65f9b.

## Bugs

Each is fixed and has a test.

| bug | effect | commit |
| --- | --- | --- |
| An event could write more on its own shard than one log entry holds | The leader stopped. The limit is now 24 MiB | cc1c2b7 |
| A list element that adopted a context in place was shifted in the same event | The adoption was lost | cc1c2b7 |
| A sealed context class and its abstract subclass | The client could not create both placeholders | cc1c2b7 |
| Two examples: interest could be collected early, and waitlist offers returned out of order | Wrong results | cc1c2b7 |
| A remote scan whose page exceeded 8 MiB was fetched from its start every time | The event was refused at its deadline | 6abe9e4 |
| A backup included staged plans ([backup-cut.md](backup-cut.md)) | A restored cluster could have an event that the original refused | fe9ff16 |
| A colocation that exceeded the limits of an event was repeated at once | 300 events started 226 moves, each of which blocked the context. Now at most 2 | 99e32b7 |
| A leader's snapshot chunk ended with the undo writes of all its uncommitted deletions | A chunk of 40 MB exceeded the message limit, and the deletion needed that follower to commit | ab5421a |
| A backup page combined a large entry with two large chunks | A page of 71 MB in a unit test, above the message limit | ab5421a |
| Standing access to an absent unit outlived the deletion or move of its context | A leak. No wrong answer: the holder record stayed too, so a later write still recalled the copy | b21ff59 |
| `move leader` to the already preferred leader changed nothing in the map | The handover waited 10 s, in which a hot shard's leader could take the preference | df9a943 |

The test suite had passed with each of them. Most need a size that no random workload reaches, or two features together.

A snapshot chunk now merges the committed values into its scan. Sending the excess undo writes in later chunks would be
simpler, but a backup interleaves chunks with newer entries, which those writes would revert. The scan also copied 64 values
for each chunk, however large: a snapshot of 10 MB in values of 100 KB allocated 459 MB, and now less than 80 MB.

Recalling every holder of a deleted context adds writes that the event's byte limit does not count. So a shard now stores at
most 2 MiB of holder records, and grants no more standing access beyond that. An event whose recalls would still overflow its
log entry is refused; that case was found by reading, and `RecallsTest` covers only the size rule.

## Structure

- `RequestAdmission` also tracked hand-downs, which is now `HandDownTracker`.
- The chaos tool and the benchmarks each had a retry loop. Both now use `Retrier`.
- Six decoders repeated the check of a format version, and several classes the encoding of a message. Look-ups of a header, of a
  class by name and of a node's leaders also had copies, as had three counters and the setup of several tests.
- Two resend limits each had a token bucket, and two heap monitors each found and polled a memory pool. They now share
  `ResendBudget` and `MemoryPools`.
- Two classes named `Outbox` and two named `Planner` did different things. One of each is now `FollowUpScheduler` and `SweepPlanner`.

The module and package layers needed no change; `ArchitectureTest` and `PackageCycleTest` enforce them.

## Left as it is

- Refusals are classified by the first words of their reason, in `OverloadThrottle` and `EventOutcome`. An enum on the wire would be safer.
- `Attempt` has about 500 lines. It is one state machine, whose parts, waiting and staging are already other classes.
- The registration importer has its own retry loop, because its events are idempotent and need no look-up.
- The chaos tool's list application resembles the simulator's. They are deployed separately and share only the checker.
- The tracked map and set delegate the same methods to one range, since each extends another JDK class.
- `Tag`, `Envelope`, `PendingRequest`, `Connection`, `Workload` and `NetworkFaults` each name classes in two packages.
