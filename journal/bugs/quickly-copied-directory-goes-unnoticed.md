# A directory that was replaced by a quick copy lost later writes

**Found by** an independent tester, who moved each running node's directory, copied it back and deleted the original. 15 of 18 nodes ran on, and in two of six runs 20 acknowledged writes were in no file.

**Cause.** The [earlier fix](replaced-directory-goes-unnoticed.md) compared a heartbeat file's content every 250 ms, and had rejected inode numbers because they miss a copy in place.
A copy between two checks has the right content, and the node kept writing to its open, deleted segment.

**Fix.** The check also compares inode numbers. Another directory ends the node. Another file under a segment's name, as `rsync` leaves, counts as a deleted segment, which the node writes afresh.
The message for a wrong heartbeat now also names a disk that loses writes, which the same tester saw reported as a replaced directory.

**Cost.** One `stat` for each segment, four times a second.

**Tests.** `DataDirectoryTest.reportsADirectoryThatIsCopiedBetweenTwoChecks` and `reportsASegmentThatIsReplacedByItsCopyOnce`.
