# Changing the application on a running cluster

## Problem

A run uses one class loader, so one event cannot mix two versions by itself. The danger is between
events: a node with old code reads what a node with new code wrote, such as a new enum constant, or
rewrites a record and drops its new component. Restarting one node with another jar has the same effect.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Restart the nodes in turn | Both versions run for minutes, so every change must be compatible in both directions |
| The version in the cluster map | Nodes learn a map at different times, so it needs a fence of its own, with its own recovery |
| The version in every prepare, checked by participants | Does not order two events that run on one shard each |
| The version as a unit on every shard | Chosen |

Every event reads its coordinator's version unit, and one event writes them all. Strict serializability
then gives the order, and the commit protocol did not change. The cost is one local shared claim per
event, and a deployment needs every shard. The code is staged shard by shard beforehand, which also
loads it on each leader, so that the switch holds the units only for its two rounds. If the switch's
coordinator loses its majority between those rounds, every prepared shard refuses until it returns.

Only the classes that contexts use are stored, so a jar that bundles a client library stays small, and
rebuilding a jar with new timestamps is no new version.

**Founding.** The first idea was that a shard with no version runs each node's own jar. Founders with
different jars would then mix versions unnoticed. Now shard 0 installs its leader's jar, the other
shards copy from shard 0, and no event runs on a shard before that.

## The compatibility check

- A rename without `@StoredAs` is indistinguishable from one removal and one addition. Refusing only
  when their types match would let `Set<String> names` become an empty `List<String> nameList`. So every
  such pair is refused until the operator names the dropped field.
- Comparing with the previous version alone is not enough. Removed fields keep their units, so version 3
  could read version 1's bytes as another type. The descriptor keeps removed members.
- Adding `final` looks harmless and is not: final fields are read from caches without validation, and a
  cache may hold a value from before the last assignment. Clearing all caches at the switch would allow
  it. That was not built.

## Evidence

- The simulator deploys under load and random faults on 5 nodes. 2,000 seeds pass, and the suite runs 60.
- With the guard of the version claim removed, 3 of those 60 seeds fail. The ones inspected ran version 1
  after version 2 was acknowledged.
- The test's first fault generator failed 28 of 2,000 seeds. Those inspected failed on progress, and the
  one traced had lost one node permanently and another's unsynced data in the same shard, which refuses
  by design. Each seed now draws one of those two kinds of fault, and all 28 pass. That
  left the combination's safety untested, so a second test draws all faults and restarts the lost node
  at the end. 400 seeds pass, and the suite runs 60.
- One run on 5 real nodes, `opening` at scale 0.05 and 2,000 requests/s, on a 32-core machine with a load
  average near 80: the command took 5.0 s, nothing was refused, and the history passed the checker. The
  slowest request took 194 ms, during the deployment, against 12 to 68 ms in the other seconds.
