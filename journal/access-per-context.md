# Conflicts per unit, acquisition per context

## Problem
The starting design orders units by `(level, id, unit)` and takes them one by one. Key ranges break that
order. Two events that each scan a collection and then write one entry both hold the range, which sorts
first, and then wait for each other at the entry. It is an upgrade that the order does not see.

## Options
1. Split each range at the entries that the event writes. Two events split at different keys, so a piece
   of one still covers the other's entry and sorts before it.
2. Take a range exclusively if the event writes inside it. Correct, but it excludes readers of other keys.
3. **Take all of an event's units in one context at once** (chosen). The order becomes `(level, id)`.
   Conflicts are still per unit, so events on different fields or keys never wait for each other.

With option 3 nothing is ever upgraded: a second plan replaces its request for the context as a whole.
Two fields taken in opposite orders, an upgrade behind a queued writer, and an exclusive event that writes
what it read all stop being special cases. Their scenarios remain in `WaitingRuleTest`.

The cost is one queue per context, so a release looks at every waiter of that context. Each waiter
remembers the waiter that blocks it, which makes that look a pointer check.

## Exclusive admission on the same machinery
The first sketch kept the union of all earlier footprints, so that the event "keeps what it has taken".
That is not needed. Time and randomness are fixed per event, so a new plan repeats the old one up to its
first stale read, and that prefix is held. It only grows.

## The outcome travels with the decision
A handed-down event prepares its outcome unit at the shard that admitted it. If the prepare carried the
result, an event that returns the hot counter (a ticket or an order number) would change its remote part
on every rerun and never converge. So the prepare only reserves the unit.
