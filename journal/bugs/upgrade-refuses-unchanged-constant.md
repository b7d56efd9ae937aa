# After an upgrade, `deploy` refused a constant that holds a `Set.of`

**Found by** an independent tester, before any release had it. Even the running jar was refused: "Account.FREE was removed or changed".

**Cause.** Stored hash maps and sets [keep their insertion order](untracked-hash-map-loses-insertion-order.md). A constant's hash is that of its stored encoding, which version 8 sorted.
The encodings that tell tied keys apart had the same mistake, so a look-up with an equal set in another order could select the wrong entry.

**Fix.** Both use `ValueCodec.encodeForComparison`, which sorts. Unit keys, index keys and clients' arguments were always sorted, and results never. A node of version 8 finds an unsorted value unchanged, since it compares after decoding.

**Cost.** None.

**Tests.** `ExactReadsTest.orderOfASetIsNoPartOfAConstantsHash` and `orderOfASetDoesNotSelectAmongTiedKeys`.
