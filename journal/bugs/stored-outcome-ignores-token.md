# Any token read a stored outcome

**Found by** a review of the known limits, and an independent tester.

## How it showed
A token without the role, or a revoked one, repeated a restricted call's idempotency key or looked up its id, and got the result. Queued events also ran up to 0.9 s after `revoke` had returned.

## Cause
Roles were checked only in a run, and the revocation only for a request without an outcome, before the admission queue.

## Fix
An outcome is stored with the roles that its method required, and each copy's token is checked when the copy is answered. A request that has waited is checked again when it starts.
From version 9, a forbidden call does not bind its key, which another call could then not use.
A look-up and a revoked token get `expired`, not a refusal, since that would deny an effect. [The decision](../access-rules.md) has the options.

## Cost
The roles' names in each outcome of a restricted method, after the fields that format 8 reads. One more read of a unit for a queued request.

## Tests
`PermissionMatrixTest`.
