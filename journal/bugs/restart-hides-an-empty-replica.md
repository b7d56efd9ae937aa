# A wiped replica counts as intact after a restart

**Found by** a reviewer, from the source, and reproduced in the simulator. A leader was paused while the other two elected another and committed. Both were then wiped,
received the log of the deposed leader, and were restarted. The group elected a leader without the commits, and without `--accept-data-loss`.
With one wiped replica and one down, `recover --disks-intact` accepted the wiped one.

**Cause.** That a replica had started empty was known only in memory. After a restart, any entry made it pass for one that had merely rebooted.
A replica that a forced recovery had emptied needed no restart for that.

**Fix.** The state record distinguishes empty from unverified, and a replica stays empty until it is verified.

**A mistake of the first version.** Damage to the frame with a sole node's verification left it empty, which `SoleNodeDamageTest` showed. A new leader now repeats its state record.

**Cost.** That record in each term. An empty replica of five awaits every member after a restart too.

**Tests.** `RecoveryTest.entriesOfADeposedLeaderAndARestartDoNotHideAnEmptyMajority` and `wipedReplicaWithTheEntriesOfADeposedLeaderCannotBeDeclaredIntact`.
