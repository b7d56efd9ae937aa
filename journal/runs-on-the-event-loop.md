# Small events run on the event loop

## Problem
The starting design runs application code on workers so that it never blocks a shard. A wake-up across
cores was measured at 37 µs on this class of machine, and a handoff needs two, against a few microseconds
to plan a swap. Worse, a unit that is taken last is held while the code runs again, so two wake-ups would
cap one hot unit at roughly 13,000 events/s.

## Options
1. Always workers, with batched handoffs. Batching hides the cost at high rates, but not the hot unit's cap.
2. Workers first, and promote methods that prove cheap. One unusual argument can still stall the node.
3. **The loop first, with a proof of brevity** (chosen). Rewritten code counts steps anyway. A run gets
   2,000 steps on the loop, and aborts before any library call that is not known to be cheap. It is then
   repeated on a worker. Blocking and I/O are rejected at load.

Option 3 keeps the property that mattered, that application code cannot block a shard, and wastes at
most one short run. A run on a worker starts with 2^24 steps. If it uses them up, its reads are validated
first, since a stale view can make correct code loop, and then it gets 64 times more. The deadline
abandons it.
