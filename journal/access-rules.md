# One access rule for each method of each class

## Problem
Testers passed the checks on five paths: an override by erasure, Kotlin's `internal`, a search through a superclass, a stored outcome, and a subscription's deletion. Each path had its own check, or none.

## Options
None was timed; the choice is by what each leaves open.

| question | option | result |
| --- | --- | --- |
| Which declarations are one method? | Resolve generics by reflection in every supertype | Imitates javac, and misses Kotlin's `credit(long)` for `Ledger<Long>` |
| | **Follow descriptors and bridges in the class files** | Chosen: it is what the JVM does |
| A jar whose declarations disagree | Refuse it | A stored jar would have to stop, or leak |
| | **Require what any declaration requires** | Chosen |
| Stored outcomes | Scope idempotency keys by token | A retry after a change of token would run twice, and keys are documented as shared |
| | Store the caller | Two services could not share the key of an open method |
| | **Store the required roles** | Chosen. A token can still use up a key that it guesses |
| A read-only subscriber | Refuse acknowledgments too | Breaks every consumer that followed the manual |
| | **Refuse only administration** | Chosen |

A first idea was to answer a revoked token's repeated key with `FORBIDDEN`. Its own earlier copy may have committed, so that would be a wrong answer.
