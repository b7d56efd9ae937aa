# An event was refused for a limit that it exceeded only on stale state

**Found by** a review, and reproduced with scripted leaders.

| how it showed | cause |
| --- | --- |
| Every retry was `storage full` for the size of a result that had become small | The coordinator refused before any prepare, so nothing corrected its cache |
| A keyed call that would have written nothing was `storage full`, which its key stored | A full shard checks only its own guards, and its refusal took precedence over another shard's corrections |
| `too large` after an acknowledged write had made the event small. From a participant, that makes a follow-up a dead letter | A deposed leader validated the guards, and no confirmation followed |

**Fix.** `storage full` first validates the plan's guards, like `too large`. Every refusal for a limit then confirms its reads, like a rejection.

**Cost.** One confirmation before such a refusal, and one more round trip before `storage full`.

**Unchanged.** Refusals for lack of memory are not validated, since that needs the memory. They are `overloaded`, so they make no dead letter, and they depend on other events:
one event alone may exceed the limit. A fetch evicts every unpinned copy before it is refused, so a stale copy does not survive the retries.

**Test.** `StaleRefusalTest`.
