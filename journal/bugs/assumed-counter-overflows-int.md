# A contended `int` above 2^30 read as negative

**Found by** two independent testers. With about 2,147,000,000 in stock, 4,036 of 22,170 orders were rejected as sold out, and 4,086 committed as backorders.

**Cause.** The sender of a handed-down event also runs it on a value just beyond the counter's bound. That bound was the type's own, so the value was no `int`.
The code saw it truncated, under an interval that every real value passed. The value stood in the node's cache during the run, where workers read it too.

**Fix.** The value exists only in that run's view (`PlanningView.overrideUnit`), and must fit an `int` if the cached value does.
Independently, a run guards exactly any value that its field's type cannot have, so such a run never validates. A cache can also hold one of an erased field.

**The same mistake elsewhere.** `HandedRuns`, `NearLimits` and the access table decoded a split counter's marker as a number. Only the later validation caught that.
`CounterCodec.decode` throws for a marker, and these callers test for one.

**Cost.** The second run reads the anchor without its page. A `long` counter whose limit is across the range of an `int` from its value gets no second run. Neither was measured.

**Tests.** `HandedRunTest.assumedValue*`, `StaleCacheTest.cachedValueOfAnotherTypeIsGuardedExactly`, `CounterCodecTest`.
