# Moving a field to an abstract superclass needed a confirmation

**Found by** the [model of changing classes](../model-of-changing-classes.md). `deploy` said that the moved field "was added with an initial value", and asked for `--drop`.
After a rollback, the same move asked for `--reuse-stored`. The manual calls the move compatible, and every instance had the field throughout.

**Cause.** The check compared the members of an abstract context class as if it had instances.

**Fix.** Only concrete classes are compared, each with the members that it inherits. A subclass that lacked the field still needs the confirmation.

**Cost.** None.

**Tests.** `MovedFieldTest`, and `ChangingClassesModelTest`.
