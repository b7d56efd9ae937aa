# Validating plans by value, not by version

## Problem
A plan runs on cached state, so each shard must check what the run read. The starting design gave every
unit a version, the `(shard, term, index)` of the entry that wrote it.

## Options
| | versions | values (chosen) |
| --- | --- | --- |
| stored per unit | about 10 bytes more; a roster entry is about 20 | nothing |
| absent entries and ranges | need tombstones or a per-collection version, which makes different keys conflict | a guard says "absent", or carries a SHA-256 of the range |
| an uncommitted version is cached and its number reused | must be prevented | cannot matter: the value is either there or not |
| moving a context, restoring a backup | versions must move too | nothing to move |
| a value changes and changes back | replans | commits, and is right, since all units are held at one instant with the values that the run saw |
| prepare size | 10 bytes a unit | the value up to 96 bytes, else a 32-byte digest |

These were compared by reasoning; versions were not built. Escrow guards are predicates on values
already, so versions would have been a second mechanism.

## What it made possible
A run may *guess* a value instead of fetching it. `roster.add(student)` guesses absent and
`roster.remove(student)` guesses present. A wrong guess costs one more round trip and no log entry, and a
right one saves a fetch on every enrollment. With versions the entry would have to be fetched first.

## A wrong turn
Corrections first left out values above 1 KiB and only invalidated the cache, to keep answers small. A
run that guesses never misses, so it would have guessed the same again until its deadline. The same held
for a header, which a run guesses to be absent when it creates a context. Corrections now always carry the
value, and an answer that would be too large carries only the first of them.
