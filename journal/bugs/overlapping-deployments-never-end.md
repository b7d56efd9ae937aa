# Two overlapping deployments never end

**Found by** an independent tester: a second `deploy` while the first erased a field of 200,000 contexts. Neither ended within 120 s.

**Cause.** A leader kept the progress of one pass for each shard. Each command replaced the other's once a second, so both began again with the first context.

**Fix.** Progress is kept for each pass. A later command discards what no command has continued for a minute.

**Cost.** Overlapping deployments of different versions each visit every context.

**Wrong guess.** The first test slowed the disks, and passed without the fix: revisiting an erased context writes nothing.

**Test.** `OverlappingDeploymentsTest`.
