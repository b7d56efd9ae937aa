# What the bug fixes cost the main job

`scripts/benchmark replay` with `opening` at 20,000/s for 20 s, on 40 nodes on one quiet machine of 32 cores. Loopback, syncs of 0.9 to 1.0 ms. The commits alternated, and every history passed the checker.

| commit | p50, ms | p99, ms | worst second, ms | CPU for a request, µs | refused or unknown | steal, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 3c12e536 | 6.2, 6.0, 6.1 | 11.5, 11.2, 12.0 | 14.4, 13.6, 32.3 | 1,006, 987, 995 | 0 | 0.2, 0.1, 0.2 |
| 93eb7988 | 5.9, 5.8, 6.0 | 10.8, 10.7, 10.6 | 15.2, 13.7, 12.9 | 972, 982, 974 | 0 | 0.0, 0.0, 0.1 |

No cost shows. The small gain goes with less steal, and is not attributed to a change.

One run of c5bda908 on another idle machine of 32 cores, with syncs of 0.55 ms, also refused nothing and passed the checker. Its worst second had a p99 of 7.3 ms.

## Under contention: no result

`last_seats` for 10 s, in the same way, on a host that took cores away. Three of six runs exceeded a timeout of 120 s: two of 3c12e536, and one of c5bda908. The others passed the checker.

| commit | p99, ms | refused in the warm-up; afterwards | steal, cores |
| --- | --- | --- | --- |
| 3c12e536 | 43 | 1,235; 0 | 0.6 |
| c5bda908 | 46 | 56; 0 | 0.9 |
| c5bda908 | 307 | 24,331; 385 | 3.0 |

A regression is neither shown nor excluded. A handed run that assumes a counter reads without its page since bb50ba07, so repeat this on a quiet host.
