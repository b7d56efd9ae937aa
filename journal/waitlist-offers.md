# Offers that can be taken

## Problem
An offer reserved a seat in its section only. The course or the quota could fill before the student accepted, nobody could wait for a full course,
and a student in another section of the course was rejected by both `acceptOffer` and `swap`.

## Options
| option | verdict |
| --- | --- |
| A separate `reserved` counter in the course and the quota, added in each limit check | Rejected by argument: every enrollment would read it exactly, so each offer would conflict with the whole department |
| **Count held seats in the existing counters**, and subtract them in the getters | Built. An enrollment touches the same units as before |
| Read the section's offers and waitlist in every enrollment | Two more remote units for each. The student records its own waitlists instead, which is one local unit |
| Make every offer in the department, by a follow-up | A plain `enroll` could take the seat before the follow-up runs |

An event that enters at a section cannot reach its owners. So `setCapacity`, `leaveWaitlist` and `expireOffer` offer at once, and a follow-up holds or frees
the seats above, or returns the offer to the queue. A drop searches for blocked sections only if the course or the quota has at most one free seat, which is
an escrow comparison on a unit that it writes anyway.

`expireOffer` stores no due time. It tries to cancel the offer's timer, which succeeds only if the caller is not that timer.
