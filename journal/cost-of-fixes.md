# What the fixes cost the main job

`scripts/benchmark replay` of `opening`: 20,000 requests/s on 40 nodes, on an otherwise idle machine with 32 AMD EPYC cores, over loopback. The two commits ran alternately,
three times each. Every history passed the checker, and nothing was refused or unknown.

| | 99bb62c | 36bb36f |
| --- | --- | --- |
| p99 in the worst second, ms | 13.8, 13.5, 10.6 | 11.0, 12.9, 15.3 |
| p99, ms | 10.0, 8.7, 9.0 | 9.8, 9.7, 9.8 |
| p50, ms | 4.9, 4.7, 4.7 | 5.1, 5.1, 4.8 |
| p99 in the first second of the warm-up, ms | 15, 16, 15 | 32, 31, 32 |
| nodes' CPU for a request, µs | 1,037, 1,048, 1,032 | 1,067, 1,069, 1,078 |
| import, s | 8.2, 7.4, 7.7 | 8.6, 8.2, 8.1 |
| mean sync, ms | 0.91, 1.01, 0.97 | 0.91, 0.97, 0.82 |

The fixes between the two cost about 3% of CPU and 0.4 s of the import, and double the p99 of the first second after an idle period. That last cost was not traced; standing
copies now expire, and the first requests also read the university's import flag. The worst second is within the earlier range.

No fix was timed by itself. Neither the highest sustained rate nor the fixes after 36bb36f were measured.
