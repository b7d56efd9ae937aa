# `recover` leaves the directory inconsistent

**Found by** an independent tester, as a lead from the source. An emptied shard forgot the contexts that have their directory entry there and live
elsewhere, so their ids could be created twice. A lost move or deletion left two instances, or an entry that led nowhere.

**Cause.** A creation, move or deletion changes headers on up to three shards, and `recover` rolled back one of them.

**Fix.** The [reconciliation](stale-copies-after-recovery.md) compares each header that involves a recovered shard with its counterpart, repairs the directory,
and prints the contexts that are lost or outdated.

**Cost.** `recover` scans the headers of all shards twice.

**Test.** `ReconciliationTest`, which also fails the shard at each half millisecond of a move.
