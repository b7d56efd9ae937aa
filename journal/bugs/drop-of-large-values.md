# `deploy --drop` never finishes for large values

**Found by** an independent tester.

**Cause.** A purge event took up to 1,024 units whatever their size. It exceeded the limits of an event, and each repeated `deploy` began with the same batch.

**Fix.** An event stops after about 1 MiB, and returns the rest of its work.

**Test.** `DroppedStateTest.largeValuesAreErased`.
