# Journal

One file for each key design decision: the problem, the options with their numbers, and what failed.

- [Conflicts per unit, acquisition per context](access-per-context.md)
- [What each optimization gains](admission-and-commit.md)
- [A consistent cut for backups](backup-cut.md)
- [Balancing by a potential function](balancing.md)
- [The baseline, and the distance from it](baseline.md)
- [Benchmark design](benchmark-design.md)
- [Measuring the worst second, and what causes it](honest-measurement.md)
- [Tarantool as a peer, and equal treatment of the peers](peers.md)
- [Importing 400,000 shared students](catalog-import.md)
- [Rewriting and validating application classes](class-rewriting.md)
- [When the client sends, resends and gives up](client-failure-detection.md)
- [Which cluster, which node, which history](cluster-identity.md)
- [The cluster map is a goal, and the controller polls](cluster-map-as-a-goal.md)
- [A review of the whole code base](code-review.md)
- [Removing each safety rule of the commit layer](commit-safety-tests.md)
- [Congested windows, and the deadline on starved nodes](congested-windows.md)
- [MicroRaft or our own Raft](consensus-library.md)
- [The onset of contention, and backlogs after an outage](contention-backlogs.md)
- [CPU per event in the main job](cpu-per-event.md)
- [Long steps on a loop, and garbage per event](loop-steps-and-garbage.md)
- [Damage is not a torn tail](damaged-files.md)
- [Changing the application on a running cluster](deployment.md)
- [Wrong answers at the edges: JSON, ids, placeholders and futures](edge-conversions.md)
- [Inferring escrow from bytecode](escrow-inference.md)
- [The time of an event](event-time.md)
- [Examples and tutorial](examples-and-tutorial.md)
- [Fast failover and idle cost](failure-detection.md)
- [Fault injection on real processes](fault-injection.md)
- [Tests that give one verdict on any machine](deterministic-tests.md)
- [The cost of each feature](feature-costs.md)
- [Follow-ups: order, recipients and scheduling](follow-ups.md)
- [Hostile traffic: collapses in the protocol](hostile-traffic.md)
- [The HTTP endpoint](http-endpoint.md)
- [Truthful answers for idempotency keys](idempotency-keys.md)
- [An independent check of the promises](independent-check.md)
- [JVM options of a node](jvm-options.md)
- [Warm code before the first request](warm-up.md)
- [Large plans in slices](large-plans-in-slices.md)
- [Maintaining levels and dominators](levels-and-dominators.md)
- [A load generator that does not measure itself](load-generator.md)
- [Spreading a hot shard](load-spreading.md)
- [The cost of log syncs](log-syncs.md)
- [Bounding a node's memory](memory-limits.md)
- [Overload was still metastable](metastable-overload.md)
- [Monitoring without a cost per event](monitoring.md)
- [An application from the docs alone](new-user.md)
- [A replica that may have forgotten what it acknowledged](old-disk-rule.md)
- [Measuring on one machine](one-machine-figures.md)
- [The first 40-node runs collapsed](overload-control.md)
- [Where ownership edges are stored, and what a path costs](ownership-edges.md)
- [Committing in one replication round](parallel-commit.md)
- [Warming the caches of an idle cluster](cache-warming.md)
- [Commit notices wait for a piggyback](commit-notices.md)
- [Locking, validating and logging a plan in its bytes](plan-as-bytes.md)
- [The cost of planning an event](planning-cost.md)
- [Which test notices each missing safety rule](replication-safety-tests.md)
- [Rolling restarts under load](rolling-restart.md)
- [The roofline of the main job, and the distance to it](roofline.md)
- [Rows in slabs](rows-in-slabs.md)
- [Applying writes in place, and the cache in rows](apply-and-cache.md)
- [Large values beside the event loop](large-values.md)
- [A client that is never the limit](client-cost.md)
- [Small events run on the event loop](runs-on-the-event-loop.md)
- [Separate machines](separate-machines.md)
- [A shard is a byte store with physical log entries](shard-store.md)
- [The simulator: what it found, and what it failed to find](simulator.md)
- [Tracked collections](tracked-collections.md)
- [Collections that behave as in plain Java](collection-shapes.md)
- [The transport: one buffer and one write per peer](transport.md)
- [Validating plans by value, not by version](validation-by-value.md)
- [The encoding of values](value-encoding.md)
- [Slow links and slow disks](slow-links-and-disks.md)
- [Leaders avoid degraded nodes](degraded-nodes.md)
- [Offers that can be taken](waitlist-offers.md)
- [The identity of stored values, and constructing them once](value-identity.md)
- [Bounding a run's memory and library calls](run-limits.md)
- [Library calls on the event loop, and the features timed again](library-calls.md)
- [Deployments that were accepted, and then misread data](version-compatibility.md)
- [The remaining silent differences of values and versions](remaining-differences.md)
- [One result for every node's time zone rules](time-zone-rules.md)
- [One pacing rule, and the log's I/O](pacing.md)
- [The cost of the transport and of Raft](transport-cost.md)
- [Log syncs through Linux AIO](log-io.md)
- [The worst second, before and after](worst-second.md)
- [Several event loops in a node](loops.md)
- [Checking the rewritten data path](checking-the-data-path.md)
- [A flat footprint, and a cheaper run](flat-footprint.md)
- [An event's cost, against the budget](event-cost.md)
