# A revoked `client.token` read the metrics

**Found by** an independent tester.

**How it showed.** `/metrics` answered it with 200 after `tokens revoke client`.

**Cause.** Only shards check revocations, and the route asks none, so that it works in an outage.

**Fix.** The route refuses that token if one of the node's own replicas stores its revocation.

**Cost.** A scraper that uses a revoked `client.token` needs `metrics.token`. A node without a replica still answers.

**Tests.** `TokensIT`.
