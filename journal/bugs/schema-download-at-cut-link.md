# An HTTP endpoint behind a relay cannot load a deployment

**Found by** a developer, as a lead, and reproduced on four real nodes. The node without a replica was cut from the leader and one follower after a deployment. It answered every event with 502 after 5 s.
With only the leader cut off, the shard was handed over and the events committed.

**Cause.** Events were [relayed](endpoint-at-cut-link.md), but only a leader answered the download of the application, and no relay carries commands.

**Fix.** After 500 ms the node asks the shard's followers too. One answers if it stores the version that the leader's refusal named.

**Cost.** A slow download can be made three more times. A node that reaches no replica of the shard still needs a request to another shard first.

**Test.** `SchemaDownloadIT`.

**Without the fix.** `SchemaDownloadIT` fails if a follower refuses the download, or if its answer is ignored.
