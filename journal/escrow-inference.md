# Inferring escrow from bytecode

## Problem

The hot department's quota is a plain `int` that is written 6,000 times a second. Each run has to turn
`if (used >= limit) throw ...; used++` into a range and a delta, and a wrong range is a wrong answer.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Match source patterns at load | Loses escrow at the first local variable or getter, such as registration's `isFull()` |
| Box each derived value as (counter, offset) | Allocates for every addition, and changes method descriptors |
| A shadow variable for each value that may derive from a counter | Chosen |

A tagged value is always a constant plus or minus the stored value, and the constant is implied by the
value itself. A counter therefore needs just two tags, and arithmetic allocates nothing. A fixed point
over the whole application finds the values that can be tagged; other arithmetic is left alone.

## Tags across calls

A second copy of each method with tag parameters would double the code and change stack traces. A flag
that the caller sets to announce that it wants the tag is unsound: a `NullPointerException` between
the flag and the callee leaves it set for a later call from the JDK. So a callee always offers its
result's tag, and a tag that nobody takes becomes an exact read. For the same reason, argument tags
go only to static methods and to methods of `this`, where the callee is certain to start.

## Which of two fields is the counter

Each node counts the additions to each field, and the operand with more stays a counter. The counts
belong to the node and not to the loaded classes, or simulations that share those would not replay.

The first version dropped a tag once its counter was exact, as an optimization. With
`if (limit <= used) ...; used += 1`, the first run is a tie and makes `used` exact. The addition then
looked like an assignment and was not counted, so `used` stayed exact forever. `EscrowInferenceTest`
found it. Exact counters now keep their tags.

A related case remains. In `total += count`, if `count` already has more additions, the sum keeps the
tag of `count`, and both fields end up exact. That costs concurrency only.

## Evidence

`DifferentialTest` found no difference in 150 programs of 150 methods each, 1.5 million trials. In each
program, over a tenth of the trials commit an escrow plan on a value other than the planned one.

To test the test, 13 bugs were planted one at a time in the arithmetic, the tag channel and the
rewriter. The four default seeds caught 9. The survivors:

| Planted bug | Why it survived | Now |
| --- | --- | --- |
| `IINC` is not mirrored | Local variables started as constants | Caught by 4 of 4 seeds |
| A tag is taken from a call that reaches a lambda | No lambda changed a getter's result | Caught by 2 of 4 |
| Stack shadows are not cleared in handlers | Needs a throw and a merge at one stack index | Caught by 4 of 4 |
| An overflow of a `long` does not make the read exact | It is not a bug | The code is removed |

The last was a wrong guess. Keeping the wrapped result within the range of `long` already restricts
the guard to the values that overflow in the same way.

## Cost

One comparison of two fields plus one increment takes 38 ns of CPU time (three runs, 38.3 to 38.8, on
a shared 32-core machine with a load average of 75). In one profile of planning swaps, the `hook` and
`escrow` packages were at the top of the stack in 34 of 2,593 samples, so they were not tuned further.
