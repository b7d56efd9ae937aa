# Flow control by queueing delay

Supersedes the constant windows of [one bound on running events](one-bound-on-running-events.md), and the rules for a backlog in [a sudden overload](sudden-overload.md).

## Problem
The send window and the event window were constants, so the round trip limited the rate: 18 machines refused 5 to 9% of 20,000 requests/s at 25 ms while their loops idled.
