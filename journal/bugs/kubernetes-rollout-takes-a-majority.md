# The Kubernetes rollout could take a shard's majority

**Found by** a review of the manifest against the StatefulSet controller's source.

**Cause.** With parallel pods, a rolling update deletes the highest pod even while another is down, and ignores the disruption budget. Also, the startup probe timed out after 1 s although `/health` may take 5 s, and the only Service included pods that are not ready.

**Fix.** The strategy is `OnDelete`, with a documented restart that runs `upgrade wait` before each pod. The probe waits 6 s, and the Service `api` has only ready pods. The CPU limit stays, because the node sizes its loops by it; the manual says how to avoid throttling.

**Test.** None: the manifest was parsed, and not run on Kubernetes.
