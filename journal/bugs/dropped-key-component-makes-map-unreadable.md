# A map was unreadable after a drop made its keys equal

**Found by** a developer. The keys were declared `Object`, and `--drop Label.spare` wrongly confirmed that none was a `Label`. Every read of the map was rejected.
The purge skipped it too, so the contexts in the dropped component stayed owned and could not be deleted.

**Cause.** A [table with equal keys](equal-contexts-make-a-hash-set-unreadable.md) told them apart by their encodings, which the drop had made equal too.

**Fix.** `HashKey` numbers such duplicates, so the table keeps every entry. A look-up selects one by identity, and otherwise throws until only one remains.
An event that makes keys equal in place is still rejected, unless the table already had equal keys.

**Rejected.** Taking the first equal entry. The stored order of a hash map then depends on the values, so `get` could return another value than the last `put` stored.

**Cost.** Looking up a duplicated key scans the table. Code that copies the map now runs, and its copy merges the equal keys, as in plain Java.

**Elsewhere.** Sorted collections already kept such keys. Keys whose declared type cannot hold a context are still refused if a version makes them equal, until one tells them apart.

**Test.** `DroppedKeyComponentTest`.
