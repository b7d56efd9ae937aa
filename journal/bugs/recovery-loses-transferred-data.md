# A forced recovery loses older data that was transferred to the shard (open)

**Found by** an independent tester. The kept replica was down while only the runtime wrote. It lacked the merge of a split counter, and the counter fell by 41 to 64%. In another run it lacked a move, and the whole context was gone.
`recover` named the context both times, but spoke of additions "that shard 3 has lost", and the runbook of "the last milliseconds".

**Cause.** A move or a merge writes the data on one shard and deletes it on the others, in one event. After that its only copies are on a majority of the destination, and that majority was lost.

**Not fixed.** The report and the runbook say what is lost. The options:

| option | verdict |
| --- | --- |
| Keep the source's copy, and let `recover` restore it | It must stay until every replica of the destination has the event, so for a whole outage. It does not cover a lost split, whose shares look like the leftovers of an ended one, nor half of a balance |
| Start no automatic move or merge to a shard that has a lagging replica | Narrows the window from an outage to the usual milliseconds, but stops spreading exactly during the loss of a zone. Not tried |
| Delete counter shares | Removes the first case. It depends on what they gain on the main job, which is not measured |

**Test.** `LostTransferTest`, expected to fail.
