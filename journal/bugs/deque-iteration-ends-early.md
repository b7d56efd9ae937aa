# Polling a deque in a loop over it skipped elements

**Found by** an independent tester. With two elements the loop ended early, and with more it threw. `ArrayDeque` visits all.

**Cause.** The field's view used the iterator of a list.

**Fix.** `DequeIterator` visits the positions that the deque had when the loop began.

**Test.** `CollectionBehaviorTest.dequeIteratesOverTheElementsThatItHad`.
