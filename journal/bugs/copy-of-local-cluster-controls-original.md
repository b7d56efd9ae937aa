# Commands on a copy of a local cluster reached the original

**Found by** an independent tester: `cluster start --data COPY --app new.jar` exited with 0, and had deployed the jar to the running original.

**Cause.** The copy has the same ports, tokens and cluster id. Its nodes failed to bind, but the readiness probe had already accepted the original's answers.
Reading the code showed a sibling: a copy of a running cluster also has its process ids, so `cluster stop` on it would kill the original.

**Fix.** A node reports its process id as a gauge, and the probe accepts only the process that it launched. Process ids count only if the descriptor was written
for this directory.

**Rejected.** Testing that the ports are free before the launch: a killed process keeps its port for a moment, and the original could start after the test.

**Cost.** None.

**Test.** `LocalClusterIT.copyOfARunningClusterNeitherUsesNorStopsTheOriginal`.
