# A token could not be revoked during an outage

**Found by** a review of the known limits.

**How it showed.** While one shard was unavailable, `tokens revoke` failed, and the token stayed valid on all others.

**Cause.** A revocation, and the listing before it, were each one event on all shards.

**Fix.** Each shard revokes by itself. For a shard that does not answer, three others store a follow-up that passes their revocations on. The command names such shards and exits with 1, since one may only be cut off and still serve.

**Cost.** It needs cluster version 9. A returning shard admits the token until the follow-up has run.

**Tests.** `RevocationTest`.
