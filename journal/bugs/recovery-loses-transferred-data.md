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

**No fix is free.** The kept replica can hold only what reached it, so the data must stay on another shard until every replica of the destination has the transfer, or the transfer must wait for them. A source cannot know that a replica has just stopped, so one of the two applies to every transfer.

**The first option was tried,** for moves. The move also wrote each context as one unit into a table of its source, and `DirectoryRepair` restored a lost context from there. `contextSurvivesTheLossOfItsMove` passed. Simulated, for 10,010 contexts in ten moves:

| | today | with the copy |
| --- | --- | --- |
| log that the source's leader synced | 3.9 MB | 10.2 MB |
| its storage, from 3.6 MB | 0.3 MB | 4.0 MB |
| CPU of the whole simulation, last three of five runs on a busy machine | 777 to 788 ms | 809 to 1,089 ms |

The source is the overloaded or full shard that the move should relieve, and it would log 2.6 times as much and free nothing until a clean-up. That clean-up was not built: it needs a report from the destination that all its replicas have the move, and another event for each move. Merges and balances need a mechanism of their own. The attempt was withdrawn.

Leaving the units at the source in place of a copy would log less. But a context that is deleted and created again there would inherit them, which risks plain use for the sake of a lost majority.

**Test.** `LostTransferTest`, expected to fail.
