# An ignored `getPaid()` dropped the member `isPaid`

**Found by** an independent tester of the [repair of ignored accessors](ignored-accessor-drops-members.md), which had caused it. With `ignoreUnknown`, the argument committed null.

**Cause.** A field `isPaid` was taken for Jackson's property `paid` even if `getIsPaid`, `setIsPaid` or a record's component makes it the property `isPaid`.

**Fix.** Those three keep the field a property of its own. It has no cost.

**Test.** `JacksonAnnotationsTest.ignoredAliasOfABooleanPropertyHidesNothing`.
