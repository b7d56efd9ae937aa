# A class that had become abstract could gain no field

**Found by** an independent tester. Each `deploy` failed with "deploying again is safe: null".

**Cause.** The descriptor keeps the members that a dropped class had, and the list of former owners looked the new field up among them.

**Fix.** That list covers only concrete classes. A rejection without a message names its exception.

**Tests.** `ChangedDeclarationsTest.classThatBecameAbstractCanGainAField`.
