# A read-only token deleted a subscription

**Found by** two independent testers.

## How it showed
A token with `--read-only --role subscriber` deleted another service's subscription with its backlog.

## Cause
Requests of subscriptions are no events, and their check asked only for the role.

## Fix
`Permissions` refuses a read-only token each request that creates, changes or deletes a subscription. It may still poll and acknowledge an existing one, which is what the role grants.

## Cost
The subscription of a read-only subscriber must be created with another token.

## Tests
`PermissionMatrixTest`.
