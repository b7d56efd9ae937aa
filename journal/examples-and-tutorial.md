# Examples and tutorial

The bank, the game, the B+ tree and about thirty calls that probe errors and limits were written as a user
would write them. They met these obstacles.

| obstacle | resolution |
| --- | --- |
| An infinite loop in an event blocked a simulated test for over two minutes, until it was killed. A worker takes no simulated time, so the deadline never came | A simulated worker has a budget of 2^30 steps, not 2^36. The same event is refused after 7 s |
| Every test under faults needed the same loop to resolve unknown outcomes | `SimulatedCluster.awaitOutcome` |
| A test had no simple way to derive its workload from its seed | `@TenureTest` injects a seeded `Random` |
| A cyclic value was reported as "stored both in P.stats and in P.stats" | A separate message |
| A stack overflow and the step limit named no remedy | They do now |
| `BPlusTree::findValue` does not compile in `client.call`. A method reference through a raw type is inexact, so the compiler cannot choose between the overloads with and without a result | Documented: write the type arguments. The alternative, a second method name for void methods, would affect every caller |
| Calling a context that an event returned to the client throws a `NullPointerException`, since it is a placeholder | Documented only |
| The JVM's message for a null field names the generated accessor, `tenure$field$child` | Open. The field's name is still recognizable |

## The tutorial is its own test

A copy of the tutorial's project in the repository could diverge from the text, so `scripts/test-tutorial`
executes the code blocks of the Markdown file in the archive. It uses a temporary Maven repository of
symbolic links to the user's, without `dev/tenure`: a stale artifact cannot make it pass, and it installs
none for the user. An empty repository would download every plugin in each run, and Maven's chained
repositories need version 3.9.
