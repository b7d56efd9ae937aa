# Flow control by queueing delay

Supersedes the constant windows of [one bound on running events](one-bound-on-running-events.md), and the rules for a backlog in [a sudden overload](sudden-overload.md).

## Problem
The send window and the event window were constants, so the round trip limited the rate: 18 machines refused 5 to 9% of 20,000 requests/s at 25 ms while their loops idled.
A backlog was refused after 1 s of growth, with exceptions for the compiler, spreading, stalls, interruptions and busy consumers.

**All figures are simulated, from single runs,** with a CPU cost for each received message. Events change two of 500 counters unless stated. Options were compared on seed 1, and the result is from seed 7.

## Design
- **Each message between shards ends with its sender's queueing delay:** that of its loop, and that of its queue of hand-downs. Version 8 reads no further than the message's last field, so this needs no gate. For a sender that reports nothing, the round trip stands in.
- The loop's delay is the part of a tick's lateness that its own CPU time explains, and the smaller of the last two samples. A stall or one burst gives 0.
- **A send window** changes by up to half in each round trip, in proportion to the distance from 10 ms. Its floor is the old constant.
- **The event window** grows by half for each window of finished events while it is the limit and they queue nowhere. A busy loop shrinks it to 128, a saturated one to 16, and thrashing to 4.
- **A backlog** may grow during 1.5 s of service, and must then stay below a line that falls from its peak to zero in 3 s.
- An event that waits for a failed shard, or over 50 ms for a send window, is *parked* outside the event window. Moves bypass the send window. A timeout counts from the request's arrival in the process.

## Result
"Before" is d9cdd72d, which already has the failure detector and the new client. "After" is 27732817, which also has the earlier spreading. Cells give the refused requests and the p99 in ms.

| load | before | after | the part that acts |
| --- | --- | --- | --- |
| 18 nodes, 25 ms, 20,000/s, half on one unsplit counter | 3,696 of 80,000; 558 | 0; 94 | send window |
| that, with stalls of up to 160 ms on all nodes | 4,518; 735 | 0; 303 | |
| that, with all nodes throttled, the hot one to 40% | 4,770; 594 | 0; 165 | |
| that, with stalls, while a third of the nodes lose power for 4 s | 22,077; slowest 1,944 | 0; slowest 1,195 | |
| 3 nodes, 25 ms, 24,000/s evenly | 40,974 of 120,000; 494 | 0; 98 | event window |
| 8 nodes, 25 ms, 12,000/s, half handed down | 10,712 of 60,000; 463 | 0; 92 | event window |
| 25 ms, 7,000/s, each assigning 3 of 20,000 counters | 6,262 of 42,000; 661 | 0; 674 | the rule for thrashing |
| twice the capacity for 1 s | 1,176 | 0 | backlog |
| a quarter of the speed for 1 s, at 73% load | 562 | **220** | backlog |
| requests for healthy shards, beside a silent or slow one | 0 | 0 | |

The last column names the limit that the counters showed before. The last row had 4,145 and 961 refusals with the old client, all its own, so parking showed no gain there.

## Each part by itself
One part at a time was switched off in a copy of f7c539ee, with the unused seed 4242 and one run for each cell. Cells give the refused requests and the p99 in ms; "=" is the same as with all parts, and an empty cell was not run.
The send window was either kept from growing beyond its idle size, or fixed at its floor. The event window stayed at 128 or less. Without parking, an event that waits for a send window leaves the event window only as any slow event does.
The earlier refusal has a growth time of 0.9 s and no minimum wait.

| load | all parts | send window: idle size | send window: floor | no growth of the event window | no parking | earlier refusal | timeout from reading |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18 nodes, 25 ms, 20,000/s, half on one counter | 0; 94 | 0; 169 | **3,210; 989** | = | = | = | = |
| that, with stalls | 0; 409 | 0; **909** | **12,152; 1,063** | 0; 388 | = | = | = |
| that, while a third of the nodes lose power | 0; 621 | **3,476; 1,000** | **36,971; 1,171** | 0; 620 | 0; 640 | = | = |
| 3 nodes, 25 ms, 24,000/s evenly | 0; 96 | = | = | **40,570; 1,083** | = | = | = |
| 8 nodes, 25 ms, half handed down | 0; 91 | = | = | **10,674; 1,036** | = | = | = |
| twice the capacity for 1 s | 0; 1,237 | 0; 1,225 | 0; 1,212 | = | = | = | = |
| 1.5 times the capacity for 1.4 s | 0; 862 | | | | | **885**; 738 | |
| a quarter of the speed for 1 s | 307; 1,463 | 349; 1,452 | 0; 1,165 | = | 391; 1,423 | **622**; 1,106 | = |
| healthy shards beside a silent one | 0; 12 | = | = | = | 0; 13 | = | = |
| healthy shards beside a slow one | 0; 18 | 0; 19 | = | = | 0; 19 | 0; 19 | = |
| those two at 25 ms | 0; 94 and 97 | | | | 0; 95 and 99 | | |

In lasting overloads, the cells give the commits per second and the p99. No outcome was unknown.

| overload | all parts | send window: idle size | send window: floor | no growth of the event window | no parking | earlier refusal | timeout from reading |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one shard, 4 times, 5 s | 3,597; 1,492 | 3,664; 1,529 | 3,775; 1,362 | = | 3,624; **1,992** | 3,864; 978 | = |
| all shards, 3.3 times, 6 s | 8,202; 1,535 | = | 8,275; 1,534 | 8,410; 1,510 | 8,278; 1,492 | 9,059; 1,040 | = |
| starved nodes, 2 ms a message, 20 s | 585; 2,588 | = | = | = | = | **480**; 2,242 | = |
| starved nodes, 10 ms a message, 20 s | 151; 5,457 | | | | | | = |

