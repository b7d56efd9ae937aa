# Reject the write that would lose a synthetic field

Kotlin keeps captured variables and delegates in synthetic fields, which were [silently omitted](bugs/kotlin-synthetic-fields-are-lost.md). No time was measured for any option.

| option | result |
| --- | --- |
| Store the fields | Not built. `$$delegate_0` and `Booking$assignFare$1` are numbered by position, so an edit would swap or drop stored state, and `@StoredAs` cannot be put on them |
| Refuse the class when it loads | Not built. A stored jar would stop at the upgrade |
| Reject every encoding of the class | The first plan. A run encodes again what it has read, so one damaged element would have rejected every event that reads its list. A Kotlin `object` that delegates also works today, as a constant |
| Reject an encoding only if such a field is not at its default value | Chosen. That is exactly the write that loses state |
| Also refuse, in a new version, every such class that a field admits | A field of type `Any` admits every helper class. So only a declared class and the named subtypes of the application's own types count |

The first version exempted every constant, on the wrong guess that it is always decoded as itself. [A deployment can change or rename it](bugs/kotlin-constant-loses-captured-value.md), so only a singleton is exempt, and a constant that stored state already has.

A context has no encoding of its own, so its construction is rejected instead.

## What stays different

- A field of the placeholder from `asContext` reads as 0 in client code. The JVM cannot intercept a field read, and refusing the class would refuse every context argument with a package-private field. `PlaceholderFieldTest` is expected to fail.
- `toString()` of an array or a lambda has an identity hash code, as on any JVM. The JDK's own collections and formatters call it, so rewriting the application's calls would cover only some uses.
