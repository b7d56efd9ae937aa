# The boot marker on a disk, or in full shared memory

**Found by** a review of the source, which also reproduced the crash. With `/dev/shm` on a disk, a volume snapshot restored the marker together with
the old log, so the replica voted at once. With `/dev/shm` full, a node died with "a fault occurred in an unsafe memory access".

**Cause.** Any writable `/dev/shm` passed for memory. The marker's file was mapped before it had a page, so the first access got SIGBUS.

**Fix.** The marker is used only on a tmpfs or a ramfs. Its page is allocated by an ordinary write before the mapping. If that fails, the node logs the cause and runs without a marker.

**Cost.** Without a marker, each restart waits for the other replicas, as after a reboot.

**Not possible: a virtual machine that is restored with its memory.** Take voters A, B and C. C lags, A and B commit an entry, B stops, and A is restored to a time before
the entry. A and C are then in exactly the state that a pause of A before the entry would have left, and in that state they must elect a leader. No rule on A or C can
separate the two, and a clock cannot either, since a pause lasts as long. [Epochs](replaced-machine-votes-with-old-disk.md) catch it only if A was verified again in between.
A restore of the disk alone, or a reboot before the node reaches the others, is safe.

**Test.** `BootMarkerTest`.
