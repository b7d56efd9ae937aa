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
