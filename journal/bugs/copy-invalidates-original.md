# A stopped cluster did not start again after a copy of it had run

**Found by** an independent tester, who copied a stopped local cluster, wrote to the copy, stopped it, and started the original. Every group reported damage, also after a reboot.

**Cause.** A boot marker was named by the address alone, and a copy has the same log id. The copy's markers were ahead of the original's logs, which passed for lost writes on all nodes.

**Fix.** A marker records the real path of its directory, and another directory discards it, as a reboot would.

**Rejected.** A marker for each path: a node that went back to an earlier directory would find its old marker, and vote at once.

**Cost.** Starting every node on old copies at other paths is no longer detected without a reboot. Copies that are put back at the same paths still are.

**Test.** `BootMarkerTest.markerIsValidOnlyForTheDirectoryThatRanLast`.
