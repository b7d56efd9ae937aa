# The baseline, and the distance from it

The published scheme and its optimizations were written together, with a switch for each, so no commit has
exclusive admission alone. The tag `baseline` is 20ab609, the first commit that ran the main job at full
size. With every feature disabled it is the published scheme; that rate was only simulated (75/s, see
`admission-and-commit.md`). The baseline's own sustained rate lies between 5,000/s (p99 13 ms) and 10,000/s (59 ms), in single runs. Later figures are in
`one-machine-figures.md`.

Alternating runs of `opening` at 20,000/s, 40 nodes, on a 32-core machine that ran nothing else. All twelve
histories passed the checker.

| placement | commit | p99, ms | refused | import, s | CPU-seconds lost to the host |
| --- | --- | --- | --- | --- | --- |
| ownership | `baseline` | 9028, 1999, 735 | 109,776, 2, 0 | 62, 42, 39 | 98, 10, 1 |
| ownership | d71920f | 17.5, 16.0, 17.2 | 0 | 18, 17, 17 | 3, 1, 1 |
| scatter | 1c536f3, before the work on CPU | 112, 44, 86 | 0 | 39, 28, 28 | 174, 4, 91 |
| scatter | 328eccd | 30, 25, 27 | 0 | 20, 18, 22 | 9, 6, 29 |

The host disturbed the older commits more, so the fair comparisons are 735 to 17 ms and 44 to 25 ms.

A wrong guess: tuned PostgreSQL was expected to sustain about 10,000/s on this machine. It held 20,000/s.

## Operations under that load
- A backup at 20,000/s on 40 nodes (f48d19a) wrote 208 MB in 3.0 s with nothing refused, and restored onto
  12 nodes in 5.5 s. The invariants held, and all 543,412 events acknowledged before it were present.
- Growing from 20 to 40 nodes and restarting each in turn (8c7c177, load average over 60) passed the checker,
  but p99 was 2,255 ms, with 65,596 of 7.2 million requests refused and 1,332 unknown. The trace ended before
  the last restarts and the drain. Cold JVMs on saturated cores are the suspected cause (`jvm-options.md`).
- The independent check, repeated at f48d19a and after the last fix (e423a91), passed for every promise.

## The sustained rate
At 50,000/s under `ownership`, alternating: d71920f had p99 86, 47 and 37 ms (105 refused in the first run), and
e423a91 had 39, 33 and 28 ms. Time lost to the host fell during the series, so no gain is claimed between them.
