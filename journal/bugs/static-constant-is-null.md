# A static constant was null

**Found by** an independent tester. A context and an enum read each other's constants, and a price of 9.90 became 0. A constant such as `TimeUnit.SECONDS` was refused as mutable.

**Cause.** Classes were initialized in alphabetical order, and not from the class that the program uses first.

**Fix.** `InitializationOrder` simulates the initializers, and starts at a class from which no field is read before its assignment.
Starting at the context classes would not cover a cycle between two other classes. The simulation does not follow overrides.

**Test.** `StaticInitializationTest`.
