# `--drop` of a method erases a removed field with its name

**Found by** an independent tester, by reading. The simulator confirmed that the deployment was accepted.

**Cause.** `--drop Account.remind` named both the scheduled method and a field that an earlier deployment had removed, whose values were retained.

**Fix.** Such a name is refused as ambiguous, and `Account.remind()` names only the method.

**Rejected.** Applying the name only to the change that needs confirmation: a repetition of the same command would then erase the field.

**Test.** `DroppedStateTest.nameThatAMethodSharesWithARemovedFieldMustSayWhichItDrops`.
