# What the bug fixes cost the main job

`scripts/benchmark replay` with `opening` at 20,000/s for 20 s, on 40 nodes on one quiet machine of 32 cores. Loopback, syncs of 0.9 to 1.0 ms. The commits alternated, and every history passed the checker.

| commit | p50, ms | p99, ms | worst second, ms | CPU for a request, µs | refused or unknown | steal, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 3c12e536 | 6.2, 6.0, 6.1 | 11.5, 11.2, 12.0 | 14.4, 13.6, 32.3 | 1,006, 987, 995 | 0 | 0.2, 0.1, 0.2 |
| 93eb7988 | 5.9, 5.8, 6.0 | 10.8, 10.7, 10.6 | 15.2, 13.7, 12.9 | 972, 982, 974 | 0 | 0.0, 0.0, 0.1 |

No cost shows. The small gain goes with less steal, and is not attributed to a change.
