# The identity of stored values, and constructing them once

## Problem

Programs that load gave other results than plain Java, found by running the same class both ways:

- `items.remove(items.get(0))` removed nothing, since each read decoded a new object of a class without `equals`.
- `state.equals(State.CLOSED)` was false in the next event, and `players.indexOf(current)` was -1.
- A record whose constructor escapes a string escaped it once more at every read. With a list among its
  components, the read also wrote the result.
- An overridden `getMessage` ran on the node and again on the client: `E42: E42: bad`.

Immutable records and strings are the hot path, and could get neither slower nor larger.

## Identity

Only the last option was built. The others were ruled out by argument.

| option | why not |
| --- | --- |
| Refuse classes without `equals` | Released programs use them, and most never compare them |
| Treat objects with equal content as one | Two players of one name become one key of a `HashMap`, which loses an entry |
| Store an id in every object | About 14 bytes each, and objects that are already stored have none |
| Derive the id from the location | A list moves its entries without decoding them, and the next object at that position inherits the id |
| **Store an id once an object is in two locations** | |

An object in one location needs only to be decoded once a run, as mutable values already were. The flush
that looks for aliased mutable objects also finds a shared immutable one, gives it a random id and runs
again. Old data is just the case without an id. The price is one write to the source location when an object is first shared.

A static constant is stored with a hash of its path *and* its content, and is decoded as the constant only
while the content matches. With the name alone, as for enums, a version that changes `DEFAULT_RATE` from 5 to 7
would change every stored rate. Old values without an id are not matched by content, for the reason in the second row.

Records need identity only under `==`. The instrumenter infers the operand types of each `==`, ignores
`this == other` in an `equals` that casts, and marks the classes that fit both operands. One comparison of two `Object`s marks all.

An id in a follow-up's arguments was first dropped: an object with final fields can hold a mutable list, and its snapshot
in the arguments would replace the newer stored object. [Objects without a mutable part](remaining-differences.md) got one later.

## Constructors

The first plan was never to run a constructor for stored bytes. Two things in released programs depend on it running:

- `country = country == null ? "US" : country` supplies a component that a later version added.
- `tags = List.copyOf(tags)` makes the list unmodifiable again. Without it, old data decodes to an `ArrayList`, and sharing the record is rejected.

So the instrumenter lists the components that the constructor assigns. A record with none keeps its bytes and
uses a generated raw constructor. One with some gets its own tag, and those components are written even when they are
defaults, so absence means an older version. Only then, or without the tag, does the constructor run, and its result is used only for absent or equal components.

A Java client's argument has been constructed once, but possibly by an older class. The node runs the
constructor twice: if the second pass changes nothing, the first was a normalization and is kept. Otherwise the
sent value is. An older client that lacks an escaping constructor therefore stores unescaped text; nothing in the bytes tells it from a current one.
Later, [a hash of the constructor](bugs/record-constructor-applied-twice.md) limited this rule to clients with other code.
A modification in place is [detected by a snapshot](remaining-differences.md).

A client's classes are not rewritten, and reflection refuses to assign a record's fields. When the
constructor would change a result, the client assigns them through a lookup from `ReflectionFactory`. The same
factory builds a `ZonedDateTime` with an offset that the node's rules do not have. Both depend on private constructors of the JDK, so both are
initialized only when needed, and `DecodingTest` covers them.

Old bytes need not encode to themselves. Before a changed encoding is written, the stored bytes are decoded and
encoded again for comparison. That costs a modified mutable value one more decoding and encoding.

## Cost

A record of a string, an `int` and a `boolean` has 21 bytes before and after. Thread CPU time, best of 8 rounds of 2 million, five
alternating processes on a busy 32-core machine:

| | decode | allocated | encode | allocated |
| --- | --- | --- | --- | --- |
| 0.1.0 | 65 to 111 ns | 160 to 176 B | 95 to 142 ns | 208 B |
| after | 65 to 87 ns | 168 B | 104 to 141 ns | 216 B |

Other processes of 0.1.0 reached 51 ns and 104 B where escape analysis removed the reader. The first version copied the
components to append the raw constructor's marker, for 32 B more.

## Rejections that the code cannot catch

`catch (IllegalStateException e)` around a runtime refusal committed an event with a result that plain Java never gives. The hook
before every handler rethrows such an exception. Making `OwnershipException` and `DuplicateContextException` uncatchable too would
break programs that recover from them as documented. Rejecting at the first general handler would break `finally` and try-with-resources
between the throw and the `catch`. So every handler runs, and the event commits only if the last one named the class.
