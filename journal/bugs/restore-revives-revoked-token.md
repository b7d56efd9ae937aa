# A restore made revoked tokens valid again

**Found by** two independent testers.

**How it showed.** A backup from before two revocations was restored under the same credentials, and both tokens committed. Under new credentials, the new cluster's own tokens were erased, and its `client.token` could be revoked.

**Cause.** A restore replaced the cluster's list of tokens with the backup's.

**Fix.** The cluster keeps its list. A backup's revocation of `client.token` is added. `restore` prints the commands that replace the backup's named tokens.

**Cost.** Services need new named tokens after a restore.

**Tests.** `RevocationTest`, and `StoredGrowthTest`, which had asserted the restored token.
