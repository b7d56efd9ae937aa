# A restore made `client.token` valid after a change of credentials

**Found by** an independent tester, in [an earlier fix](restore-revives-revoked-token.md).

**How it showed.** `client.token` was revoked, the credentials were replaced, and a later backup was restored under those credentials. The token got 403 before the backup, and committed after the restore.

**Cause.** A restore skipped a revocation that was recorded under other credentials, though a running cluster keeps it through a change of credentials.

**Fix.** The record of the credentials is deleted, and a restore always keeps the revocation. Recording them at the backup would have failed for a change between the backup and the restore.

**Cost.** Under new credentials the operator runs `tokens reinstate-client` if the token is needed, as `restore` advises.

**Tests.** `TokensIT` and `RevocationTest`.
