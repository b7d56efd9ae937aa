# An independent trial of format 5

A tester who had written none of the changes since 174a0edb tried 224a38ed on real processes, with plain use and ordinary faults.
The trial found no lost data and no wrong answer. The machine was heavily overloaded, so no time here is a figure. [The changed tests](review-of-changed-tests.md#the-changes-of-format-5) have their own review.

## Upgrades

Each release was backed up and killed under load. The new build opened the directories, and restored the backup onto a new cluster.
The bank runs keyed transfers across shards with timers and dead letters. Every acknowledged transfer must be there once, every timer must fire once, and a repeated key must give its first outcome.
Its cluster then gets a second loop and another kill. The registration example must have every acknowledged version of each student, and pass its checker.

| written by | application | acknowledged, and all present | present in the backup |
| --- | --- | --- | --- |
| 7e05279 | bank | 9,003 | 8,138 |
| 7e05279 | registration | 17,324 | 13,882 |
| 174a0edb | bank | 5,250 | 4,800 |
| 174a0edb | registration | 14,328 | 9,190 |

All four had also passed on b22e8011. The bank's script got one change for 174a0edb, which needs `tenure found`.

## The promises

| seed of `scripts/check-promises` | requests | node faults | deployments | violations |
| --- | --- | --- | --- | --- |
| 352817 | 36,455 | 42 | 11 | 0 |
| 918273 | 36,327 | 36 | 8 | 0 |

Refusals were 41% and 57% of the answers. The suspect was the sender that now waits for its recipient's shard. But in one run of 70 s side by side on the same cores,
174a0edb had 12,749 refusals and 3,951 commits, and the new build 12,323 and 4,267.

## Plain use

| area | tried | result |
| --- | --- | --- |
| Follow-ups | 2,371 follow-ups and timers while three nodes were killed in turn; an id deleted and reused in each outage | Each delivered once. No successor got its predecessor's timer |
| Old timers | For a live, a reused and an unused id, across each upgrade | From 174a0edb, as sent. From 7e05279, the unused id's is a dead letter, and the id that it had reused gets the timer, as that release documented |
| Keys | Java and HTTP keys of both releases, repeated after the upgrade; a linked set in another order | The first outcome. Another order is rejected for a new key |
| Records, placeholders, collections | Normalizing and copying constructors, also from a client with older classes; a subclass and a comparator in a result; `partitioningBy`; a removal in `forEach` | Right |
| `deploy` | After each upgrade: the same jar, a changed method, string, list and decimal constant, and an added constant, field, enum constant and component | No confirmation |
| Purges and returning fields | `--drop` of a component that holds a context; a removed field added again | The context can be deleted. The field needs `--reuse-stored` |
| Identity | Five styles of `equals` with a `this == other` shortcut; `==` on boxes, enums and a constant | Unchanged by both upgrades. See below for `compareTo` |
| The end of the log | Zeroed or truncated across a reboot on one node; zeroed on all three | Repaired; no shard served, `status` said why, and `recover` resumed all |
| Commands | `drain` and a restart; `cluster start` with the first jar and with another | The node stays out. The start never deploys |
| HTTP | `@JsonIgnore`, `@JsonProperty`, an omitted component, ids of 1,024 Chinese characters and `..`, `no_majority` | Right |
| Catalog and launcher | `TTH`, `TH`, `9 AM`, `4,000` credits, an unquoted `2,200`; ZGC in `JAVA_TOOL_OPTIONS`; an unknown JVM option | Read right, or refused with the cause |

Not tried: BusyBox, an AOT cache from another CPU, a small container, an interrupted `recover`, and a stored ownership cycle.

## Costs that ordinary programs meet

**`if (this == other) return 0` in a `compareTo` rejects its event on equal values after an upgrade** of a cluster that has been deployed to. It worked on both releases.
That is the rule of [lost identity](lost-identity.md), whose upgrade step now names this case. An exemption like that of `equals` was considered, and not made:
`this == other ? 0 : 1` is a known way to keep duplicates in a sorted set, and would be silently wrong for copies.

**A changed string constant can need `--drop`.** That happened in an application whose only `==` that could see a string were the shortcut `a == b || a.equals(b)` and a comparison of an `Object` with an enum constant.
It did not without them. The refusal named the constant twice, once as removed and once as new.
