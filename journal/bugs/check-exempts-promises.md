# The check of the promises exempts promised behaviour, and has no partitions

**Found by** a review of the loosened tests.

| it accepted | it now requires |
| --- | --- |
| Any delay of HTTP by a node with any fault, until the cluster was healthy again | 10 s, less only the time between SIGSTOP and SIGCONT of that node. A node that is joining or cut off must answer |
| A failed HTTP connection during a fault of any node | That the asked node was down, which ends when its new process listens |
| A look-up that contradicts the answer to a read or a rejection without a key | That they agree. The load also looks up such reads over HTTP, which it never did |
| An unknown read that no look-up resolves | That it resolves |

An `unknown` under overload was no longer exempt.

**Faults.** Rounds now include full and one-way partitions, single links that are cut in one or both directions, and clock jumps. A clock jump excuses nothing.
The nodes inject them, so the check needs no privilege; `set-faults` takes a list of peers for the single link. Unlike a firewall, this drops
messages above TCP, and lets administrative commands through.

**Tests.** `HistoryCheckerTest` plants each of the four. Its cases that expected the exemptions now expect a violation. `PromisesIT` has the same seed, load and faults.
