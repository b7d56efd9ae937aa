# `@JsonIgnore` hid the wrong field, or none

**Found by** an independent tester, and a comparison with Jackson 2.18.

**How it showed.** `@JsonIgnore long id` also hid `@JsonProperty("id") String publicId`, so an argument's `id` committed as null. `@JsonIgnore getPassword()` did not hide the private `passwordHash`.
An ignored getter with `@JsonProperty` on the setter hid the field from arguments too.

**Cause.** One set held the names of fields and of members, and an annotation without a field of its name was dropped.

**Fix.** `IgnoredFields` keeps the two apart. An ignored getter hides the field behind it; [a later fix](ignored-accessor-drops-members.md) narrowed that rule.
`@JsonProperty` on one accessor keeps its direction, except on a getter that computes its result, since that may mask the field.

**Tests.** `JacksonAnnotationsTest`.
