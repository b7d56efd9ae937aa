# The cost of planning an event

## A swap
The goal was 10 µs. It was missed.

One thread planned 1,999 different swaps within a department (three enrollments per student) in a loop, on
the real cache and store, with four of five shards remote and cached. The figures are thread CPU time per
swap in windows of 2,000 swaps, from three runs of each variant, side by side. The 32-core machine had a
load average above 50 throughout, so the best window is the nearest estimate of an idle core. No network or
disk is involved.

| Variant | Best window, µs | Median window, µs |
| --- | --- | --- |
| As committed | 12.8, 13.3, 12.9 | 20.1, 24.7, 21.7 |
| Plus a table of home copies that skips the forward, and a memo of the header | 12.5, 12.6, 12.3 | 21.1, 22.2, 20.0 |
| Plus a byte loop instead of `Arrays.compareUnsigned` in pages | 12.0, 12.0, 11.7 | 19.4, 21.9, 19.9 |

A swap allocates 21 KB, no site more than 11% of it. The profile gave 43% of the time to point reads of the
view, 24% to locating contexts (mostly such reads), 10% to path validation, 9% to decoding values and 5% to
building the footprint.

The guess that halving the look-ups for a location would save over a tenth was wrong: it saved about 4%.
Each variant gains about 0.5 µs, which is within the noise of the medians, and neither was kept. What
remains is spread over 8 contexts and 28 claims. Not tried: keeping decoded final fields across runs, and
interning context keys so that a run reaches a cached copy without hashing.

## Bulk events
A miss repeats the run, so the number of misses must not grow with the number of contexts. The test
iterates over 10,000 scattered children, each with a set holding one leaf, and reads a set in each leaf.

| Prefetch after a miss | Runs |
| --- | --- |
| Every referenced context, its first entries, and its members' summaries | Over 500 (stopped): one miss per leaf |
| Recursively, each collection that the run has read in some context of the same class | Under 60 |

Following only the collections that the run has read also keeps an event that names 60 departments from
fetching their courses. All of this work happens after a miss, so a run that hits pays nothing.
