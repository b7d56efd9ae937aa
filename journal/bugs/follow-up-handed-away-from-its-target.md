# A follow-up was handed away from its target, and failed there

**Found by** an independent tester of [the hand-down of follow-ups](follow-ups-far-from-their-targets.md), which caused it. A timer that rewrote 150,000 entries of its target and
looked up 250 keys of a member became a dead letter as too large. One that read 30,000 entries and appended to a busy list was refused every 9 s.

**Cause.** Many fetches from a shard, or a contended unit there, hand a follow-up to that shard, whatever the size of its local part, which then becomes remote.

**Fix.** After a refusal there, the next try runs on the sender's shard without a hand-down, and further refusals alternate. A footprint is too large for good only if it is on both.

**Rejected.** Choosing the shard by the plan's size: the hand-down for fetches happens before the plan is complete.

**Cost.** Such a follow-up takes effect after one failed try and a second's delay.

**Test.** `FollowUpHandDownTest.followUpThatIsTooLargeToHandDownRunsAtItsTarget`.
