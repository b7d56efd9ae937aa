# Journal

One file for each key design decision: the problem, the options with their numbers, and what failed. The [manual](../docs) describes today's product, and an entry describes the commits of its time.

Entries are grouped by topic, and mostly in the order in which they build on each other. Where a later entry has replaced a decision, the index says which part is **superseded**, and by which entry.
A new entry goes into its group, and marks those that it supersedes.

## Start here

- [Open work](open-work.md)
- [The baseline, and the distance from it](baseline.md)
- [What each optimization gains](admission-and-commit.md)
- [Where the time goes on one machine](where-the-time-goes-on-one-machine.md)
- [Where the time goes on separate machines](where-the-time-goes.md)
- [Holding the main job between machines](holding-the-main-job-between-machines.md)
- [What the work for separate machines cost on one](speed-on-one-machine.md)

## The commit protocol

- [Conflicts per unit, acquisition per context](access-per-context.md)
- [Validating plans by value, not by version](validation-by-value.md)
- [Maintaining levels and dominators](levels-and-dominators.md)
- [Where ownership edges are stored, and what a path costs](ownership-edges.md)
- [One pass orders the ownership edges of earlier formats](edge-order-pass.md)
- [Committing in one replication round](parallel-commit.md)
- [A busy participant commits in one phase](one-phase-commit.md)
- [Commit notices wait for a piggyback](commit-notices.md)
- [Late effects](late-effects.md)
- [Large plans in slices](large-plans-in-slices.md)
- [The time of an event](event-time.md). **Partly superseded:** the table of recent units, by [commit-path-ceilings.md](commit-path-ceilings.md).
- [Follow-ups: order, recipients and scheduling](follow-ups.md). **Partly superseded:** the check of recipients, by [recipients-by-incarnation.md](recipients-by-incarnation.md).
- [A sender always reads its recipients' headers](recipients-by-incarnation.md)
- [Published messages: storage, order and delivery](publishing.md)
- [Refusal codes, and the event as a state machine](refusal-codes.md)
- [Opening a context claims its header](opening-claims-the-header.md)
- [Sweeping the timers of deleted contexts](sweeping-timers.md)

## Contention

- [Inferring escrow from bytecode](escrow-inference.md)
- [Hostile traffic: collapses in the protocol](hostile-traffic.md). **Partly superseded:** the graces, by [yield-on-demand.md](yield-on-demand.md); colocation, by [gathering.md](gathering.md).
- [The onset of contention, and backlogs after an outage](contention-backlogs.md). **Partly superseded:** the graces, by [yield-on-demand.md](yield-on-demand.md); colocation, by [gathering.md](gathering.md).
- [Yield on demand](yield-on-demand.md)
- [Carried grants](carried-grants.md)
- [Reused runs](reused-runs.md)
- [Running a handed-down event once](provisional-plans.md)
- [The first seconds of a race](onset-of-contention.md)
- [Code shapes and bursts under contention](contended-code-shapes.md)
- [Gathering contended contexts at their common ancestor](gathering.md)
- [Convoys on a gathered shard](convoys-on-a-gathered-shard.md)
- [Counter shares](counter-shares.md)
- [Bursts on one owner](bursts-on-one-owner.md)

## Reads

- [A read of one shard has no plan](local-reads.md)
- [Large reads run on snapshots, behind gates](large-reads-on-snapshots.md). **Partly superseded:** the rules for writers and the fallback, by [writers-at-gates.md](writers-at-gates.md); the first run of the largest reads, by [huge-reads.md](huge-reads.md).
- [A writer at a gate gives up only what is awaited, and the reader gives way](writers-at-gates.md). **Partly superseded:** the backoff after a long pause, by [gates-in-a-failover.md](gates-in-a-failover.md).
- [One long pause does not show an overload](gates-in-a-failover.md)
- [A huge read has no read set to start from](huge-reads.md). **Partly superseded:** the result, by [fetched-snapshots-in-place.md](fetched-snapshots-in-place.md).
- [A huge read indexes its fetched snapshots in place](fetched-snapshots-in-place.md)
- [Warming the caches of an idle cluster](cache-warming.md)
- [Fetching small collections ahead](small-collection-fetches.md)
- [An index entry is an ordinary unit on its value's hash shard](indexes.md)
- [A watch is a read that the client repeats](live-values.md)

## Overload and limits

- [The first 40-node runs collapsed](overload-control.md). **Partly superseded:** the rules of the windows, by [one-bound-on-running-events.md](one-bound-on-running-events.md).
- [Overload was still metastable](metastable-overload.md). **Partly superseded:** the rules of the windows, by [one-bound-on-running-events.md](one-bound-on-running-events.md); colocation, by [gathering.md](gathering.md).
- [Congested windows, and the deadline on starved nodes](congested-windows.md). **Partly superseded:** the rules for congestion, by [one-bound-on-running-events.md](one-bound-on-running-events.md).
- [One bound on running events](one-bound-on-running-events.md). **Partly superseded:** a busy loop's evictions, by [sudden-overload.md](sudden-overload.md).
- [The client's limiter, and announced results](client-limiter.md). **Partly superseded:** "What remains", by [sudden-overload.md](sudden-overload.md).
- [A sudden overload](sudden-overload.md)
- [A burst queues while the compilers are busy](bursts-during-compilation.md)
- [Bounding a node's memory](memory-limits.md)
- [Bounding a run's memory and library calls](run-limits.md)
- [Large values beside the event loop](large-values.md)
- [Every buffer, queue and table, and what bounds it](memory-bounds.md)
- [The client's window, and suspicion without messages](client-window-and-suspicion.md)
- [Flow control by queueing delay](flow-control-by-queueing-delay.md)

## Replication and the log

- [MicroRaft or our own Raft](consensus-library.md)
- [Fast failover and idle cost](failure-detection.md)
- [A replica that may have forgotten what it acknowledged](old-disk-rule.md)
- [Damage is not a torn tail](damaged-files.md). **Partly superseded:** the choice for the last frame, by [log-end-witness.md](log-end-witness.md).
- [A witness for the end of the log](log-end-witness.md)
- [Slow links and slow disks](slow-links-and-disks.md)
- [The cost of log syncs](log-syncs.md). **Partly superseded:** the pause after a sync and the verdict on direct I/O, by [pacing.md](pacing.md).
- [Log syncs through Linux AIO](log-io.md)
- [One failure detector, below the loop's queue](failure-detector.md)
- [A returning node costs nothing](returning-nodes.md)

## The store

- [A shard is a byte store with physical log entries](shard-store.md). **Partly superseded:** the layout in memory, by [rows-in-slabs.md](rows-in-slabs.md).
- [Rows in slabs](rows-in-slabs.md). **Partly superseded:** the workers' lock, the grants and the cache, by [apply-and-cache.md](apply-and-cache.md).
- [Applying writes in place, and the cache in rows](apply-and-cache.md). **Partly superseded:** the table of grants and decisions, by [record-logs.md](record-logs.md); the storage of recent outcomes, by [outcome-queues.md](outcome-queues.md).
- [Grants, decisions and the commit history are append-only logs](record-logs.md)
- [The outcomes of a busy session are a queue](outcome-queues.md)
- [What is left of the store is cache misses on rows](row-misses.md)
- [Ten times the data](ten-times-the-data.md)

## Placement

- [The cluster map is a goal, and the controller polls](cluster-map-as-a-goal.md)
- [Which cluster, which node, which history](cluster-identity.md)
- [Balancing by a potential function](balancing.md). **Partly superseded:** the weights of leaders, by [leaders-by-load.md](leaders-by-load.md).
- [A replica leaves a node before that node is full](storage-aware-balancing.md)
- [Loops balance their leaders themselves](leaders-by-load.md)
- [Leaders avoid degraded nodes](degraded-nodes.md). **Partly superseded:** the measurement of stalls, by [core-waits.md](core-waits.md).
- [A node that waits for its cores](core-waits.md)
- [Spreading a hot shard](load-spreading.md). **Partly superseded:** the triggers and the pace of moves, by [spreading-under-overload.md](spreading-under-overload.md).
- [Spreading under overload](spreading-under-overload.md)
- [A shared context follows the owner that uses it most](affinity.md)
- [Every automatic move has a way back](returning-moved-contexts.md)
- [Adding shards online](adding-shards.md)
- [A drain is final for a data directory](final-drain.md)
- [`recover` stores its report of partial events](stored-recovery-report.md)
- [Spreading before the loop saturates](early-spreading.md)
- [Leaders stay put](leaders-stay-put.md)

## Loops, the network and the JVM

- [Small events run on the event loop](runs-on-the-event-loop.md)
- [Several event loops in a node](loops.md). **Partly superseded:** the connections, by [packets.md](packets.md).
- [The transport: one buffer and one write per peer](transport.md)
- [The cost of the transport and of Raft](transport-cost.md)
- [One connection for each pair of processes, and a budget of writes](packets.md)
- [One pacing rule, and the log's I/O](pacing.md). **Partly superseded:** the explanation of the tail, by [log-io.md](log-io.md).
- [JIT speculation and a minimum tick](speculation-and-minimum-tick.md)
- [JVM options of a node](jvm-options.md). **Partly superseded:** the verdict on a warm-up, by [warm-up.md](warm-up.md).
- [Warm code before the first request](warm-up.md)
- [The first seconds of a step](first-seconds.md)
- [Hundreds of nodes on one machine](hundreds-of-nodes.md)
- [Compiling before the load, on compact and restarted nodes](compiling-before-the-load.md)
- [The slow seconds of long runs](slow-seconds-of-long-runs.md)
- [Why a loop waits for a core beside idle ones](waits-beside-idle-cores.md)

## The cost of an event

- [The cost of planning an event](planning-cost.md)
- [CPU per event in the main job](cpu-per-event.md)
- [The roofline of the main job, and the distance to it](roofline.md). **Partly superseded:** the profile, by [event-cost.md](event-cost.md).
- [A flat footprint, and a cheaper run](flat-footprint.md)
- [Locking, validating and logging a plan in its bytes](plan-as-bytes.md). **Partly superseded:** the Bloom filter, by [claim-summaries.md](claim-summaries.md).
- [One summary of a context's claims, and not one guard](claim-summaries.md)
- [Not validating what a run has just read](validation-by-sequence.md). **Partly superseded:** the verdict on a path for local reads, by [local-reads.md](local-reads.md).
- [Long steps on a loop, and garbage per event](loop-steps-and-garbage.md)
- [An event's cost, against the budget](event-cost.md)
- [What a run costs, and why it did not halve](cost-of-a-run.md)
- [No step of prepare, commit and apply is a ninth of an event](commit-path-ceilings.md)
- [What an event still costs, and why it did not halve](what-an-event-still-costs.md)
- [Why cores are idle at saturation](idle-cores-at-saturation.md)

## Classes and values

- [Rewriting and validating application classes](class-rewriting.md)
- [Validating reachable methods, not whole libraries](reachable-methods.md)
- [Library calls on the event loop](library-calls.md)
- [One result for every node's time zone rules](time-zone-rules.md)
- [The encoding of values](value-encoding.md)
- [The identity of stored values, and constructing them once](value-identity.md)
- [`==` rejects its event once a class has lost its identity](lost-identity.md)
- [Decoding never changes a component that is present](record-constructors.md)
- [Tracked collections](tracked-collections.md). **Partly superseded:** the refusal of linked collections, by [collection-shapes.md](collection-shapes.md).
- [Collections that behave as in plain Java](collection-shapes.md)
- [Comparing every method of a tracked collection with the JDK's](collections-against-the-jdk.md)
- [A result keeps the JDK's comparators](result-comparators.md)
- [A recursive deletion selects its contexts at the call](recursive-deletion.md)
- [The remaining silent differences of values and versions](remaining-differences.md)
- [Reject the write that would lose a synthetic field](kotlin-hidden-state.md)

## Deployments

- [Changing the application on a running cluster](deployment.md)
- [Deployments that were accepted, and then misread data](version-compatibility.md)
- [Confirming fields that return, and `transient` fields](confirmed-field-changes.md)
- [Only distinct, unchanged types verify the order of parameters](parameter-order-by-type.md)
- [A purge edits bytes and builds no object](purge-edits-bytes.md)
- [Oversized methods of stored applications: the outliner goes, the stubs stay](oversized-stored-methods.md)
- [`cluster start` never deploys](start-never-deploys.md)
- [A migration stores its pending calls](migration-pending-calls.md)
- [Timers, outcomes and backlogs are stored state](class-changes-and-stored-values.md)
- [An index records that it is complete, and is repaired in place](index-states.md)

## Clients and HTTP

- [When the client sends, resends and gives up](client-failure-detection.md). **Partly superseded:** the rule for resends, by [client-limiter.md](client-limiter.md).
- [A client that is never the limit](client-cost.md)
- [A client for services](client-for-services.md)
- [If client code could read missing state, refuse before sending](client-objects-without-state.md)
- [Truthful answers for idempotency keys](idempotency-keys.md). **Partly superseded:** the hash, by [wide-key-fingerprints.md](wide-key-fingerprints.md); the finality of a refusal, by [refused-key-retries.md](refused-key-retries.md).
- [64-bit hashes for idempotency keys, and the order of a linked set](wide-key-fingerprints.md)
- [A refused idempotency key can be retried](refused-key-retries.md)
- [The HTTP endpoint](http-endpoint.md)
- [Which members JSON has, and which ids a URL can name](json-members.md)
- [Wrong answers at the edges: JSON, ids, placeholders and futures](edge-conversions.md)
- [A token is signed, and its validity is replicated](named-tokens.md)
- [Aliases of a keyed call](call-aliases.md)

## Operation

- [A consistent cut for backups](backup-cut.md)
- [An export is a backup, read through its own application](export-from-the-backup-cut.md)
- [A listing scans the hash shards, and takes no access](listing-by-hash-shard.md)
- [Rolling restarts under load](rolling-restart.md). **Partly superseded:** the request to retain a hot shard, by [leaders-by-load.md](leaders-by-load.md).
- [Rolling upgrades](rolling-upgrades.md)
- [Small rules for a node's start and its connections](node-start.md)
- [The launcher in other environments](launcher-environments.md)
- [Monitoring without a cost per event](monitoring.md)
- [Explain an event without slowing the others](diagnostics.md)
- [`tenure explain` is a dry run](explain.md)
- [A status page that says what it does not know](status-page-truth.md)
- [Packaging and alerts](packaging-and-alerts.md)
- [One access rule for each method of each class](access-rules.md)
- [Revocations only accumulate](revocations.md)
- [Version 9](version-9.md)
- [A backup reads copies that the leaders have made](backup-from-local-copies.md)

## Examples and documentation

- [Examples and tutorial](examples-and-tutorial.md)
- [Importing 400,000 shared students](catalog-import.md)
- [Spellings in a catalog](catalog-spellings.md)
- [Offers that can be taken](waitlist-offers.md)
- [The example's site, and changed catalogs](example-site-and-changed-catalogs.md)
- [An application from the docs alone](new-user.md)
- [A hotel application, built from the docs alone](independent-application.md)
- [The regression scripts on 7a4e75a7](regression-scripts.md)
- [What the manual leaves out](shorter-manual.md)

## Tests and reviews

- [The simulator: what it found, and what it failed to find](simulator.md)
- [Fault injection on real processes](fault-injection.md)
- [Fault runs of earlier commits](fault-runs.md)
- [Removing each safety rule of the commit layer](commit-safety-tests.md)
- [Which test notices each missing safety rule](replication-safety-tests.md)
- [Tests that give one verdict on any machine](deterministic-tests.md)
- [An independent check of the promises](independent-check.md)
- [The independent check of version 8](final-check.md)
- [Checking the rewritten data path](checking-the-data-path.md)
- [An independent trial of format 5](format-5-trial.md)
- [An independent trial of format 6](format-6-trial.md)
- [A review of the whole code base](code-review.md)
- [A review of the tests that were changed](review-of-changed-tests.md)
- [A model of changing classes](model-of-changing-classes.md)

## Benchmarks

- [Benchmark design](benchmark-design.md)
- [A load generator that does not measure itself](load-generator.md)
- [Measuring the worst second, and what causes it](honest-measurement.md)
- [Tarantool as a peer, and equal treatment of the peers](peers.md)
- [Measuring on one machine](one-machine-figures.md). **Partly superseded:** the figures, by [docs/performance.md](../docs/performance.md).
- [The worst second, before and after](worst-second.md). **Partly superseded:** the figures, by [docs/performance.md](../docs/performance.md).
- [What the fixes cost the main job](cost-of-fixes.md)
- [The cost of each feature](feature-costs.md)
- [The final figures, and the runs of earlier commits](final-figures.md)
- [Measuring the work on contention and cost](measuring-contention-and-cost.md). **Partly superseded:** the figures, by [docs/performance.md](../docs/performance.md).
- [Separate machines](separate-machines.md). **Partly superseded:** the figures, by [docs/separate-machines.md](../docs/separate-machines.md).
- [What the bug fixes cost the main job](cost-of-the-bug-fixes.md)
- [The manual's figures before flow control followed queueing delay](figures-before-flow-control.md)

## Bugs

One file for each bug: who found it, its cause, the fix, its cost and its test. The README's [known issues](../README.md#known-issues) are the current list of what remains.

### Open, or partly open

- [A burst that is large against the disk still fills it (open)](bugs/burst-fills-a-small-disk.md)
- [A forced recovery loses older data that was transferred to the shard (open)](bugs/recovery-loses-transferred-data.md)
- [A method with thousands of null tests or comparisons no longer loads (open)](bugs/long-method-no-longer-loads.md)
- [A move's destination reboots while its source is down (open)](bugs/reboot-of-a-promoted-learner.md)
- [After a copy of a local cluster has run, a second copy is reported as damaged](bugs/second-copy-reported-damaged.md)
- [After a plain restore, deleting a member of a large owner was `overloaded`](bugs/deletion-is-overloaded-after-restore.md)
- [At the storage limit, small assignments of many indexed fields are refused (open)](bugs/indexed-assignments-refused-at-the-limit.md)

### Superseded

A later design replaced the fix, or a part of it.

- [A follow-up's repeated run becomes a dead letter within its time limit](bugs/repeated-long-run-becomes-dead-letter.md). **Partly superseded** by [bugs/long-follow-up-misses-in-every-try.md](bugs/long-follow-up-misses-in-every-try.md).
- [A catalog with a weekend section was refused](bugs/weekend-section-is-refused.md). **Partly superseded** by [catalog-spellings.md](catalog-spellings.md).
- [Catalog rows were misread with exit 0](bugs/catalog-rows-misread.md). **Partly superseded** by [catalog-spellings.md](catalog-spellings.md).
- [The days `TU`, `FR` and `SU` were imported as two days each](bugs/two-letter-day-is-two-days.md). **Partly superseded** by [catalog-spellings.md](catalog-spellings.md).
- [A constructor that only validates a context is refused](bugs/validation-of-a-placeholder-is-refused.md). **Superseded** by [client-objects-without-state.md](client-objects-without-state.md).
- [A placeholder has the wrong subclass, and its fields read as 0](bugs/placeholder-fields-and-subclass.md). **Superseded** by [client-objects-without-state.md](client-objects-without-state.md).
- [A rejection's computed message is wrong in a Java client](bugs/computed-message-differs-in-client.md). **Superseded** by [client-objects-without-state.md](client-objects-without-state.md).
- [A loop over 16 keys threw after a `put` in its last iteration](bugs/iterator-sees-key-after-page.md). **Superseded** by [collections-against-the-jdk.md](collections-against-the-jdk.md).
- [`Class.isInstance` disagreed with `instanceof`](bugs/class-is-instance-sees-view.md). **Superseded** by [collections-against-the-jdk.md](collections-against-the-jdk.md).
- [`forEach` skipped the last element of a list after a removal](bugs/list-for-each-skips-element.md). **Superseded** by [collections-against-the-jdk.md](collections-against-the-jdk.md).
- [Storing an unassigned field in a map, or the result of `partitioningBy`, is rejected](bugs/unassigned-field-and-partition-rejected.md). **Superseded** by [collections-against-the-jdk.md](collections-against-the-jdk.md).
- [An ownership cycle was committed after a raise during an assignment](bugs/cycle-after-raise-during-assignment.md). **Partly superseded** by [edge-order-pass.md](edge-order-pass.md).
- [A recovery of the metadata group undoes a finished drain](bugs/metadata-recovery-undoes-drain.md). **Superseded** by [final-drain.md](final-drain.md).
- [Contention gets requests refused on idle nodes](bugs/contention-refuses-unrelated-requests.md). **Superseded** by [gathering.md](gathering.md).
- [Contexts move although `--balancer` is `false`](bugs/colocation-without-balancer.md). **Superseded** by [gathering.md](gathering.md).
- [A constant lost its identity when the class of a part gained a field](bugs/constant-part-gains-field.md). **Partly superseded** by [lost-identity.md](lost-identity.md).
- [A record constant was a copy once a deployment added the first `==`](bugs/constant-is-stored-without-its-id.md). **Partly superseded** by [lost-identity.md](lost-identity.md).
- [A removed constant was read as a renumbered one](bugs/removed-constant-becomes-another.md). **Partly superseded** by [lost-identity.md](lost-identity.md).
- [A renamed constant lost its identity in a later deployment](bugs/renamed-constant-loses-identity-later.md). **Partly superseded** by [lost-identity.md](lost-identity.md).
- [A rollback to a version that compares strings with `==` needed no confirmation](bugs/first-comparison-of-strings.md). **Partly superseded** by [lost-identity.md](lost-identity.md).
- [A stored constant became another one when a field was removed too](bugs/renumbered-constant-beside-removed-field.md). **Partly superseded** by [lost-identity.md](lost-identity.md).
- [A stored constant becomes another one two deployments later](bugs/former-constant-becomes-another.md). **Partly superseded** by [lost-identity.md](lost-identity.md).
- [A stored constant silently lost its identity when its content changed](bugs/changed-constant-loses-identity.md). **Partly superseded** by [lost-identity.md](lost-identity.md).
- [`deploy` did not check a constant of a box class](bugs/box-constants-are-not-checked.md). **Partly superseded** by [lost-identity.md](lost-identity.md).
- [Renaming a static constant made its stored values another constant](bugs/renamed-constant-becomes-another.md). **Partly superseded** by [lost-identity.md](lost-identity.md).
- [Renumbering a static constant made its stored values another constant](bugs/renumbered-constant-becomes-another.md). **Partly superseded** by [lost-identity.md](lost-identity.md).
- [Three changes of box and string constants need no confirmation](bugs/some-box-constants-stay-unchecked.md). **Partly superseded** by [lost-identity.md](lost-identity.md).
- [An application that 0.1.0 stored did not load, and could not be replaced](bugs/stored-application-does-not-load.md). **Partly superseded** by [oversized-stored-methods.md](oversized-stored-methods.md).
- [Swapped parameters went undetected without their names](bugs/swapped-parameters-without-names.md). **Partly superseded** by [parameter-order-by-type.md](parameter-order-by-type.md).
- [A dropped component keeps its edges beside a removed enum constant](bugs/dropped-component-beside-removed-constant.md). **Superseded** by [purge-edits-bytes.md](purge-edits-bytes.md).
- [A follow-up without an incarnation reaches a context that reused its target's id](bugs/follow-up-without-incarnation-reaches-successor.md). **Superseded** by [recipients-by-incarnation.md](recipients-by-incarnation.md).
- [A sender of follow-ups waited for each unavailable shard in turn](bugs/sender-waits-for-each-silent-shard.md). **Superseded** by [recipients-by-incarnation.md](recipients-by-incarnation.md).
- [A timer for an id whose constructor threw vanished](bugs/timer-for-failed-construction-vanishes.md). **Superseded** by [recipients-by-incarnation.md](recipients-by-incarnation.md).
- [A valid follow-up becomes a dead letter after an unrelated deletion](bugs/follow-up-rejected-after-unrelated-deletion.md). **Superseded** by [recipients-by-incarnation.md](recipients-by-incarnation.md).
- [After the clocks are set back, a timer reaches its target's successor](bugs/timer-reaches-successor-after-clock-step.md). **Superseded** by [recipients-by-incarnation.md](recipients-by-incarnation.md).
- [Tombstones filled the storage of an almost empty cluster](bugs/tombstones-fill-storage.md). **Superseded** by [recipients-by-incarnation.md](recipients-by-incarnation.md).
- [A constructor's equal copy replaces a record's component](bugs/equal-copy-replaces-record-component.md). **Superseded** by [record-constructors.md](record-constructors.md).
- [A current client is told to update its classes](bugs/current-client-is-told-to-update.md). **Superseded** by [record-constructors.md](record-constructors.md).
- [A Java client cannot pass a value whose constructor rejects its own output](bugs/constructor-rejects-its-own-output.md). **Superseded** by [record-constructors.md](record-constructors.md).
- [A node ignored a changed enum field or `compareTo` that a record's constructor uses](bugs/constructor-hash-ignores-components.md). **Superseded** by [record-constructors.md](record-constructors.md).
- [A node ignored a changed override that a record's constructor calls](bugs/constructor-hash-ignores-overrides.md). **Superseded** by [record-constructors.md](record-constructors.md).
- [An older client whose constructor only copies is rejected](bugs/copying-constructor-counts-as-converting.md). **Superseded** by [record-constructors.md](record-constructors.md).
- [A multi-release jar ran its base classes](bugs/multi-release-jar-runs-base-classes.md). **Partly superseded** by [start-never-deploys.md](start-never-deploys.md).
- [A repeated `cluster start` undoes a later `deploy`](bugs/repeated-start-undoes-deployment.md). **Superseded** by [start-never-deploys.md](start-never-deploys.md).
- [`recover` lists intact events as partial](bugs/intact-events-listed-as-partial.md). **Partly superseded** by [stored-recovery-report.md](stored-recovery-report.md).
- [A committed keyed request is misreported across a deployment](bugs/keyed-request-misreported-across-deployment.md). **Partly superseded** by [wide-key-fingerprints.md](wide-key-fingerprints.md).

### Others

- [A JSON argument bypassed its class's setter](bugs/json-argument-bypasses-setter.md)
- [A Java client could not read a `PriorityQueue` of contexts](bugs/priority-queue-of-contexts-is-unreadable.md)
- [A Kotlin exception lost its delegate](bugs/kotlin-exception-loses-delegate.md)
- [A Kotlin follow-up to a method with a result was rejected](bugs/kotlin-follow-up-names-adapter.md)
- [A `LinkedList` that 0.1.0 stored iterated like an `ArrayDeque`](bugs/released-linked-list-iterates-as-array-deque.md)
- [A `Ref` to a dropped class made its holder unreadable](bugs/ref-to-dropped-class-breaks-holder.md)
- [A `deploy` that outlives a recovery records a lost purge as finished](bugs/deployment-outlives-recovery.md)
- [A benchmark's check passed without the events, and refusals lowered its latency](bugs/benchmark-check-misses-lost-events.md)
- [A blocking call in a dependent stage commits and throws](bugs/blocking-call-commits-and-throws.md)
- [A bridge partition refuses half of the events](bugs/bridge-partition.md)
- [A browser's `EventSource` closed for good in a rolling restart](bugs/event-source-closes-for-good.md)
- [A burst of keyed calls fills the storage with refusals](bugs/refused-keys-fill-storage.md)
- [A call of a dropped instance was not rejected as absent](bugs/call-of-dropped-instance-is-not-absent.md)
- [A call ran on an instance of another subclass](bugs/call-ignores-named-class.md)
- [A certificate expires without warning](bugs/certificate-expires-without-warning.md)
- [A class that had become abstract could gain no field](bugs/abstract-class-blocks-added-field.md)
- [A client could not send Kotlin's empty list](bugs/kotlin-client-cannot-send-empty-list.md)
- [A client forgot an unresolved key that its caller still retried](bugs/unresolved-key-evicted.md)
- [A client in an executable jar could not read a renamed class](bugs/renamed-class-in-executable-jar.md)
- [A client of format 8 lost the class of an exception with an array of contexts](bugs/array-of-contexts-costs-exception-its-class.md)
- [A client ran restricted and internal methods](bugs/override-escapes-access-annotations.md)
- [A client refuses requests after its round trip rises above 500 ms](bugs/increased-round-trip-causes-refusals.md)
- [A client that saturates its link gets thousands of unknown outcomes](bugs/saturated-uplink-leaves-outcomes-unknown.md)
- [A client with two jars misreports outcomes](bugs/client-with-two-jars.md)
- [A client's submission queue has no bound, and outlives its loop](bugs/client-submission-queue-unbounded.md)
- [A cluster file with a named token switched TLS off](bugs/cluster-file-with-token.md)
- [A collection in a generic result loses its class, or is rejected](bugs/generic-result-loses-collection-class.md)
- [A committed key is later called refused](bugs/committed-key-is-later-called-refused.md)
- [A committed keyed HTTP request is repeated as 404 or 400 after a deployment](bugs/repeated-key-gets-404.md)
- [A committed keyed call is looked up as refused after a long partition](bugs/unsent-repetition-dates-committed-call.md)
- [A constant in a pending timer was a copy after a deployment added `==`](bugs/timer-argument-first-compared-by-identity.md)
- [A constant with a part that inherits `equals` lost its identity](bugs/constant-with-parts-without-equals.md)
- [A contended `int` above 2^30 read as negative](bugs/assumed-counter-overflows-int.md)
- [A converting setter made a valid argument a rejection](bugs/converting-setter-rejects-argument.md)
- [A copy of a local cluster joins its running original](bugs/local-copy-joins-its-original.md)
- [A correct shortcut before `equals` rejected its event](bugs/shortcut-before-type-test-rejected.md)
- [A course of about 2^31 credits passed the credit limit](bugs/credit-sum-overflows.md)
- [A creation's first string counted twice against the size limit](bugs/creation-counts-string-twice.md)
- [A cross-listing kept a student in a department](bugs/cross-listing-blocks-leaving.md)
- [A damaged sole node sometimes stopped its metadata group too](bugs/damaged-sole-node-test.md)
- [A dead learner blocks the restart after a power loss](bugs/dead-learner-blocks-restart.md)
- [A deployment changed the captured value of a stored Kotlin constant](bugs/kotlin-constant-loses-captured-value.md)
- [A deployment changed the messages in a backlog](bugs/deployment-changes-messages.md)
- [A deployment over an unloadable application missed timers and constants](bugs/stubs-hide-timers-and-constants.md)
- [A deployment switches uniqueness off](bugs/deployment-suspends-unique-index.md)
- [A deployment that narrowed a sorted type merged tied contexts](bugs/narrowed-wrapper-loses-elements.md)
- [A deployment turned a shared object into copies](bugs/deployment-splits-shared-object.md)
- [A deposit committed to a context whose constructor had thrown](bugs/failed-constructor-keeps-id.md)
- [A directory of an unreleased build fails with a decoding error](bugs/unreleased-map-layout.md)
- [A directory that was replaced by a quick copy lost later writes](bugs/quickly-copied-directory-goes-unnoticed.md)
- [A directory that was replaced during its check went unnoticed](bugs/replaced-directory-goes-unnoticed.md)
- [A disk of the documented size filled for good](bugs/log-fills-the-documented-disk.md)
- [A disk stall of 4 s ended two of three nodes](bugs/stalled-disks-exhaust-the-heap.md)
- [A dominator refresh that walked every path](bugs/dominator-walk-of-every-path.md)
- [A double click on the site dropped two courses](bugs/double-click-drops-two-courses.md)
- [A dropped field returns when a final field reuses its name](bugs/dropped-final-field-returns.md)
- [A dropped subtype left its ownership edges](bugs/dropped-subtype-keeps-its-edges.md)
- [A failed `stat` passed for an absent file](bugs/failed-stat-passes-for-absent-file.md)
- [A failover during an overrun's validation made a dead letter of a valid run](bugs/failover-during-an-overrun-makes-a-dead-letter.md)
- [A field that JSON cannot set was reset](bugs/hidden-json-field-overwritten.md)
- [A field that derives from an existing parameter was added without confirmation](bugs/derived-initial-value-is-not-confirmed.md)
- [A field that returned with another type corrupted timers and stored outcomes](bugs/sent-class-forgets-removed-fields.md)
- [A file is synced through another descriptor than the one that wrote it](bugs/sync-through-another-descriptor.md)
- [A final field with two values after a failover](bugs/final-field-with-two-values.md)
- [A follow-up that reached its time limit on a stale cache became a dead letter](bugs/time-limit-on-a-stale-cache.md)
- [A follow-up was handed away from its target, and failed there](bugs/follow-up-handed-away-from-its-target.md)
- [A forced recovery replaces the restored application](bugs/recovery-replaces-restored-application.md)
- [A forced recovery revives dropped state under a new type](bugs/recovery-revives-dropped-state.md)
- [A founder of an added shard voted with an empty log](bugs/founder-votes-with-an-empty-log.md)
- [A freed quota seat was never offered, and a newcomer took it](bugs/revoked-offer-frees-no-quota-seat.md)
- [A full cluster refused to delete a context that shares a member](bugs/full-cluster-refuses-deletion.md)
- [A full log ended the node that had to store a refusal](bugs/full-log-refuses-an-outcome.md)
- [A generic map kept every record from losing a component](bugs/generic-keys-freeze-every-record.md)
- [A generic subtype over HTTP stores the wrong class](bugs/http-generic-subtype-stores-wrong-class.md)
- [A handover between equally starved nodes leaves outcomes unknown](bugs/handover-between-starved-nodes.md)
- [A hot shard spread late, slowly or never](bugs/late-and-slow-spreading.md)
- [A key that is retried without an answer runs twice through another client](bugs/unanswered-repetition-renews-nothing.md)
- [A key that was refused as `storage full` commits later](bugs/refused-key-later-commits.md)
- [A keyed HTTP call that a deployment overtakes after 3.5 s ends unknown](bugs/overtaken-keyed-call-ends-unknown.md)
- [A keyed call inherits the timeout or expiry of another](bugs/keyed-call-inherits-another-calls-end.md)
- [A keyed call mismatched its key for a list inside a record](bugs/nested-list-mismatches-its-key.md)
- [A keyed request runs twice after a long pause](bugs/keyed-request-runs-twice-after-pause.md)
- [A late result of a watch closed the whole client](bugs/late-result-closes-client.md)
- [A later subscription got messages that were acknowledged before it](bugs/later-subscription-gets-earlier-messages.md)
- [A lazily initialized collection that a deployment added was never initialized](bugs/added-collection-is-never-null.md)
- [A leader behind two relays is reported as `no majority`](bugs/unreachable-leader-called-lost-majority.md)
- [A leader's heap grows with every tick of a follower's outage](bugs/spool-blocks-grow-with-outage.md)
- [A learner is promoted before its verification is durable](bugs/learner-promoted-before-its-verification-is-durable.md)
- [A limit behind the use of an unowned context refused a valid event](bugs/limit-behind-unowned-use.md)
- [A log segment that a large frame had extended kept its size](bugs/extended-segment-keeps-its-size.md)
- [A long follow-up missed the cache in every try](bugs/long-follow-up-misses-in-every-try.md)
- [A long queue counted as a dead leader, a stalled disk or a cut link](bugs/long-queue-counts-as-failure.md)
- [A look-up accepts a browser's Basic credentials](bugs/look-up-accepts-basic-credentials.md)
- [A look-up calls a delivered read refused](bugs/delivered-read-is-called-refused.md)
- [A look-up ignores what follows a request id](bugs/request-id-ignores-trailing-bytes.md)
- [A look-up returns the outcome of a later call with its expired key](bugs/look-up-gets-outcome-of-later-call.md)
- [A map was unreadable after a drop made its keys equal](bugs/dropped-key-component-makes-map-unreadable.md)
- [A map was unreadable once a deployment removed the last `==` of its keys](bugs/removed-comparison-makes-a-map-unreadable.md)
- [A metrics scraper must hold the client token](bugs/scraper-holds-client-token.md)
- [A migration started again after its method had moved](bugs/moved-method-repeats-migration.md)
- [A migration's progress survived the drop of its class](bugs/migration-progress-survives-drop.md)
- [A mix of loads exhausted the heap, although each was within its share](bugs/shares-exceed-the-heap-together.md)
- [A moved value was rejected as shared](bugs/moved-value-rejected-as-shared.md)
- [A new cluster of 200 nodes refused requests in its first seconds](bugs/new-compact-cluster-refuses.md)
- [A newly assigned constant gets the removed field of a stored one](bugs/assigned-constant-inherits-removed-field.md)
- [A node is ready during a snapshot transfer](bugs/ready-during-snapshot-transfer.md)
- [A node of the previous build repeated a moved migration](bugs/old-node-repeats-moved-migration.md)
- [A node that restarted under load never warmed up](bugs/restarted-node-never-warms-up.md)
- [A node without a replica keeps its own jar after `restore`](bugs/restored-version-on-node-without-replica.md)
- [A node's exit and a late answer under overload were not reproduced](bugs/overload-exits-and-late-answers.md)
- [A null collection of Kotlin was returned empty](bugs/kotlin-null-collection-is-empty.md)
- [A page of the site stopped updating silently](bugs/site-page-stops-updating-silently.md)
- [A pause that made follow-ups dead letters](bugs/pause-makes-follow-ups-dead-letters.md)
- [A printed `--drop` was ambiguous with itself](bugs/printed-drop-is-ambiguous-with-itself.md)
- [A priority or LIFO queue in an argument became FIFO](bugs/queue-argument-becomes-fifo.md)
- [A purge does not count the references that a record's constructor adds](bugs/purge-misses-added-references.md)
- [A range hid its size, and a sublist stayed valid](bugs/range-size-and-stale-sublist.md)
- [A read-only token deleted a subscription](bugs/read-only-token-deletes-subscription.md)
- [A rebooted node forms no majority while another is down](bugs/clean-restart-beside-a-dead-node.md)
- [A rebooted replica never votes again](bugs/recovery-round-keeps-stale-replies.md)
- [A rebuild under writes exhausts its leader's heap, or never ends](bugs/rebuild-exhausts-leader-heap.md)
- [A record of an unassigned collection was rejected as shared](bugs/unassigned-collection-in-record-rejected.md)
- [A record with an empty `EnumSet` could not be read](bugs/empty-enum-set-unreadable.md)
- [A record's constructor changed stored values at each read](bugs/record-constructor-changes-stored-value.md)
- [A record's constructor was applied twice to a client's argument](bugs/record-constructor-applied-twice.md)
- [A recovered shard runs an earlier version of the application](bugs/recovered-shard-runs-old-version.md)
- [A recovery made a revoked token valid again](bugs/recovery-revives-revoked-token.md)
- [A recovery of the metadata group drained healthy nodes](bugs/metadata-recovery-drains-nodes.md)
- [A recursive deletion deleted a member that had been removed](bugs/recursive-deletion-deletes-removed-member.md)
- [A recursive deletion of 10,000 remote members missed its deadline](bugs/recursive-deletion-fetches-one-member-a-run.md)
- [A refusal named a version of a message that never existed](bugs/upgrade-refuses-removed-field-with-false-reason.md)
- [A refused restore had added shards](bugs/refused-restore-adds-shards.md)
- [A refused start of an old copy makes the current directory look old](bugs/old-copy-discredits-current-directory.md)
- [A relayed client had no limit on unread replies](bugs/relayed-client-backlog.md)
- [A removed constant in a sorted key stopped the export](bugs/export-fails-for-removed-sorted-key.md)
- [A repeated `cluster start` succeeded although no node served](bugs/repeated-start-ignores-running-nodes.md)
- [A repeated `restore` reloads only a shard that was recovered empty](bugs/repeated-restore-reloads-one-shard.md)
- [A repeated call mismatched its own idempotency key](bugs/same-call-mismatches-its-key.md)
- [A repeated key with equal arguments is a mismatch](bugs/equal-arguments-are-key-mismatch.md)
- [A repetition in the last seconds of its key is looked up as refused](bugs/late-repetition-is-called-refused.md)
- [A replaced machine returns and votes with its old disk](bugs/replaced-machine-votes-with-old-disk.md)
- [A replacement with fewer loops blocks shards](bugs/replacement-with-fewer-loops.md)
- [A request that is still prepared is looked up as expired](bugs/prepared-request-is-called-expired.md)
- [A request's timeout started when the loop read it](bugs/timeout-restarted-when-read.md)
- [A restore exhausted the heap of a follower](bugs/restore-exhausts-a-follower.md)
- [A restore made `client.token` valid after a change of credentials](bugs/restore-revives-client-token.md)
- [A restore made revoked tokens valid again](bugs/restore-revives-revoked-token.md)
- [A result without its comparator missed keys silently](bugs/result-without-comparator-misses-keys.md)
- [A resumed `migrate --again` called every context twice](bugs/resumed-migration-runs-twice.md)
- [A resumed catalog update omitted enrollments, and a removed row went unnoticed](bugs/catalog-update-omits-enrollments.md)
- [A returned array could not be sent back](bugs/returned-array-cannot-be-an-argument.md)
- [A revoked `client.token` read the metrics](bugs/revoked-client-token-reads-metrics.md)
- [A rolling restart on a saturated machine](bugs/rolling-restart-under-saturation.md)
- [A rotation in place was rejected for a cycle that never existed](bugs/false-cycle-in-an-early-flush.md)
- [A saturated link that delivers in bursts leaves outcomes unknown](bugs/bursty-uplink-leaves-outcomes-unknown.md)
- [A search found instances of a restricted subclass](bugs/search-finds-restricted-subclass.md)
- [A second `credentials create` drops hosts and replaces keys](bugs/credentials-rerun-drops-hosts.md)
- [A second `recover` lowers the term](bugs/second-recovery-lowers-the-term.md)
- [A section id with `/`, `;` or `%` broke its buttons](bugs/section-id-breaks-its-button.md)
- [A sequenced result without its comparator missed keys silently](bugs/sequenced-result-without-comparator-misses-keys.md)
- [A service that subscribes could not start while the cluster was down](bugs/subscriber-prevents-start.md)
- [A shard that had recovered was refused as unreachable, without a query](bugs/recovered-shard-is-refused-without-a-query.md)
- [A shard with a reachable leader was said to have no majority](bugs/slow-shard-is-said-to-lack-a-majority.md)
- [A short follow-up exceeded the step limit](bugs/short-calls-exhaust-steps.md)
- [A slow or lossy node keeps leading](bugs/slow-node-keeps-leading.md)
- [A snapshot transfer never ends at a long round trip](bugs/snapshot-restarts-at-long-round-trip.md)
- [A sorted set of contexts loses elements on its way to a Java client](bugs/sorted-contexts-in-result-lose-elements.md)
- [A stalled backup ended a majority](bugs/paused-backup-exhausts-the-heap.md)
- [A static constant of a JDK value class lost its identity](bugs/library-constant-loses-identity.md)
- [A static constant was null](bugs/static-constant-is-null.md)
- [A stopped cluster did not start again after a copy of it had run](bugs/copy-invalidates-original.md)
- [A stored `Range.atLeast` gained an upper bound](bugs/library-singleton-is-stored-as-copy.md)
- [A stored `Ref` key took the class of a static constant](bugs/ref-key-takes-class-of-constant.md)
- [A stored array lost its class](bugs/array-loses-its-class.md)
- [A stored term superseded a replica that was only unreadable](bugs/term-supersedes-unreadable-state.md)
- [A stricter record constructor made stored values unreadable](bugs/stricter-record-rejects-old-values.md)
- [A student who had waited since 0.1.0 could not enroll in the offered seat](bugs/upgraded-waitlist-cannot-take-offer.md)
- [A subscriber on a slow link stopped for good](bugs/slow-subscriber-stops.md)
- [A subscription that was created during its deletion existed on some partitions](bugs/creation-during-deletion-is-partial.md)
- [A superclass constructor could not call the context](bugs/superclass-constructor-calls-context.md)
- [A supplied component changed without a confirmation](bugs/supplied-component-changes.md)
- [A suspected leak for each fault or deployment was not reproduced](bugs/heap-growth-under-faults.md)
- [A test harness gave a node only 10 s to start](bugs/test-harness-times-a-start.md)
- [A test took a client's periodic probes for a wait](bugs/gateway-test-counts-periodic-probes.md)
- [A timer for an unused id vanishes if it was scheduled during an outage](bugs/timer-for-an-unused-id-vanishes.md)
- [A timer waited for an unrelated shard](bugs/timer-on-an-unrelated-shard.md)
- [A timer without a delay became a dead letter when its target was deleted](bugs/zero-delay-timer-outlives-its-target.md)
- [A token could not be revoked during an outage](bugs/revocation-needs-every-shard.md)
- [A torn first frame made a log segment foreign for good](bugs/torn-header-makes-a-segment-foreign.md)
- [A torn frame blocks every start](bugs/torn-frame-blocks-start.md)
- [A truncated jar was deployed](bugs/truncated-jar-is-deployed.md)
- [A typed `Ref` found a context of another class](bugs/typed-ref-finds-other-class.md)
- [A valid follow-up became a dead letter](bugs/late-overrun-makes-a-dead-letter.md)
- [A view of another field was unreadable after `SortedMap` became `NavigableMap`](bugs/narrowed-view-is-unreadable.md)
- [A watch kept an exception whose fields had changed](bugs/watch-misses-exception-fields.md)
- [A watch of a method that was deployed later never got a result](bugs/watch-of-undeployed-method.md)
- [A watch of several shards got 41 to 82 results a second](bugs/watch-of-several-shards-not-coalesced.md)
- [A wiped replica counts as intact after a restart](bugs/restart-hides-an-empty-replica.md)
- [A write erased a removed component inside a stored constant](bugs/write-erases-removed-field-of-constant-part.md)
- [Adding nodes made a refused restore impossible](bugs/growth-during-a-restore.md)
- [After `leaveWaitlist`, an empty course was `COURSE_FULL`](bugs/declined-seat-stays-held.md)
- [After `recover`, contexts in a dropped subtype or component stay owned](bugs/recovery-revives-contexts-in-dropped-values.md)
- [After `recover`, members of a dropped field or class cannot be deleted](bugs/recovery-revives-dropped-edges.md)
- [After a forced recovery, a subscription missed later messages](bugs/recovery-drops-subscriptions.md)
- [After an upgrade, `deploy` refused a constant that holds a `Set.of`](bugs/upgrade-refuses-unchanged-constant.md)
- [An HTTP connection ends without its response](bugs/http-connection-ends-without-response.md)
- [An HTTP endpoint behind a relay cannot load a deployment](bugs/schema-download-at-cut-link.md)
- [An HTTP poll of a large backlog always gave 429](bugs/http-poll-of-large-backlog.md)
- [An HTTP rejection lacked its exception after a deployment](bugs/rejection-without-its-exception.md)
- [An HTTP watch or search of a healthy shard needed shard 0](bugs/http-needs-shard-zero.md)
- [An `Instant` in two fields, a constant `Optional` and a string literal lost their identity](bugs/shared-scalar-loses-identity.md)
- [An added constant field became 0 when it lost `final`](bugs/added-constant-field-becomes-zero.md)
- [An answer to an earlier process made every shard lag for ever](bugs/answer-to-an-earlier-process-stalls-a-shard.md)
- [An appended constant of a sorted key could not be rolled back](bugs/appended-enum-constant-blocks-rollback.md)
- [An application with `case null` no longer loaded](bugs/null-case-fails-verification.md)
- [An application's log lines displaced audit lines](bugs/application-lines-displace-audit-lines.md)
- [An array of records could not be published](bugs/array-of-records-cannot-be-published.md)
- [An attempt lost its own units 16 times, and blocked all others meanwhile](bugs/attempt-loses-its-own-units-again.md)
- [An early spreading hurried itself into an overload](bugs/early-spreading-hurries-itself.md)
- [An edge that was removed in place closed a cycle](bugs/false-cycle-after-removal-in-place.md)
- [An element of a tracked collection was not `==` to itself](bugs/element-is-not-identical-to-itself.md)
- [An element was lost from a list that had just been assigned](bugs/add-to-assigned-list-lost.md)
- [An event across shards survives `recover` in part, and nothing lists it](bugs/partial-events-after-recovery.md)
- [An event commits in part after `recover` has listed the partial ones](bugs/event-commits-after-the-audit.md)
- [An event of one second starved beside five writes a second](bugs/long-run-starves-beside-writes.md)
- [An event was refused as too large from a stale cache](bugs/size-refusal-from-a-stale-cache.md)
- [An event was refused for a limit that it exceeded only on stale state](bugs/limit-refusal-from-stale-state.md)
- [An event's time preceded one that it read from a standing copy](bugs/standing-copy-shows-later-time.md)
- [An exception after a run stopped each next leader](bugs/runtime-exception-stops-each-leader.md)
- [An exception of the JDK loses its class](bugs/jdk-exception-loses-class.md)
- [An exception with a context in a field of an interface lost its class](bugs/context-field-costs-exception-its-class.md)
- [An export during writes held a state that never existed](bugs/export-is-not-one-state.md)
- [An export failed although nothing was written](bugs/export-fails-without-writers.md)
- [An idle node ran out of memory](bugs/census-of-idle-node-exhausts-heap.md)
- [An ignored `getPaid()` dropped the member `isPaid`](bugs/ignored-alias-drops-boolean-member.md)
- [An ignored accessor dropped ordinary members](bugs/ignored-accessor-drops-members.md)
- [An immediate retry runs twice after its client was paused](bugs/retry-after-client-pause-runs-twice.md)
- [An immutable list was rejected as shared](bugs/immutable-list-rejected-as-shared.md)
- [An import into a full cluster neither ended nor reported anything](bugs/import-into-a-full-cluster.md)
- [An import kept the limits of contexts that existed before it](bugs/import-keeps-existing-limits.md)
- [An import that 0.1.0 left in its first phase could not resume](bugs/import-of-the-first-release-cannot-resume.md)
- [An index keeps the contexts of a class that became abstract](bugs/index-keeps-dropped-contexts.md)
- [An index that an earlier release ignored counts as complete](bugs/index-of-upgraded-cluster-is-empty.md)
- [An instance of a dropped class stayed for good](bugs/dropped-instance-is-never-deleted.md)
- [An instance of a dropped class stayed if an old node released it](bugs/old-node-leaves-dropped-instance.md)
- [An older client read a renumbered constant as another one](bugs/older-client-reads-another-constant.md)
- [An older client was rejected after a record gained a component](bugs/uncopyable-argument-of-an-older-client-is-rejected.md)
- [An overload of keyed calls ends unknown](bugs/keyed-overload-ends-unknown.md)
- [An overload of long events gave `unknown`, and blamed a step limit](bugs/worker-threads-starve-the-loops.md)
- [An overload that fed itself](bugs/overload-that-fed-itself.md)
- [An unassigned collection field was `instanceof Iterable`](bugs/unassigned-field-is-iterable.md)
- [An untracked hash map lost its insertion order](bugs/untracked-hash-map-loses-insertion-order.md)
- [An upgrade changed the records whose constructor supplied added components](bugs/upgrade-changes-record-defaults.md)
- [Any token read a stored outcome](bugs/stored-outcome-ignores-token.md)
- [Assigning an unassigned collection stored null](bugs/copied-unassigned-collection-is-null.md)
- [Backup and restore fail on a slow link](bugs/commands-on-slow-link.md)
- [Bulk writes starved an unrelated event that read the time](bugs/bulk-writes-advance-unrelated-times.md)
- [Bytecode of the Eclipse compiler was refused](bugs/discarded-new-expression-is-invalid-bytecode.md)
- [Cancelled timers delayed the other overdue timers by minutes](bugs/cancelled-timers-stall-others.md)
- [Changing a constant changed the values that were stored from it](bugs/changed-constant-changes-stored-values.md)
- [Clients can call a timer's method, and methods of private classes](bugs/clients-call-internal-methods.md)
- [Clients' probes leave slow nodes no time for requests](bugs/probes-starve-slow-nodes.md)
- [Commands on a copy of a local cluster reached the original](bugs/copy-of-local-cluster-controls-original.md)
- [Connections without a token displaced those of clients](bugs/anonymous-connections-displace-clients.md)
- [Contexts that a failed coordinator holds](bugs/contexts-held-by-a-failed-coordinator.md)
- [Contexts that became equal made a stored hash set unreadable](bugs/equal-contexts-make-a-hash-set-unreadable.md)
- [Corrections and fetches above the size of a message](bugs/oversized-corrections-and-fetches.md)
- [Ctrl-C did not end `cluster restart`](bugs/interrupted-restart-continues.md)
- [Damage found at startup raised no alert](bugs/damage-at-startup-raises-no-alert.md)
- [Delayed heartbeats set a restarted node's time back](bugs/first-clock-reading-at-any-delay.md)
- [Deletions that scanned past the limit of an event](bugs/deletions-that-scanned-past-the-limit.md)
- [Disks smaller than the log limit stop a cluster that stores 100 KB](bugs/small-disk-stops-the-cluster.md)
- [Drained nodes become active after a recovery of the metadata group](bugs/drained-nodes-rejoin-after-recovery.md)
- [Each shard retained its last plan](bugs/cursors-retain-large-plans.md)
- [Empty replicas revive an old membership](bugs/empty-replicas-revive-old-membership.md)
- [Equal values had different hash codes](bugs/unstable-hash-codes.md)
- [Events read an outdated copy after `recover`](bugs/stale-copies-after-recovery.md)
- [Events that waited for a shard that they did not need](bugs/events-that-waited-for-unneeded-shards.md)
- [Exclusive events at a stale or unavailable dominator](bugs/exclusive-events-at-a-stale-dominator.md)
- [Follow-ups of one event to one target run against the order of their due times](bugs/follow-ups-out-of-due-order.md)
- [Follow-ups that never ended far from their targets](bugs/follow-ups-far-from-their-targets.md)
- [Follow-ups that waited for space stopped every timer](bugs/waiting-follow-ups-stop-all-timers.md)
- [Gathered contexts of one class name in 256 never returned](bugs/displacements-above-the-last-key.md)
- [General-purpose libraries do not load](bugs/bundled-libraries-are-refused.md)
- [Grants that no leader could recover](bugs/grants-that-cannot-be-recovered.md)
- [HTTP answers late under faults, or on a joining node](bugs/http-answers-late-or-undocumented.md)
- [HTTP rejected an object whose computed set equalled the input](bugs/http-rejects-equal-computed-set.md)
- [HTTP requests of several rounds were late, or failed without a fault](bugs/http-rounds-have-no-common-deadline.md)
- [HTTP results are ambiguous, or are refused as arguments](bugs/http-result-names-ambiguous.md)
- [HTTP turns -0.0 into 0.0](bugs/http-negative-zero.md)
- [Idle connections lock out HTTP and exhaust descriptors](bugs/idle-connections-exhaust-descriptors.md)
- [Idle nodes refused requests at a long round trip](bugs/round-trip-limited-the-rate.md)
- [In a full course, a `swap` took the seat of a waiting student](bugs/swap-overtakes-waitlist.md)
- [Indexes and copies of the application ignored the storage limit](bugs/tables-exempt-from-the-storage-limit.md)
- [Keyed HTTP requests are `unknown` while a deployment removes their method](bugs/removed-method-makes-keyed-requests-unknown.md)
- [Kotlin's `emptyList()` was a `MutableList`](bugs/kotlin-empty-list-is-mutable.md)
- [Kotlin's captured variables and delegates were lost](bugs/kotlin-synthetic-fields-are-lost.md)
- [Large contexts that share a member exhausted the heap of several nodes](bugs/large-owners-exhaust-heap.md)
- [Large reads waited for seconds after a failover](bugs/reads-back-off-after-a-failover.md)
- [Long follow-ups that wait for a silent shard block the others](bugs/stalled-long-follow-ups-block-others.md)
- [Look-ups with a million matches depose leaders](bugs/index-look-up-with-many-matches-stalls-cluster.md)
- [Loops on assumed entries were refused](bugs/loops-on-assumed-entries.md)
- [Moving `@Id` to a stored field replaced its values](bugs/moved-id-annotation-replaces-field.md)
- [Moving a field to an abstract superclass needed a confirmation](bugs/field-moved-to-abstract-class-is-refused.md)
- [Nested collections and keys lost their rules](bugs/nested-collections-lose-their-rules.md)
- [New local nodes got the directories of live ones](bugs/local-node-ids-reused.md)
- [No backup of a recovered cluster could be restored](bugs/backup-after-recovery-cannot-be-restored.md)
- [One cut link refuses half of the events](bugs/cut-link-refuses-events.md)
- [One field that could not be returned zeroed every field of an exception](bugs/one-field-zeroes-an-exception.md)
- [One index look-up limits a report to 500,000 units](bugs/report-with-index-look-up-is-refused.md)
- [One insertion blocks the loop of a large shard](bugs/rehash-blocks-the-loop.md)
- [One large event deposed its leader](bugs/large-commit-deposes-its-leader.md)
- [One long read gets writes of an unrelated context refused](bugs/long-read-gets-unrelated-writes-refused.md)
- [One message to 500 subscriptions ended two of three empty nodes](bugs/one-message-to-many-subscriptions.md)
- [One stack overflow made later events fail](bugs/stack-overflow-poisons-later-events.md)
- [One stored value made `export` write no file](bugs/export-fails-for-stored-value.md)
- [Other clients' CPU load turned a follow-up into a dead letter](bugs/cpu-load-makes-a-dead-letter.md)
- [Outcomes rested on a cached header that the run did not claim](bugs/unclaimed-cached-header.md)
- [Pipelined HTTPS requests get no answer](bugs/pipelined-https-requests-get-no-answer.md)
- [Polling a deque in a loop over it skipped elements](bugs/deque-iteration-ends-early.md)
- [Reading a sorted set dropped a member](bugs/read-drops-sorted-member.md)
- [Reading an indexed final number throws `ClassCastException`](bugs/indexed-final-number-throws-class-cast.md)
- [Reads that exhausted the heap](bugs/uncounted-reads.md)
- [Records that hold plain objects all collided](bugs/records-of-plain-objects-collide.md)
- [Recovering the metadata group deletes a healthy shard](bugs/metadata-recovery-deletes-shard.md)
- [Removing `Comparable` made stored sets unreadable](bugs/removed-comparable-breaks-stored-set.md)
- [Removing a field broke a stored view of it](bugs/removed-field-breaks-its-view.md)
- [Renaming an indexed field breaks a running client](bugs/renamed-indexed-field-breaks-older-client.md)
- [Replacing a field in two steps zeroed a timer's argument](bugs/replaced-field-zeroes-timer.md)
- [Requests and exports saw half a catalog, and a resumed import undid them](bugs/import-is-not-isolated.md)
- [Results that are kept for idempotency keys stop nodes](bugs/retained-results-stop-nodes.md)
- [Retries waited for the common pool](bugs/retries-wait-for-common-pool.md)
- [Reversing a chain of 1,000 contexts was always refused](bugs/chain-reversal-is-quadratic.md)
- [Scalar keys, strings and boxes did not keep their identity](bugs/scalar-key-loses-identity.md)
- [Slow HTTP readers block or stop a node](bugs/slow-http-readers-stop-a-node.md)
- [Snapshots dropped the deletion times, and a restore hung its nodes](bugs/system-keys-above-every-scan.md)
- [Snapshots outgrow the data](bugs/snapshots-follow-a-queue.md)
- [Some keys that 0.1.0 stored could not be read](bugs/released-keys-are-unreadable.md)
- [Some null tests missed an unassigned collection field](bugs/null-tests-miss-unassigned-collection.md)
- [Spread contexts returned, and shares merged, during a peak](bugs/returns-during-a-peak.md)
- [Standing copies that never expired](bugs/standing-copies-that-never-expired.md)
- [Starved nodes depose leaders and leave outcomes unknown](bugs/starved-nodes-depose-leaders.md)
- [Steps of the operator's manual do not work as written](bugs/operator-steps.md)
- [Successive contexts with one id had the same incarnation](bugs/equal-incarnations.md)
- [Suspended timers drained at one a second](bugs/suspended-timers-stop-draining.md)
- [Tens of thousands of owners of one member starved the nodes](bugs/redundant-dominator-refreshes.md)
- [Tests that name a placement no longer compiled](bugs/placement-policy-moved-without-an-upgrade-step.md)
- [The HTTP endpoint at a cut link refuses the other end's shards](bugs/endpoint-at-cut-link.md)
- [The JVM's warnings broke `status --json`](bugs/jvm-warnings-in-json-output.md)
- [The Kubernetes rollout could take a shard's majority](bugs/kubernetes-rollout-takes-a-majority.md)
- [The balancer undid a move before it took effect](bugs/balancer-undoes-move-too-early.md)
- [The boot marker on a disk, or in full shared memory](bugs/boot-marker-storage.md)
- [The build of an index fills the storage](bugs/index-build-fills-storage.md)
- [The check of the promises exempts promised behaviour, and has no partitions](bugs/check-exempts-promises.md)
- [The client fails to start in Spring Boot 3.5](bugs/client-fails-with-older-netty.md)
- [The commit history filled the storage of a cluster without data](bugs/commit-history-fills-storage.md)
- [The days `MTWTF` were imported without Thursday](bugs/repeated-day-letter-drops-a-day.md)
- [The first node of a grown cluster led alone from an old disk](bugs/sole-founder-leads-alone.md)
- [The first use of a currency stalled every event](bugs/first-currency-stalls-all-events.md)
- [The forced recovery of a proposal supersedes its successor](bugs/forced-proposal-supersedes-its-successor.md)
- [The founder of a grown local cluster served alone from an old disk](bugs/grown-local-cluster-splits.md)
- [The health indicator ignored Spring Boot's default switch](bugs/health-indicator-ignores-default-switch.md)
- [The holder of a reserved seat was rejected with `COURSE_FULL`](bugs/newer-offer-takes-held-seat.md)
- [The load generator's dry run sent no event](bugs/dry-run-sends-no-event.md)
- [The look-up of a call that was made before the first connection hung, or expired at once](bugs/look-up-of-unconnected-call.md)
- [The look-up of an unsent keyed request stays unknown](bugs/unsent-keyed-request-stays-unknown.md)
- [The manual omitted a case in which `deploy` asks for confirmation](bugs/confirmation-for-constants-in-results-is-undocumented.md)
- [The repair of an index lists a duplicate twice](bugs/index-repair-lists-duplicate-twice.md)
- [The runtime called methods of a `HashMap` subclass](bugs/runtime-calls-hash-map-subclass.md)
- [The serial checker exceeded its search limit on valid histories](bugs/checker-exceeds-its-search-limit.md)
- [The site hung with six tabs](bugs/site-hangs-with-six-tabs.md)
- [The site showed Spring's default error page](bugs/site-shows-whitelabel-error-page.md)
- [The site showed a reserved seat as free](bugs/reserved-seat-is-shown-as-free.md)
- [The site was wider than a phone](bugs/site-overflows-a-phone.md)
- [The site's test read half of a line](bugs/site-test-reads-half-a-line.md)
- [The status page stays green while its node is paused](bugs/status-page-stays-green.md)
- [The systemd unit did not wait for a synchronized clock](bugs/systemd-does-not-wait-for-the-clock.md)
- [The test kit rejected a library's value that a node stored](bugs/test-kit-misses-library-subtypes.md)
- [The time went back after an assignment of an equal value](bugs/time-goes-back-after-equal-assignment.md)
- [The watches of a failed shard delayed all others](bugs/watches-share-one-queue.md)
- [Three limits differ from the manual](bugs/limits-differ-from-the-manual.md)
- [Timers of deleted contexts filled the storage](bugs/timers-of-deleted-contexts-fill-storage.md)
- [Timers with negative delays ran in the order sent](bugs/negative-delays-ignore-due-order.md)
- [Twenty reads a second of a remote map ended a node](bugs/large-fetch-answers-exhaust-the-heap.md)
- [Two first subscriptions divided a topic's retained messages](bugs/first-subscriptions-divide-retained-messages.md)
- [Two founders of five replicas led alone from old disks](bugs/two-founders-of-five-lead-alone.md)
- [Two old disks of five lost acknowledged writes](bugs/old-disks-vouch-for-each-other.md)
- [Two overlapping deployments never end](bugs/overlapping-deployments-never-end.md)
- [Two refusals gave advice that failed in Kotlin](bugs/advice-cannot-be-followed-in-kotlin.md)
- [Two subscribers worked on one partition after an outage](bugs/subscribers-share-a-partition.md)
- [Two versions of a record's constructor both deduct a discount](bugs/two-idempotent-constructors-both-apply.md)
- [Undos that repeated a long id](bugs/undos-that-repeated-a-long-id.md)
- [Writers at one gate kept yielding to each other](bugs/writers-at-a-gate-take-turns.md)
- [`--drop` applies to every class with the same simple name](bugs/drop-matches-simple-names.md)
- [`--drop` of a method erases a removed field with its name](bugs/drop-of-a-method-erases-a-field.md)
- [`--reuse-stored` accepted a field whose stored subtype was gone](bugs/reused-field-lacks-subtype.md)
- [`--survivor` cannot choose among equally recent replicas](bugs/survivor-among-equal-replicas.md)
- [`==` of a stored list was silently false before any call of `equals`](bugs/unrelated-equals-exempts-a-comparison.md)
- [`@JsonIgnore` hid the wrong field, or none](bugs/jackson-ignore-by-name.md)
- [`change-address` hung on a node with several loops](bugs/change-address-hangs-with-several-loops.md)
- [`change-address` refuses the address of a drained node](bugs/change-address-to-a-former-member.md)
- [`cluster grow` during `cluster restart` lost a node](bugs/launcher-commands-race.md)
- [`cluster start` founded a second cluster after a drain](bugs/drained-founders-found-second-cluster.md)
- [`cluster start` kills the nodes that `recover` needs](bugs/cluster-start-kills-nodes-before-recovery.md)
- [`dead-letters discard -1` stops nodes](bugs/command-for-shard-minus-one.md)
- [`dead-letters retry` reports a failure after it succeeded](bugs/dead-letter-retry-across-leaders.md)
- [`deploy --drop` never finishes for large values](bugs/drop-of-large-values.md)
- [`deploy --drop` of a unit with many contexts never finishes](bugs/drop-of-many-members-in-one-unit.md)
- [`deploy` does not check a timer from before the upgrade](bugs/timer-from-before-the-upgrade.md)
- [`deploy` missed the keys of a set that was declared as `Object`](bugs/keys-of-set-declared-as-object.md)
- [`drain` times out without a cause](bugs/drain-timeout-names-no-cause.md)
- [`export` overwrote the catalog](bugs/export-overwrites-catalog.md)
- [`joinWaitlist` slowed with the length of the queue while the quota was exhausted](bugs/waitlist-offers-and-revokes-every-seat.md)
- [`move context` of a large, busy context missed its deadline](bugs/busy-context-does-not-move.md)
- [`recover` empties a shard whose survivor pauses](bugs/recover-prefers-empty-replica.md)
- [`recover` empties the other replicas before the survivor leads](bugs/recover-empties-replicas-too-early.md)
- [`recover` keeps half of an event](bugs/recovery-from-fuzzy-snapshot.md)
- [`recover` leaves a wrong index](bugs/recovery-leaves-wrong-index.md)
- [`recover` leaves the directory inconsistent](bugs/directory-after-recovery.md)
- [`recover` left a wrong index before the finalization](bugs/recovery-before-finalization-leaves-wrong-index.md)
- [`recover` omits a participant that lost an event together with its coordinator](bugs/participant-that-loses-an-event-with-its-coordinator.md)
- [`removeAll` of a tracked sorted set threw for a list with null](bugs/sorted-remove-all-with-null.md)
- [`removeIf` of a tracked `LinkedList` removed elements that Java keeps](bugs/linked-list-remove-if-reads-list.md)
- [`restore` and `recover` each demand the other](bugs/restore-and-recover-block-each-other.md)
- [`super.toString()` and `super.hashCode()` differed from the inherited methods](bugs/inherited-to-string-and-hash-code.md)
