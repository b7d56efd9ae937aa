# `--drop` applies to every class with the same simple name

**Found by** two independent testers, first as a lead. Confirming a change to one `Account.notes` erased the retained values of another.

**Cause.** Names were compared with display names, which omit the package and the enclosing class.

**Fix.** A name that matches in several classes refuses the deployment, and a name may start with the stored name of its class.

**Test.** `DroppedStateTest.nameThatSeveralClassesShareMustBeQualified`.
