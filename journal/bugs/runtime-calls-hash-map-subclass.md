# The runtime called methods of a `HashMap` subclass

**Found by** an independent tester. Counting the steps of `putAll` called an overridden `size()` that removed an entry. A `removeEldestEntry` began to evict.

**Cause.** The meter trusted `size()` of any subclass, and the class that replaces `HashMap` extends `LinkedHashMap`.

**Fix.** A subclass that overrides `size()` is not measured, and `removeEldestEntry` is renamed in subclasses of `HashMap`.

**Test.** `CollectionBehaviorTest.runtimeCallsNoMethodOfAHashMapSubclass`.
