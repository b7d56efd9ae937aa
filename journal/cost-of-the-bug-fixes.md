# What the bug fixes cost the main job

`scripts/benchmark replay` with `opening` at 20,000/s for 20 s, on 40 nodes on one quiet machine of 32 cores. Loopback, syncs of 0.9 to 1.0 ms. The commits alternated, and every history passed the checker.

| commit | p50, ms | p99, ms | worst second, ms | CPU for a request, µs | refused or unknown | steal, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 3c12e536 | 6.2, 6.0, 6.1 | 11.5, 11.2, 12.0 | 14.4, 13.6, 32.3 | 1,006, 987, 995 | 0 | 0.2, 0.1, 0.2 |
| 93eb7988 | 5.9, 5.8, 6.0 | 10.8, 10.7, 10.6 | 15.2, 13.7, 12.9 | 972, 982, 974 | 0 | 0.0, 0.0, 0.1 |

No cost shows. The small gain goes with less steal, and is not attributed to a change.

One run of c5bda908 on another idle machine of 32 cores, with syncs of 0.55 ms, also refused nothing and passed the checker. Its worst second had a p99 of 7.3 ms.

## Under contention

`last_seats` for 10 s, in the same way. Every history passed the checker, and nothing was refused after the warm-up.

| commit | p50, ms | p99, ms | worst second, ms | CPU for a request, µs | refused in the warm-up | steal, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 3c12e536 | 15.9, 12.7, 12.6 | 35.8, 33.4, 28.7 | 42, 45, 48 | 1,117, 1,144, 1,157 | 0, 0, 70 | 0.7, 0.1, 0.0 |
| bd5e4ed9 | 13.4, 12.8, 13.5 | 32.3, 35.2, 32.4 | 41, 62, 48 | 1,146, 1,172, 1,160 | 0, 0, 33 | 0.1, 0.0, 0.2 |

The ranges overlap, so no cost shows here either, although a handed run that assumes a counter reads without its page since bb50ba07.
An earlier series gave no result: its host took up to 3 cores, and three of six runs timed out. One run of c5bda908 refused 24,716 there.
