# A replaced machine returns and votes with its old disk

**Found by** an independent tester. A node's machine was replaced at the same address, and later rolled back to the first machine, which
had not been rebooted. With one follower lagging and the leader paused, 20 of 60 acknowledged rows were lost.

**Cause.** The boot marker proves that a disk holds all that *its machine* wrote. Nothing recorded that another machine had used the address.

**Fix.** Each replica has an epoch. A verification by peers raises it, and the peers sync the new value before they answer. Every
message carries it. A message from a lower epoch is ignored, and its sender becomes unverified. Recovery replies and votes
carry the whole table, so a witness that is itself replaced, or a candidate that was down, learns it too.

**Rejected.** Dropping the marker: a killed process could then not vote while another member is down. A handshake at the start of a
process: it misses a suspended machine that resumes after its replacement.

**Cost.** One more sync in a verification, one varint in each message, and a new log record. A member whose log cannot be written no longer
answers a recovering replica.

**Test.** `ReplacedDiskTest`. With the fix, the tester's script kept all 60 rows.
