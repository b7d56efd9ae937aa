# `deploy` does not check a timer from before the upgrade

**Found by** an independent tester: a change to the method of a timer that 7e05279 had scheduled was accepted.

**Cause.** Format 1 does not record which methods an application schedules, so they were derived from the running version's bytecode. That misses a timer
of an earlier version.

**Fix.** Unless the running version is the first, each of its methods counts as a possible target.

**Cost.** Such a cluster needs `--drop` to remove, or to change the parameters of, any method that it had at the upgrade.

**Test.** `SchemaDescriptorTest.timerOfAVersionBeforeTheUpgradeIsChecked`.
