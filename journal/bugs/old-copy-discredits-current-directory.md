# A refused start of an old copy makes the current directory look old

**Found by** a reviewer, from the source, and reproduced in the simulator. Old copies of all directories were started without a reboot, and rightly refused.
The current directories were then put back, and were refused too, permanently: only `recover --accept-data-loss` helped, although nothing was missing.

**Cause.** The old copy continues its log after the boot marker's frame, so that the evidence outlives a reboot. That moved the marker beyond the end of the current directory.

**Fix.** A log that ends before the marker leaves the marker unchanged until it stores something about a replica: a state, an entry or an epoch. Until then the node has promised nothing, so the marker is still true.

**Not changed.** The old copy itself keeps its gap. It does lack acknowledged entries, and a reboot must not hide that.

**Cost.** None.

**Tests.** `DamageTest.currentDirectoryServesAfterARefusedStartOfAnOldCopy`, and `bootMarkerExposesTheFormerDirectoryOnceAnOldCopyIsRecovered` for the opposite mistake.
