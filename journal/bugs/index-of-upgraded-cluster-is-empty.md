# An index that an earlier release ignored counts as complete

**Found by** an independent tester, who deployed `@Indexed` on 174a0edb and then upgraded. A look-up missed an existing context, and a duplicate committed, also after another `deploy`.

**Cause.** A history without epochs was read as one whose indexes all date from the founding.

**Fix.** Such a history says that it has no indexes, and keeps that when it is rewritten. Its indexes are incomplete until `deploy` or `upgrade finalize` has built them.
If version 7 or 8 has since rewritten the history, nothing tells the index from a right one. It serves until `upgrade finalize` repairs it, as it does every index of those versions.

**Wrong guess.** `status --check` first failed for such an index before the finalization. A script that waits for that check then never reached the command that repairs it, so until then `status` only mentions it.

**Cost.** `upgrade finalize`, and the `restore` of an older backup, read every entry and every indexed context once.

**Tests.** `IndexDeploymentTest.indexThatAnEarlierReleaseIgnoredIsIncompleteUntilItIsBuilt` and `indexOfAnEarlierReleaseServesAndIsRepairedInPlace`.
