# A field that JSON cannot set was reset

**Found by** an independent tester.

**How it showed.** A `READ_ONLY` field lost its initial value, and an ignored field lost what another setter had computed.

**Cause.** The encoding of an argument did not tell a hidden member from an omitted one, so the run called its setter with the default.

**Fix.** The encoding lists the hidden members under the reserved member id, which earlier nodes and the hash of a keyed call skip. The run leaves those fields alone.

**Cost.** About ten bytes for each hidden member of an argument.

**Tests.** `JsonSettersTest`.
