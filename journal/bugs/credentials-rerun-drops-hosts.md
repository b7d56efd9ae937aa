# A second `credentials create` drops hosts and replaces keys

**Found by** an earlier review: the run that added a machine wrote a `node.crt` for that machine alone. The rename was not synced either.

**Cause.** Each run wrote a new `node.key` and `node.crt`. It also took a `ca.crt` that was missing, or whose `stat` failed, for a new directory, and
replaced `ca.key`. A client or node whose `stat` of `ca.crt` failed went on without TLS.

**Fix.** The command reads everything before it writes, and refuses files that are incomplete or belong to different CAs. It reissues `node.crt` with the same key, for the union of the hosts, so
one atomic and synced rename is the whole change. Only "no such file" counts as absent.

**Cost.** A rerun does not change the nodes' key. Deleting `node.crt` and `node.key` first does.

**Test.** `CredentialsGeneratorTest`. The sync has no test. `TlsTest.clientRejectsCertificateForAnotherHost` relied on the dropped host, and now deletes the certificate first.
