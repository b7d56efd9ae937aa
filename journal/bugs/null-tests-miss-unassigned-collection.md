# Some null tests miss an unassigned collection field (open)

**Found by** an independent tester. With `List<String> roles;`, `roles == null` is true. But `Objects.equals(roles, null)` is false, `case null` is not taken,
`Optional.map(User::getRoles)` is present, and `Objects.toString(roles, "none")` does not return the default.

**Cause.** The field holds an empty view, and `CollectionHooks.hideUnassigned` is not applied at these operations.

**No fix has been tried.** Initializing the field with `= null` avoids it.

**Test.** `UnassignedCollectionIssueTest`, expected to fail.
