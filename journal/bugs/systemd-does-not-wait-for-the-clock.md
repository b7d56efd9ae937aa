# The systemd unit did not wait for a synchronized clock

**Found by** a review of the unit against systemd's manual.

**Cause.** `time-sync.target` waits only if the time service's wait unit is enabled.

**Fix.** The installation steps enable it. The unit does not name one, since `systemd-time-wait-sync` and `chrony-wait` belong to different time services.

**Test.** None: the steps were not run under systemd.
