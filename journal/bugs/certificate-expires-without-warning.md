# A certificate expires without warning

**Found by** an earlier review: new connections failed, and nothing had announced it. In the same review, a node with another `client.token` made requests
fail as `no majority` while `status --check` passed.

**Cause.** A node checked its certificate only when it started, and the handshake between nodes covered only `node.token`.

**Fix.** A gauge has the remaining time of `node.crt` and `ca.crt`. Under 30 days the node warns daily and `status --check` fails. The CA expired on the same day as
the first node certificate and could not be renewed, so `credentials create` now renews it, with its key, subject and serial number. Nodes sign the handshake with all three tokens, so one with
another token cannot join, and says why.

`/ready` does not change: a probe that verifies the certificate fails by itself.

**Tests.** `CertificateExpiryIT`, `CredentialsGeneratorTest.rerunRenewsAnExpiringAuthorityAndEitherVersionVerifiesEitherNodeCertificate`, `TlsTest.rejectsNodeWhoseClientTokenNoClientHas`.
