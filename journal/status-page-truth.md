# A status page that says what it does not know

## Problem
A trial in a browser found nine cases in which the page misled. Most had one cause: it drew an absence of figures as figures. A failed poll added no sample, so
the line joined the samples on both sides of an outage; a sum over no nodes was 0; and a profile that every node declined had no rows, like an idle cluster.

## Decisions
- **Unknown is NaN.** The first sample after a stale period, and one without any node's counts, has no values, which the charts draw as a gap. A timer moves the time axis
  while no answer comes. Stale means 6 s without an answer, plus 20 ms for each node, since a summary itself waits 3 s for an unreachable node.
- **A form instead of the browser's dialog.** The dialog cannot say what to enter, and after a 403 for the client token it never appears again. The files are public now, and the token stays in the tab's session storage.
- **Members are counted on the serving node,** from pages of 2,000 units.

| way to count members by class | cost |
| --- | --- |
| One event reads them all | It claims a whole collection, and exceeds the limit of units for a large owner. Not built |
| A set of all keys on the serving node | About 110 bytes a member, by estimate, which a compact node lacks. Not built |
| **A 63-bit hash for each reference, and only the keys of one page** | 8 bytes a reference. 240 ms for 50,151 members, on 3 nodes at 2,000 requests/s on a busy machine; 29 ms for 15 |

Each click counts again, and pages have a cursor but no number. A cache would save the 240 ms, and would show old totals.

## Wrong guess
The test of too many profiles first sent five from the page itself, and never reached the limit of four. Chromium presumably sends equal requests of one page one after another, so they come from another client now.
