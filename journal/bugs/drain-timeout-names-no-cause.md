# `drain` times out without a cause

**Found by** the check of the promises, once, on a starved machine under faults. That run was not reproduced, and its cause is unknown.

**Cause** of the missing explanation: the message listed only the cluster's problems, and a replica that lacks a destination, or whose successor is catching up, is not always one.

**Fix.** The message names each replica that the node still has, and what it waits for.

**Test.** `DrainBlockersTest`.
