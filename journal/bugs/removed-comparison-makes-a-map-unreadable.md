# A map was unreadable once a deployment removed the last `==` of its keys

**Found by** a developer, from the code. Reading a value failed with `12 bytes follow the last value`.

**Cause.** An entry's value continues with its stored key if keys have identity. A version in which they have none did not expect one.

**Fix.** `StoredKeys` looks for one in each entry whose key has no ordered form. **Cost.** One more pass over such a value when it is read.

**Test.** `ChangedComparisonsTest.mapStaysReadableAfterTheLastComparisonOfItsKeys`.
