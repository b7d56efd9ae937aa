# A migration started again after its method had moved

**Found by** two independent testers. A deployment overrode the method or moved it to a superclass. `migrate` then multiplied converted balances again, and exited with 0.

**Cause.** The progress was keyed by the method's id, which hashes the declaring class.

**Fix.** Each event of a migration looks for the progress under every id that the signature has in a supertype or had in an earlier version, and continues the latest pass.
A new key would have hidden the progress of format 8, and new progress from an older node.

**Cost.** One local read for each supertype, in each event of a migration.

**Test.** `ResumedMigrationTest.progressSurvivesAMoveOfTheMethod`.
