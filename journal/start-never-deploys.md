# `cluster start` never deploys

Supersedes [a repeated start undoes a deployment](bugs/repeated-start-undoes-deployment.md), and the regression in [a multi-release jar ran its base classes](bugs/multi-release-jar-runs-base-classes.md).

## Problem
`cluster start --app JAR` deployed a jar that differed from the previous start's. So it had to guess whether a command was a repetition or a request for a change. Five fixes added three files of digests,
which `deploy` also wrote. A `deploy` through a copy of `cluster.json` could not write them, so repeating a refused start still replaced a later version with an earlier one.

## Rule
Only `deploy` changes the application. `cluster start` accepts the running jar, or that of its last successful start. With another it starts the nodes, exits with 1, and prints the `deploy` command.

| option | verdict |
| --- | --- |
| Store the started jars in the cluster | Closes the case of the copy, and keeps the guess: a rollback and a repetition are the same command |
| Ignore `--app` once the cluster exists | A developer who rebuilds and restarts would test the old code without noticing |
| Accept only the running jar | An unchanged service script would fail after each `deploy` |
| Refuse before starting the nodes | The running version is known only once shard 0 has a leader, and a wrong jar would become an outage |

## Cost
A developer runs `deploy` after a rebuild. A start whose jar is not the recorded one runs one read-only event on shard 0.
A multi-release jar that 0.1.0 started differs from the stored classes, and needs one `deploy`.

The product has 165 lines removed and 83 added, and three files of digests fewer. 167 lines of tests of the guess were removed.

**Tests.** `RepeatedStartIT` deploys through a copy of the descriptor. `DeploymentIT.restartWithAnotherJarKeepsTheStoredVersion`.
