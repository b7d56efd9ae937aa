# `change-address` refuses the address of a drained node

**Found by** an independent tester, who gave a replacement node the address of the node that it had replaced: "two of the replicas share a process".

**Cause.** Collisions were checked against the newest map, but the change also applies to the earlier maps, memberships and votes in the log, which name both nodes.

**Fix.** In those, the former member gets an address that the change vacates. The mapping is thus a permutation, and no two addresses become one.

**Test.** `AddressChangeTest`.
