# `deploy --drop` never finishes for large values

**Found by** an independent tester, whose script is lost. It was reproduced for a dropped record component in 40 values of 2 MB; a whole field of that size was already erased.

**Cause.** A purge event took up to 1,024 units whatever their size. It exceeded the limits of an event, and each repeated `deploy` began with the same batch.

**Fix.** An event stops after about 1 MiB, and returns the rest of its work.

**Test.** `DroppedStateTest.largeValuesAreErased`.
