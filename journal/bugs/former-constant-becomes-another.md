# A stored constant becomes another one two deployments later

Its deployment rule is superseded by [lost identity](../lost-identity.md).

**Found by** an independent tester. A version added `HIGH = new Level(2)`, and was rolled back. The next added `MEDIUM = new Level(2)`. No deployment needed confirmation, and a stored `HIGH` was `== MEDIUM`.
Renumbering `HIGH` in a version of its own did the same.

**Cause.** The [check](renumbered-constant-becomes-another.md) knew only the running version's constants, although the values of earlier ones stay stored.

**Fix.** The descriptor keeps each constant whose content no current one has. Giving that content to another name needs confirmation. Restoring the constant does not.

**Cost.** Two names and a hash for each such constant. A descriptor that has any is written in format 3; all others keep format 2. Constants that were removed before this fix are unknown.

**Test.** `ChangedConstantsTest.contentOfAnEarlierVersionsConstantNeedsConfirmation`.
