# Contexts that became equal made a stored hash set unreadable

**Found by** an independent tester. One event changed a context so that it equaled another in a field declared `HashSet`. Every read of the field was then
rejected, until one of the two changed again or the field was assigned.

**Cause.** Decoding added the elements again, and refused to drop one.

**Fix.** The JDK's hash tables cannot be filled without comparing, as [its trees can](read-drops-sorted-member.md). So if decoding merges keys that hold contexts, `TiedKeys` builds a
`TiedHashSet` or `TiedHashMap`, whose table holds each key with its encoding. A look-up prefers the entry of the given context, as in a tracked collection. A stored `keySet()` is rebuilt likewise.

Java leaves such a table unspecified. In practice the changed key stays in its old bucket, so looking it up finds the other key's entry. Here it finds its own.

**Rejected.** Making `equals` return false while a JDK table is filled. The equal keys would share a bucket, where `get` and even `Iterator.remove` take the first, and so the wrong context.

**Cost.** Decoding a set or map lists its entries once more. While a table has equal keys, each look-up encodes its key.

**Test.** `EqualContextsTest` and `StoredValueTest`.
