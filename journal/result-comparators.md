# A result keeps the JDK's comparators

## Problem
A `TreeMap` with `CASE_INSENSITIVE_ORDER`, returned as `Map`, reached the client as a `LinkedHashMap`, so `get("ada")` missed `Ada` there and found it on the node.
The manual said so, but the program got a wrong answer without an error. The same map kept its comparator if the result was declared `Object`.

## Rule
**`ContainerCodec` sends every comparator that it can store, unless the keys can hold contexts.** A client's placeholders have no state to compare.

| option | why not |
| --- | --- |
| reject every other comparator | It breaks `Set<Task>` results sorted by `comparing(...)`, which are common and mostly iterated. They stay a documented copy in the same order |
| send the application's comparators | They are lambdas, which may capture contexts, and the client may have another version |
| only for scalar keys, as results declared `Object` did | A set of records in reverse order would still lose it. The natural order already runs their `compareTo` in the client |

The shape prefix is that of stored values, which earlier clients and the HTTP endpoint already read.

## Cost
- 6 or more bytes for each such container. The client sorts the keys again.
- As in Java, `get(null)` on such a result now throws unless the comparator accepts null.
- 27 lines added and 20 removed, including the second place that wrote a comparator. No time was measured.

A `descendingMap()` can now be returned as a `NavigableMap`, which was rejected. See `ResultComparatorTest`.
