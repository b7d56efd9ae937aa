# A hotel application, built from the docs alone

## Problem

The examples were written with the runtime's source at hand. This tests whether the distribution and its docs suffice for a different application.
No Java source of Tenure was read until the application had run. The application is not in the repository.

## What was built

The archive was built from a clone of a git URL, and unpacked elsewhere. By the runbook, three nodes with TLS ran registration at 300 requests/s for 30 s: nothing was refused, and `check` passed.

The application has hotels, rooms, guests and reservations. A hold expires by a timer, and a confirmation publishes a message and sends loyalty points in a follow-up.
It uses Guava, Commons Lang, roles, and a unique and a plain index. A Spring Boot 4 service calls it with idempotency keys, subscribes to the messages, and watches the free rooms.

Eight clients booked for 70 s on three nodes, and sent every fourth hold twice with one key. Meanwhile a version with a renamed and widened field, a new index and a new enum constant was deployed,
a node was killed and later restarted, and the guests were migrated. A script compared an export with the clients' record:

| checked | result |
| --- | --- |
| 2,984 acknowledged holds | each has its acknowledged room and state, and the right price; no other was stored |
| Nights and loyalty points | equal to what the reservations imply; no night is booked twice |
| 3,753 messages | all arrived, each cancellation after its confirmation |
| Repeated keys, the index of reservations, the migration | equal responses, equal to the export, once for each guest |
| A backup, restored in a new cluster | its export is identical |

No answer was wrong, and no request to the service failed. This is one run, on a busy machine, and nothing was timed.

## What blocked it, and what was fixed

| finding | cause and change |
| --- | --- |
| In the test kit, `Reservation.confirmHold` "was not loaded", and its violation of the class rules went unreported | With a library, only [reachable methods](reachable-methods.md) are loaded, and the roots were the classes that `@TenureTest` names. A jar has all contexts as roots. Contexts that the named ones refer to are now roots too |
| `GET /v1/contexts/Guest?email=x` returned every guest | An unknown query parameter was ignored. A listing now gives 400 |
| The docs said to repeat every 5xx | `limit_exceeded` is a 503 that no retry resolves. The advice is corrected |
| `DecimalFormat` was to be "added to the jar", and `URI` was called I/O | Both now have their own remedy |
| A missing argument, a date such as `5/1/2027`, a shortened id of a dead letter and a directory in place of a jar had errors without the cause. `--class 'Guest, Room'` was refused | The errors name it, and the list is accepted |
| The OpenAPI document lacked watches and topics | Added. It cannot tell which methods write, so it lists a watch for each method that has a result |
| The distribution's README offered `scripts/site`, which it lacked | The archive has it, and grew from 33 to 60 MB |
| The build from a git URL was not described, and the example of a watch did not compile with Spring's `SseEmitter` | Corrected in the docs |

## Not solved

Of 68 ordinary calls of Guava 33.5, Commons Lang 3.21 and the JDK, 53 gave the result of plain Java, and 15 were refused at the load. The class rules now name those of the two libraries.

- **Guava's `Hashing`** reads the clock in its initializer. Replacing that seed was tried and dropped: the next refusal was `Buffer.flip`. `MessageDigest` works.
- **Commons Lang 3.21** reaches a `ThreadLocal` from `EqualsBuilder`, `HashCodeBuilder` and `Pair`. The tests of the first two use 3.20, in which they load.
- **`URI`, `URLEncoder` and `java.text`** stay refused. Allowing a JDK class can move a deployed application from reachable methods to whole classes, which changes its schema. That needs a stored version of the rules.
- The distribution's docs link to the journal, the benchmarks and `library-rules.txt`, which it lacks, and its README offers `scripts/demo` and `scripts/test`, which need a checkout.
