# A stored term superseded a replica that was only unreadable

**Found by** a review of the proposals of added shards, in the control of a scripted test. 3b05906e fails it in 8 of 8 runs.

**Cause.** A node that cannot read its log hosts an empty replica, whose state record has term 0 and so replaces no earlier one. A pre-vote of a healthy peer made it store
that peer's term, and this record replaced the real checkpoint at the next start. With two such replicas of three, the shard had `no intact copy` after the read error had passed,
and a forced recovery lost what the third lacked. The only test had the error on every replica, so nobody campaigned.

**First fix.** In 01024e0b a damaged replica without a floor ignored higher terms, except those of a leader. A leader that still ran superseded it as before. So did any peer of a shard in a generation above 0,
since a replica that cannot read its term takes its own generation for a later one, and empties itself.

**Fix.** Such a replica handles only the messages of recovery, and keeps its generation. A floor or a fence shows that others have all that it may hold, and only then does it store anything. It counted toward no majority before that anyway.
A proposed shard is exempt: it has no entries, and only a new generation clears its damaged founder.

**Cost.** A damaged replica catches up only after its round: milliseconds if all members answer, 2 to 5 s with a fence, and otherwise when the silent member returns.

**Rejected.** Merging the two records at the next start. It must tell the entries of the empty replica from those of the real one, across several restarts.

**Tests.** The three named `transientReadError...` in `DamageTest` and `LostFounderTest` that have a healthy peer. Each fails without its rule.
