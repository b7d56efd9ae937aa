# Monitoring without a cost per event

**Problem.** An event has about 10 us of planning time, an idle node under 1% of a core, and 400 nodes
must start within a minute. Operators still need rankings of units, latency and traces.

| need | rejected | chosen |
| --- | --- | --- |
| hottest units | a permanent sketch, which hashes every claim of every event | a profile on demand; otherwise an emptiness check per request for access |
| waiting time | timing every wait, which misses a waiter that is stuck for the whole profile | sampling the queues every 10 ms |
| latency | quantiles per node, which cannot be combined | 24 fixed buckets; one more clock reading per request |
| traces | the SDK's sampler, which runs after a span builder and a name exist | one random number before the SDK; the SDK loads only if configured |
| metrics | a second registry beside `Counters` | the Prometheus library as an encoder only, loaded by the first scrape |
| cluster-wide charts | gossip or history on the nodes | the serving node opens an admin session while a page polls; the browser keeps the history |

These choices rest on counting operations. The hooks' effect on throughput has not been measured.

**Wrong guesses.**

- A participant knows a holder only by its attempt id. The first version asked the coordinator for the
  event's name after the profile. That passed a test whose holders were local, but under registration on
  3 nodes all 9 listed holders and waiters were remote and had ended. Sending names in prepares would
  cost every event, so coordinators now record names while a profile runs.
- `Attempt.Listener.onWaiting` looked like the hook for the `waiting` span, but it reports only remote
  queues. Local queues needed their own callback.
- A test expected `/ready` to fail when a node loses its peers. Readiness deliberately stays true after
  catch-up, so the test now restarts a node without its peers.

**Cross-check.** With 1,200 requests/s offered to 3 nodes, the page showed 1,214 requests/s and a p50 of
3.6 ms, while the load driver measured a p50 of 3.9 to 4.2 ms in the surrounding seconds.
