# A deployment changed the messages in a backlog

**Found by** an independent tester. An amount of 250 was delivered as 1.235e-321 after `long` became `double`. Removing the last `publish` of a record made its backlog unreadable.

**Cause.** The descriptor had no published class.

**Fix.** `MessageSurvey` finds the published types, and `QueuedValues` keeps every version of their classes. An incompatible change needs `--drop messages`.

**Cost.** A value that is published as `Object` or as a collection counts as any class of the application, which asks for needless confirmations.

**Tests.** `QueuedValuesTest`, and `UpgradedDescriptorTest` for a descriptor of version 8.
