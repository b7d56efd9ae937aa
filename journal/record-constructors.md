# Decoding never changes a component that is present

Supersedes the hash of a constructor's bytecode ([overrides](bugs/constructor-hash-ignores-overrides.md), [components](bugs/constructor-hash-ignores-components.md)),
the analysis of [conversions](bugs/copying-constructor-counts-as-converting.md), and the [comparison by `equals`](bugs/equal-copy-replaces-record-component.md).

## The problem

A record from a Java client has passed the client's constructor. The node must run its own to validate it, and that run can change it again. Three mechanisms decided what to keep:
a hash of the constructor's reachable bytecode, patterns that told a normalization from a conversion, and a comparison by `equals`. Five reported bugs came from them, two of which were caused by the fix of another.
Two wrong answers remained:

- A constructor that replaced a set element with an equal one was applied twice, so `a!` became `a!!`.
- A constructor that reversed a `LinkedHashSet` or `LinkedHashMap` was applied twice, in an argument and again in a result. Nobody had reported this one. It follows from `Set.equals`, which ignores the order.

## The rule

The node accepts the argument as it was sent if its run changes no encoding, or changes the same as a second run in the client. Otherwise it rejects the event.
`ComponentChanges` is the one comparison, for the client's second run, the node's run, and the completion of a stored record or a result. It keeps the order of linked and sorted collections.
The hash of the changes has 62 bits; it had 29.

| option | result |
| --- | --- |
| Pair set elements by hash in the comparison by `equals` | Not built. It misses the order, and the next difference that `equals` ignores |
| Never run the constructor on the node | Not built. An older client would bypass a new validation |
| Compare the raw encodings | Not built. The client's copies lose a container's class, so `new ArrayDeque<>(queue)` would count as a change on one side only |
| The existing canonical form, which sorts every set | Ran. Two of the three cases of `reorderingOfASetOrMapIsAppliedOnce` fail |
| Probe every record | The first prototype. See the sizes below |
| **Probe a record unless its constructor only assigns its parameters** | Chosen |

A probed record carries its probe result, and lists the components that it omits as defaults, since the node must not supply those. The table has the encoded size of one record with a six-character id, an `int` and two defaults, in a list of 1,000:

| constructor | bytes |
| --- | --- |
| none | 21 |
| validates | 47 |
| converts | 55 |

Probing every record would more than double such a bulk argument, which has a limit of 4 MB. So one look at bytecode remains: an exact match of `super()` and `this.name = name` for each parameter.
No code of the client has touched such a record, so the node's constructor is the first to run, as for HTTP. That also keeps the most common upgrade working, in which a plain record gains its first constructor.

## What it costs

- An older client is rejected if its argument needs a normalization that a deployment has added to an existing constructor. Five accepted cases became such rejections. An argument that is already normal passes.
- A constructor whose result depends on the JVM is rejected, even with one jar on both sides. Two accepted cases became that. The message names the component and both causes.
- The explanation "rejects its own output" now follows from the client's second run throwing the same message. It therefore also wraps the exception for an object that is invalid for another reason, such as a list that was cleared after construction.
- A constructor that copies a collection costs two more encodings of that component on the node. A component that stays the same object costs none. Neither was timed.

Stored bytes do not change. `ConstructorHash`, `ConversionAnalysis` and `ComponentCode` are gone. In all, 730 lines were removed and 308 added.

## A wrong guess

I expected `Collections.unmodifiableSet(new HashSet<>(tags))` to reject a current client, since a wrapper would hide that its order is arbitrary. The client unwraps it as the node does.
`copyingConstructorAcceptsACurrentClient` now checks 15 ways to copy a set or map.

**Tests.** `ClientCopiesTest`, `ChangedComponentCodeTest`, `CompletedRecordPurgeTest` and `FormattingConstructorTest`, in the simulator.
