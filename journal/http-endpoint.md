# The HTTP endpoint

## Problem
Any language should be able to call any public method. That must not slow the event loop or a node's start,
and no input may choose a class to instantiate. The options were compared by design, not by measurement.

## JSON to values
The first plan was Jackson data binding to the application's classes, followed by the ordinary codecs. That
runs record constructors and `hashCode` methods on an HTTP thread, outside any event's step budget, and needs
placeholder objects for contexts. Instead `TreeEncoder` and `TreeDecoder` follow the declared types and convert
between a JSON tree and stored bytes directly. Application code runs only inside the event. Jackson parses the
text and converts JDK scalars, and only a string may become a date: its default reads `20270108` as a day number.

## The server
Netty's HTTP codec on the node's loop would let a 4 MiB body delay heartbeats. The JDK's server on virtual
threads adds no dependency, and its handlers can block. The node then acts as an ordinary client of its own
cluster, over a connection that the first request opens. That costs a hop, and reuses the client's retries and
its rules for `refused` and `unknown` unchanged.

## Request ids
A stored outcome has the result's bytes and not its type. The id that HTTP returns therefore has the method's id
appended, so that a look-up can decode the result and the log needs no further field.

## From the JDK's server to Netty
The JDK's server takes the end of the stream for the end of the headers. A request that was cut before its `Idempotency-Key` ran without
it, and the retry ran again. A handler cannot see that, so the server had to go. Netty's codec runs on a thread of its own, which keeps
the first objection to it answered, and handlers still block on virtual threads.

Reading Netty's defaults against a heap of 160 MiB found what else a client could grow. These sizes are estimates, not measurements.

| what | the obvious way | instead |
| --- | --- | --- |
| pipelining | `FlowControlHandler` queues all of a read: 900 parsed requests a connection | The decoder pauses. It also has to swallow `channelReadComplete`, where Netty reads on by itself |
| headers | 16 KiB holds 4,000 of them, at over 100 bytes each | At most 100 |
| connections | Refusing the 1,025th locks out health checks | The least recently active one without a running request is closed, and only 960 may run |
| health checks | A virtual thread waits behind conversions, which never yield | They run on the endpoint's thread |
| results | A record of defaults has 2 bytes, so a result of 4 MB is gigabytes as a tree | No tree. One pass measures the JSON, and [keeps it if there is capacity](library-calls.md#large-values-and-responses). Otherwise a second writes it as the client reads |
| arguments | `{}` with optional members grows when encoded | The encoded size counts, and is limited while it is written |

A result arrives whether or not there is room for it. Blocking the connection's thread would make its leaders look silent, and closing slow
readers does not help against fast ones. An event that stored nothing is refused as overloaded, which is true. Any other keeps its outcome
and loses its result.

## Stopping
On SIGTERM, 22 to 45 writes had committed with no answer. The node now fails `/ready`, serves on for a second and during its handover,
then answers new requests with 502 and waits for the running ones. Not 503: with a key, an earlier attempt may have committed.
