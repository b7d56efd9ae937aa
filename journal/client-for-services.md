# A client for services

## Problem
In a trial with Spring Boot, `connect` threw after 10 s if the cluster was down, so the service could not start during an outage. Every caller wrote its own retry loop. And the client needed Java 25, which few services run.

## Connecting lazily
The protocol needs the number of shards, which comes with the map. Requests therefore wait in a queue of their own until a seed answers, for the same 6 s as for an unavailable shard.
Wrapping a connection that is opened on first use, as the HTTP endpoint does, would have blocked `submit`.

A keyed call that times out there cannot be `refused`, since another process may have committed its key. It is `unknown`, and its id needs a shard. The id has a placeholder, which a look-up replaces by the hash of the key.

## Retries
`withRetries` resubmits the encoded request, so the arguments are read once. An unknown outcome is retried only with a key. Looking up an unkeyed one would also be safe, but is not built.
The timeout is at most 4 minutes, so that the last retry ends while the first call's outcome is still kept.

## Java 21
Four things needed a later Java.

| what | options | chosen |
| --- | --- | --- |
| About 130 unnamed variables | Compile for 22 and rewrite the class files' version, which changes no source but lets a newer API slip through; or name them | Named, with `--release 21` |
| The class-file API, in seven files that read constructors and generate placeholders | A multi-release jar with two implementations; or ASM alone, which the nodes already have | ASM. The client gains a dependency of 180 KB |
| One constructor with statements before `this(...)` | | A static method |
| `InetAddress.ofLiteral` | | Netty's parser |

**Wrong guess:** that the change would be mechanical. The class-file API was most of it.
`ReachableCode`'s hash changed with the library. It is only compared between two jars in one process, and never stored.

## OpenAPI
Generating the document by reflection with a library would describe what Jackson does with a class, and HTTP does not use Jackson's mapping. `TreeSchemas` walks the codecs that convert the values instead.
A class has separate schemas for input and output: an argument may omit members, has resolved type variables and rejects unknown members, and annotations hide a field in one direction.
Every reference type is nullable, which is true and makes generated clients less convenient. The tests parse the document with Swagger's parser, and check with a JSON Schema validator that it accepts the same requests as the node, and the node's responses.

## One starter for Boot 3.5 and 4
The two differ in the health indicator's package and in Jackson's. One jar has both variants behind class conditions. It is compiled against 3.5 and Boot 4's health module, and a second module runs the same test sources under Boot 4's dependency management.

Boot 3.5 still needs `netty.version`. Its dependency management overrides ours, so only a relocated copy of Netty would avoid that. That means a second client artifact, renamed native libraries, and duplicate classes beside the test kit, against one line in a build and an error that names it.
