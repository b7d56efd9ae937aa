# A JSON argument bypassed its class's setter

**Found by** an independent tester.

**How it showed.** `withdraw({"amount": -500})` committed although `setAmount(Long)` throws for that value. With a private `isActive` and `setActive`, every `true` was rejected.

**Cause.** Only `set` with the field's name and exact type, in the field's own class, counted as a setter. Without one, a field that is not private was assigned.

**Fix.** A setter may be in any class of the hierarchy, take the boxed type or a supertype, and omit the field's `is`. A field whose only setter takes another type is not assigned, unless a Java caller could assign it too.

**Cost.** Input for such a field is rejected.

**Tests.** `JsonSettersTest`.
