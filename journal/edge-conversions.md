# Wrong answers at the edges: JSON, ids, placeholders and futures

## Problem
Tried as a client programmer would, the edges gave wrong answers that the commit protocol never saw. Each was reproduced on a cluster.
[The HTTP endpoint](http-endpoint.md) has the server itself.

## A node converted JSON with a stale application
Of five nodes with one shard, the two without a replica kept the first version for good. A deployment that swapped two parameter
names made their transfers commit reversed.

| option | why not |
| --- | --- |
| Poll for the version, and gate `/ready` on it | Leaves a window, however short the interval |
| Send the JSON to the shard, and convert it in the run | Routing needs the schema anyway, every re-run parses again, and a 400 becomes a stored rejection |
| Read the version before each request | A round trip more, and still a race |
| **Pin the payload to the digest of its application** | Chosen. The run already guards the version unit, so a match is exact, and costs nine bytes |

A refused pin makes the node download the bundle from that shard's leader, and convert again. A 400, a 404, the list of classes and a
look-up send a pin with no invocation first, since a stale node would call a new method missing.

Idempotency keys needed two more rules. A stored outcome is returned before any run, so a stale node would decode a newer result; and a
stored refusal of the pin would end the key for good. The shard therefore checks a keyed pin on arrival, before its table, and stores
nothing. The same early check would be unsafe without a key: the first copy may have committed before the deployment, and the node's
second conversion is a new request. Those take the ordinary path, where the table comes first.

A stored outcome from an earlier version is decoded by the current one, like a stored value. Its bundle has been deleted.

## Objects that skipped their constructor
`{"cents":-1000}` set the field of a class whose constructor forbids it. Building the object on the HTTP thread would run application
code outside any budget, so the bytes carry a tag, and the event builds it as a Java caller would.

- A private constructor is not used: its checks may be in a factory method.
- Matching parameters by type alone reads `{"cents":5}` into `Price(long dollars)` as 500. Such a match counts only if the field then has the input's value.
- A Java client's object has been through its constructor. A second run would escape a string twice, and would refuse a state that a
  mutator or a second constructor reached. Only an immutable class with one constructor is checked again, and keeps the values sent.

The tag makes an HTTP call and a Java call with equal object arguments differ, and so does the order of a JSON object. Sorting
maps in `TreeEncoder` was tried and removed: it changed what the method sees, and the [hash of a keyed call](idempotency-keys.md) ignores both.

## Type variables
Changing `MethodModel` to the resolved types would change the bytes of pending timers, and a Java client knows only the declaration.
`TreeEncoder` instead walks two types: the declared one gives the encoding, and the resolved one the meaning. The search for siblings found
the same fault in `Option<Long>` with a subtype `Some<T>`.

## Scalars
Jackson's coercions are many, and each is a separate switch. A table of the JDK's own parsers replaced them. Three of those are lax too:
`UUID.fromString` pads `1-2-3-4-5`, `Instant.parse` turns a leap second into the second before, and `Double.valueOf` takes `1.5f`.
Parsing fractions as `BigDecimal` had also lost the sign of `-0.0`.

## Unpaired surrogates
Values were CESU-8 already, but ids, idempotency keys and `ByteWriter.writeString` were UTF-8, which writes `?`. CESU-8 for ids would move
every stored id with an emoji to another shard. WTF-8 changes only the strings that were broken. A URL has no such form, so it is refused.

## Contexts in results
A generated subclass throws from every method. A plain getter of the id still works, found by reading its three instructions.
A final class, a final method and a public field cannot be intercepted without an agent. Failing to decode would throw after the commit,
so the client refuses the call before sending it. That breaks programs that returned such a context; the alternative was a silent 0.

## Blocking in a callback
| option | result |
| --- | --- |
| A future whose `join` throws on the network thread | Free, but `allOf` returns a plain future, and a latch still hangs every request |
| One callback thread | The `join` waits for a task that is queued behind it |
| A virtual thread for each callback | Callbacks that were serial would run concurrently |
| **A `ForkJoinPool` of parallelism 1** | Chosen. It is serial, and adds a thread while `join` blocks, up to 256 |

It costs a thread switch for each future, which was not measured. Blocking calls and the load generator complete on the network thread as before.
