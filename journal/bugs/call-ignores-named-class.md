# A call ran on an instance of another subclass

**Found by** an independent tester.

**How it showed.** `POST Passenger/c1/changeEmail` changed the `Pilot` c1, since both inherit the method. A Java `Ref<Passenger>` did the same.

**Cause.** A call carried only the topmost class, in the context's key, and the method's declaring class.

**Fix.** It also carries the named class where those do not imply it, and the run checks that. A Java client is not told the cluster's version, so `Request` sends the class after the bytes that an earlier node reads.
A shard drops it until the upgrade is finalized. Reusing the hash of the parameter types would have made earlier nodes reject valid calls.

**Cost.** Four bytes and two copies of the payload, for such calls only.

**Tests.** `NamedClassTest`.
