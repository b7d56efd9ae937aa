# A migration's progress survived the drop of its class

**Found by** an independent tester. After the class was added again, `migrate` reported that it had already called the new instances.

**Cause.** No purge deleted the progress.

**Fix.** The event that finishes a purge deletes the progress of each dropped class whose whole hierarchy is gone.
Any other progress stays, since it may count calls on a remaining subclass. `--again` starts a new pass there.

**Test.** `ResumedMigrationTest.classThatIsDroppedAndAddedAgainHasNoProgress`.
