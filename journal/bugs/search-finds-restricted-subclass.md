# A search found instances of a restricted subclass

**Found by** two independent testers.

## How it showed
A token without a role searched the open superclass of a `@RolesAllowed` class, and got its instances. Through a sibling class, the id was in the cursor.

## Cause
Only the class that the query named was checked, and the cursor was the last entry of the unfiltered page.

## Fix
A search skips each entry whose own class the token may not search, before it forms the page and the cursor.

## Cost
The event reads on until the page is full, so a value with very many hidden entries can exceed the limits of a run.

## Tests
`PermissionMatrixTest`, and `IndexTest`, which had asserted the restricted instance.
