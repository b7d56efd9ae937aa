# 64-bit hashes for idempotency keys, and the order of a linked set

Supersedes the cost in [a keyed request across a deployment](bugs/keyed-request-misreported-across-deployment.md), and "the hash ignores the order of a set or map" in
[truthful answers for idempotency keys](idempotency-keys.md).

## Problem
A key that is reused for another call must be rejected. Two kinds of call got the first call's outcome instead.

- The fingerprint had 24 bits for the call, 24 for its HTTP text and 16 for the result type. A search over the targets `account-N` found two equal fingerprints after 4,838 tries.
- `f(LinkedHashSet[a, b])` and `f(LinkedHashSet[b, a])` had one hash, although the method declares that it depends on the order.

## Rule
Each of the three hashes has 64 bits of SHA-256. The order of a set or map counts if its declared type is sequenced and not sorted.

| option | verdict |
| --- | --- |
| Store the whole call with its outcome | Exact, but up to 4 MiB for each key, and the id of a look-up would have to hold it too |
| Derive the old 64 bits from the new 192 | Saves 8 bytes. The old call hash ignores every order, so calls that differ only in order would be left with 40 bits |
| Keep the old 64 bits, and append the three hashes | Chosen. An old outcome or id is a prefix of a new one, so nothing is migrated, and either side may be old |
| Count the order of every linked set or map that is sent | One line. But JSON for a `Set` has no order, so a Java call with a `LinkedHashSet` and its repetition over HTTP would differ |
| A new tag for a container with a declared order | Every traversal of encoded values would need it |
| A flag in the shape that may precede any container | Chosen. Every decoder already accepts a shape, and only the fingerprint reads the flag |

The shard that stores an outcome has no classes, so the caller sends the hash of its result type, and marks the declared order. A parameter of a type variable has no declared order.
The id of an HTTP look-up names the result type too, with or without a key. It had 16 bits of its hash, and now has 32.

## Cost
- A keyed outcome and a keyed request id have 24 more bytes. A keyed Java call and every HTTP call have 9 more, a version pin 4, and an argument with a declared order 5.
- The arguments of a keyed call are canonicalized and hashed twice, the second time for the old hash. That was not timed.
- A Java call without a key has no more bytes, unless it has such an argument.
- A caller that rebuilds a `LinkedHashMap` argument in another order for a repetition now gets `IdempotencyKeyException`.
- 278 lines of the product were added, and 102 removed.

**Tests.** `CallFingerprintTest` has the colliding pair, and an id that the previous build computed. `IdempotencyKeyTest.orderDistinguishesCallsIfTheDeclaredTypeHasOne`, `EventRoutesTest.declaredOrderDistinguishesCalls`.
