# Holding the main job between machines

## Questions that needed machines
One machine has no steal that differs by node, no round trip, and one disk for all replicas. So it cannot answer these:

1. Which mechanism changes leaders in a healthy cluster, and what refuses requests after a zone has returned? Eighteen servers in three zones are the smallest cluster that showed both.
2. Do the new flow control, failure detector and pacing of a returning node remove those refusals, and the ones at a round trip of 25 ms? The same eighteen.
3. What rates do 10 and 40 machines hold with early spreading, and what is the main job's worst second on 40? The targets name those sizes.
4. Why does a loop wait for a core for 60% as long as it runs, beside idle cores, and can a node avoid that? It occurs only on small virtual machines. Six servers are enough.
