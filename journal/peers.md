# Tarantool as a peer, and equal treatment of the peers

## Problem
PostgreSQL is not the fastest way to run registration with three durable copies, so beating it shows too little.
Prototypes of three in-memory peers ran `opening` on six cores of a busy machine. Each cell is one run: p50 / p99 / worst second, in ms.

| Peer | 20,000/s | Highest rate with p99 within 50 ms |
| --- | --- | --- |
| Tarantool 2.6.0 | 1.7 / 5.9 / 21 | 100,000/s |
| Valkey with Lua | 9.0 / 25 / 91 | 25,000/s |
| Valkey with a C module | 2.8 / 5.0 / 71 | 400,000/s for 10 s |

Tarantool is the peer: it is a packaged database with stored procedures. The module is a hand-written server that borrows Valkey's log.

## What made it fast
| Change, in the prototype | Effect |
| --- | --- |
| 100 requests per call instead of 1 | Peak rate from 34,000 to 175,000/s |
| The C API through FFI instead of Lua tuples | From 40,000 to over 100,000/s |
| Continuous garbage collection | p99 at 100,000/s from 111 to 59 ms |

Synchronous spaces failed concurrent commits with `ER_WAL_IO` in 2.6.0, so a procedure waits for a replica's synced position itself.

## One driver
The prototype had its own driver, history writer and percentiles. The peer uses `OpenLoopDriver`, `HistoryWriter` and `Summary`, so it has
Tenure's send interval (0.32 ms at 20,000/s) and Tenure's definitions. Only the batching of the connections was kept.
The two drivers were not compared on a quiet machine.

Tenure's dry run uses an in-memory peer. Imitating two servers' protocols would be much code, so the peers' dry runs go to the real
servers, but to a statement or function that reads no data. That compiles the client, and leaves the servers' procedures and caches cold, as Tenure's are.

## The PostgreSQL import
It called the enrollment function for each initial enrollment in one transaction. Each update of a quota row then walks all its earlier versions, which is quadratic.
Each row is inserted once, with counts from `GROUP BY`. The import does not validate enrollments against the rules any more; the checker compares the export with the catalog.