- **The growth of the two windows is most of the gain,** each on its own loads. It costs up to 5% of the goodput at the onset of an overload, and a send window at its floor refused nothing after the slow second.
- **Parking gains nothing where it was meant to:** healthy shards are served as well without it. Its one clear effect is a p99 of 1.5 s instead of 2 in the overload of one shard. It is a candidate for deletion.
- **The later refusal is a trade.** It absorbs longer bursts and halves the refusals after a slow second. It costs 7 to 10% of the goodput in an overload's first 5 or 6 s, and 500 ms of p99. The burst of 1 s, which the table above credits to the backlog, does not need it.
- **The timeout from arrival changed no figure** of these loads. `RequestArrivalTest` shows its effect after a pause of 7 s.

## Cost: the first seconds of a true overload
Commits in each second, with immediate retries. No outcome was unknown, no leader timed out, and the second second after the overload was normal.

| overload | before | after |
| --- | --- | --- |
| one shard, 4 times about 4,400/s | 3,669, 4,076, 4,451, 4,179, 4,159 | 3,535, 3,464, 3,958, 4,049, 4,126 |
| all shards, 3.3 times 11,000/s | 3,794, 6,612, 10,681, 11,010, 10,761, 10,804 | 4,165, **3,353**, 8,996, 11,036, 11,006, 11,040 |
| 3 of 500 assigned, 8,000/s, until they gather | 1,180, 1,277, 1,499, 1,658, 2,873 | 1,003, **932, 824**, 1,620, 2,813 |
| the same at 1 ms a message, 6 times 170/s | 48, 109, 143, 154, 152, 146 | 49, 112, 156, 147, 154, 155 |

Refusals begin after 1.6 s instead of 1, so 40 to 60% more requests are pending then, and the simulator charges as much for refusing one as for running it. **The second and third rows miss 80% of the capacity over these seconds.**
A growth time of 1.3 s refused the bursts of 1.5 s in `BacklogTest`.

## Options and wrong guesses
| option | result |
| --- | --- |
| The round trip minus its minimum as the signal | Not built: jitter, stalls and slow disks would shrink the window |
| The mean lateness instead of the smaller of two | The same goodput, and more requests pending |
| An idle window of 2,048 prepares, as before | Answers took 500 ms at the onset, and the first second had 3,200 commits; 1,024 gave 4,100 to 4,300 |
| A floor of 256 | 4,050 to 4,100 commits/s at the hot shard, against 4,300 to 4,500 with 512 |
| An event window that grows until its loop's delay is 50 ms | Under uniform overload, the less busy nodes pushed the busiest to iterations of 400 ms: 8,100 to 10,000/s. Shrinking to 128 on a busy loop gave 10,700 to 10,900 |
| An event window that follows the same 10 ms as the senders | Other shards' prepares starved the hot shard's own requests, which were refused after a burst. Own requests now yield later |
| Parking on a loop that is overloaded itself | Its backlog moved between two queues, each with its own 1.5 s, and a hot shard fell to 500 commits/s |
| Evicting the waiters of any silent shard on a busy loop | 40 to 90 commits/s instead of 145 at 1 ms a message, where every shard seems silent. The failure detector decides there |
| Dropping queued requests after 1.2 s instead of 400 ms | No better |
| Thrashing from one waiter in 3, 4 or 5 | 378, 897 and 1,085 commits in the first second of a contended overload, against 1,295 without that condition. With 4, recovery at 25 ms took over 3 s |
| Parked events that resume unseen | They all queued behind a move, and saturated its loop: 18 of 39 subtrees were left after 2.4 s. Waiting while the window thrashes moved all in 1.2 s, with nothing refused |

An overloaded state that lapsed on starved nodes left 28 to 44 outcomes of `StarvedNodesTest` unknown. It now lasts while the window is congested. That test is sensitive to its seed, so this does not show that none remain.

## On real machines
With the first version of this change, 18 machines refused nothing at 25 ms or in the loss of a zone. Ten machines at 60,000/s refused requests that had waited for only 400 ms, and one went on refusing 200 to 900/s for 8 s.
An overloaded queue accepts a wait of only 50 ms, which any stall exceeds, and each refusal prolonged that state. So a queue now becomes overloaded only at a wait of 1 s, and recovers after a second with less than one refusal for five removals.
The uniform overload above had the same figures afterwards. Stalls of 70 ms in every 250 still prolong it. **This was not measured on machines,** and a slight lasting overload now has waits of up to 1 s.

Keeping the event window above 128 until the loop's standing delay exceeds 10 ms cost 6% of the goodput under uniform overload, and was dropped.

## Count
Removed: the burst factor, the spreading throttle, the backlog's five exceptions with the compiler's clock, and shrinking for stalls that are not the loop's work. Added: the report, the two growth rules and parking.
`Backlog` shrank by a quarter, but `EventWindow` grew by half, and the package from 1,066 to about 1,260 lines. **The goal of less code is missed.**

## Open
- A shard's own requests can still be refused after a slow second, while the senders' backlogs drain first. At four fifths of the capacity, 2 of 6 seeds refused 180 and 304 requests.
- At four times 10,000/s on all shards, the first 3 s commit about half of that rate. `OverloadOnsetTest` has both as expected failures.
- A node with one loop cannot see how long a request has waited in its socket.
- Events that wait behind a move keep up to four slots for each context.
