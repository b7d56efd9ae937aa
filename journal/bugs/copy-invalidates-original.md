# A stopped cluster did not start again after a copy of it had run

**Found by** an independent tester, who copied a stopped local cluster, wrote to the copy, stopped it, and started the original. Every group reported damage, also after a reboot.

**Cause.** A boot marker was named by the address alone, and a copy has the same log id. The copy's markers were ahead of the original's logs, which passed for lost writes on all nodes.

**Fix.** A marker lists the directories that have run at its address. One that returns after another has run discards it, as a reboot would.

**A failed attempt.** The first fix discarded the marker for every other directory. An old copy at a new path was then no longer detected,
which `FileDiskTest.keepsMarkerWhenDataDirectoryIsReplaced` showed in the next full test run. That test is unchanged.

**Rejected.** A marker for each path: a node that went back to an earlier directory would find its old marker, and vote at once.

**Cost.** If every node moves to a copy, and later back to its outdated original, nothing detects that. It cannot be told from the tester's steps.

**Test.** `BootMarkerTest.directoryThatReturnsAfterItsCopyHasNoMarker`.
