# A priority or LIFO queue in an argument became FIFO

**Found by** an independent tester. A client passed a `PriorityBlockingQueue` or an `asLifoQueue` as a `Queue`. It was stored, and later events polled it in the wrong order.

**Cause.** `ShapeClassifier.classifyCopy` copied each queue of an unknown class as a list.

**Fix.** Where a `Queue` is declared, a `PriorityBlockingQueue` is copied as a `PriorityQueue`. `asLifoQueue` and `DelayQueue`, the JDK's other queues that are not FIFO, are refused, also in a result.

**Cost.** A LIFO queue that its receiver only polled is refused too, as is a `PriorityBlockingQueue` with a comparator of the application.

**Unchanged.** A `TreeMap` that is returned as a `Map` keeps its order and not its comparator. The manual promised only the order, and now states both.

**Test.** `QueueArgumentTest`.
