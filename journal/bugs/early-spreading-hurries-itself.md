# An early spreading hurried itself into an overload

**Found by** the developers, on 18 machines at 20,000/s with half on one department. It was never released.

**How it showed.** The department spread in the third second. For 3 s the cluster answered 14,000 to 17,000/s, and two runs refused 706 and 10,024 requests. 3c12e536, which did not spread there, refused none.

**Cause.** The split of the counter and the first moves stop events, so requests waited for over 100 ms. That wait was the sign of an overload, for which nine moves run at once and the shard reports four times its delay. Both stopped more requests.

**Fix.** A spreading that began without an overload is hurried only once its visits exceed 1.25 times their rate at its start. Four runs then refused nothing, with a worst second of 383, 418, 418 and 911 ms. Three of them were unchecked.

**Cost.** The rate is that of served visits. If a step comes during the moves, at a round trip of 120 ms, the windows hide it, and two moves run at a time as before.

**Test.** `SpreadingTest.earlySpreadingIsHurriedOnlyIfTheLoadRises`.
