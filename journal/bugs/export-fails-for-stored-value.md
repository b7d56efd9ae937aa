# One stored value made `export` write no file

**Found by** independent testers: a list of 150,000 records of an interface, an array of records in a `Map<String, Object>`, and a reference to an instance of a dropped class.

**Cause.** Each field was decoded and encoded as a result. A result has class names, a size limit and no array shapes, and decoding fails for what a deployment has dropped.

**Fix.** Such a field is converted from its stored bytes (`StoredEncodings`). A removed constant or subtype appears as its id.
Converting every field that way would have been less code, but shows neither views nor what a record's constructor completes.

**Cost.** None for other fields. A view of such a field is exported as null, beside its source.

**Test.** `StoredValueExportTest`.
