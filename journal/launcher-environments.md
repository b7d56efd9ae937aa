# The launcher in other environments

Four faults came from triggers in public bug reports. Each was reproduced, and has a case in `LauncherScriptIT` that failed before.

| trigger | cause | fix | rejected |
| --- | --- | --- | --- |
| An AOT cache from a newer CPU | The cache held the JVM's call adapters as machine code (JDK-8388703) | `-XX:-AOTAdapterCaching` when creating and using it | The CPU's flags in the cache's name: an image that was built elsewhere would never use its cache |
| A jar becomes six months old | The cache's name hashed `ls -l`, which then prints the year in place of the time | `stat`, with seconds | Sizes only: the JVM rejects a cache after a change of time, and nothing would create it again |
| `JAVA_TOOL_OPTIONS=-XX:+UseG1GC` | The JVM that measures the machine selected a second collector, and its error was discarded | That JVM selects none, and its error is printed. The launchers turn every collector off before they select theirs | Adopting the inherited collector: a setting for all Java programs would cost a node its tuning and its cache |
| BusyBox | Its `setsid` and `setpriv` exist, without the options | Run the same prefix on `true` first | BusyBox's plain `setsid`: Ctrl-C would [not end the command](bugs/interrupted-restart-continues.md) |

**Checks.** Under `qemu-x86_64 -cpu Nehalem`, with caches from the host, both profiles died of SIGILL before, and both now start with their cache in use. With BusyBox 1.35's `setsid`, `setpriv`, `stat` and `awk`, a cluster starts and stops.

**Cost.** The JVM generates its adapters at each start, which was not timed. With BusyBox, as on macOS, the nodes stay in the caller's session. About 25 lines added, 8 removed.
