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

The same comparison was repeated with the later fixes, on a host that other tenants disturbed. Again every history passed, and nothing was refused or unknown.

| | 99bb62c | 319b009 |
| --- | --- | --- |
| p99 in the worst second, ms | 42, 26, 45 | 46, 27, 16 |
| p99, ms | 24.6, 20.2, 12.6 | 30.9, 22.9, 12.2 |
| p50, ms | 8.6, 9.1, 4.8 | 14.0, 11.5, 6.0 |
| nodes' CPU for a request, µs | 830, 785, 974 | 791, 845, 1,044 |
| snapshots | 18, 20, 20 | 56, 34, 30 |
| mean sync, ms | 1.24, 1.37, 0.95 | 1.80, 1.56, 0.98 |
| steal, cores | 1.2, 1.7, 0.2 | 2.9, 1.2, 0.2 |

The median is higher in each pair: by 1.2 ms in the quiet one, with 7% more CPU. The records that let `recover` list partial events add writes to every event across shards,
and are the first suspect.

The fixes from 5425cd4 to 8dc8bdd cost nothing that three pairs could show. Every history passed, and nothing was refused or unknown.

| | 5425cd4 | 8dc8bdd |
| --- | --- | --- |
| p99 in the worst second, ms | 38, 38, 18 | 36, 23, 20 |
| p99, ms | 25.3, 29.2, 13.5 | 26.9, 18.4, 15.9 |
| p50, ms | 12.2, 10.3, 6.3 | 12.0, 8.4, 7.5 |
| nodes' CPU for a request, µs | 895, 976, 1,045 | 897, 1,013, 1,016 |
| mean sync, ms | 1.44, 1.23, 0.99 | 1.42, 1.04, 1.11 |

Nor did those from 8dc8bdd to 5c1a24b, on a disturbed host. Nothing was refused or unknown. Two histories of 5c1a24b could not be checked, because [their export failed](bugs/export-fails-without-writers.md).

| | 8dc8bdd | 5c1a24b |
| --- | --- | --- |
| p99 in the worst second, ms | 23.5, 52.8, 34.0 | 55.2, 24.0, 16.9 |
| p99, ms | 18.1, 43.5, 15.8 | 42.3, 18.9, 12.7 |
| p50, ms | 8.2, 25.5, 6.4 | 18.2, 7.8, 6.0 |

No fix was timed by itself, and the highest sustained rate was not measured.
