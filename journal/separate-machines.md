# What separate machines and long runs showed

The figures are in `docs/benchmarks.md` and `docs/faults.md`.

- **Adding machines did not raise the sustained rate.** One thread leads the hot department however many
  machines there are. Without a hot department, 20 and 40 machines did carry more than 10.
- **Restarts cost a spike under TLS**, because a new leader opened its connections only when it needed them.
  Nodes now connect ahead of leadership (e423a91).
- **The 200-node run took three tries.** In the first the import failed: two nodes exited when a worker's run
  outlasted its shard's leadership (fixed in 8720442). In the second, 845 unknown outcomes stayed unresolved,
  because the generator looked them up only after the run, when they had expired. It now looks them up during
  the run (e761f9c). The third passed.
- **400 nodes sustained no rate**, and their import took over nine times as long for ten times the data on ten
  times the nodes. The cause was not established.
