# A range hid its size, and a sublist stayed valid

**Found by** an independent tester. `IntStream.range(0, 5).peek(action).count()` ran the action. A sublist of a list field survived `sort`,
`replaceAll` and an empty `addAll`, after which that of an `ArrayList` throws.

**Cause.** Steps were counted by a filter. The field's list counted only changes of its size.

**Fix.** A range of up to 8,388,608 elements counts steps by `peek`, and runs on a worker from 4,096 on. A larger one keeps the filter, since `toArray`
would allocate more than the limit at once. The list counts modifications as its class does.

**Test.** `CollectionBehaviorTest.rangeKnowsItsSize` and `subListBecomesInvalidAsInItsClass`.
