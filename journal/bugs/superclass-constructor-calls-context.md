# A superclass constructor could not call the context

**Found by** an independent tester. Every creation threw a `NullPointerException` about `tenure$state`.

**Cause.** The state was assigned in the topmost class with fields, after the constructor of a superclass without any.

**Fix.** The topmost superclass assigns it, if the object is a context.

**Test.** `ConstructionTest.constructorOfASuperclassWithoutFieldsCanCallTheContext`.
