# `==` rejects its event once a class has lost its identity

Supersedes the deployment rules of the entries on constants in `bugs/`. [How identity is stored](value-identity.md) is unchanged.

## Problem

Three known issues gave a silently false `==`:

- A class is stored with ids only while the application can compare it. After `--drop identity` added its first `==`, a stored constant was not `==` to the constant.
- Release 0.1.0 stored no ids. On real processes, `state == State.CLOSED` was false for a stored `CLOSED`.
- The check of constants skipped literals, `Byte` and `Boolean`, and took a constant that left its list for a harmless removal.

That check had a detector of moves and eight kinds of report, most of them added for one bug each.

Two tests showed that no decoding can be right. `status = Status.FROZEN` and `status = new Status("frozen")` store the
same bytes without ids, and expected true and false.

## Options

| option | verdict |
| --- | --- |
| Compare by content | `removeIf(x -> x == item)` would remove duplicates too |
| Always store ids | Costs every program bytes and a write at each first sharing, and repairs no stored data |
| Reject only objects without an id | An object in one location never has one, and two old copies can each get their own later |
| Refuse the deployment | Leaves upgraded data, which no deployment sees |
| **Reject `==` on equal content, for the classes that may have copies** | Chosen. `Optional` already works so |

A copy has the content of its original, so `==` on different content is always truly false, and stays allowed.

## The rule

The descriptor keeps `classesWithLostIdentity`, and each version's history gives it to the runs on every shard.
A class enters it at its first `==`, at a confirmed change of its constants, or at an upgrade.

- Two static constants are never copies of each other. Without that exemption, `state == OPEN` on a class without fields would be rejected for ever, even after `state = CLOSED`.
- An inherited `equals` cannot reject, since decoding a set calls it. So a deployment cannot give one to a class that may have copies.
  On data of 0.1.0 it tells copies apart, as that release's manual said.
- A string without an id is read as interned, so two such equal strings are `==`. That is unchanged.
- Constants are compared as sets of (path, content). One that disappears needs confirmation, and so does a new one with an earlier one's content.
  A new constant of a class with lost identity needs it too, since format 2 recorded no former constants.
- Decoding still reads a stored constant as the only one with its content. Deleting that was tempting, but earlier releases accepted renames
  without `@StoredAs`, and an inherited `equals` would turn false for their data.

**A wrong guess.** The canonical hash looked like the content. It omits ids, so it missed a literal that becomes a computed string, and
a part that becomes another constant with equal fields. A constant now also has the hash of its stored encoding. The first version of that hash
still missed the strings, because ids of library classes are written only for a run's resolver.

## Upgraded clusters

A cluster that never deploys again has no history, and its version unit is the same after 0.1.0 and after format 4. Only the descriptor on shard 0 differs.

| option | verdict |
| --- | --- |
| Every upgraded cluster loses all classes | Rejects correct programs on clusters that always stored ids |
| Read the descriptor in each process | Every restart would depend on shard 0 |
| Record the set at the first start | An event on all shards, which blocks them while one has no majority, even where no code uses `==` |
| **Record it when a comparison first needs it** | Chosen, as for the regional rules |

A new cluster must not wait for that event. A history digest in its version unit would add 32 bytes to a guard of every event, so an empty history is one byte.

A descriptor of format 3 at version 1 is exact. At a later version it may descend from 0.1.0, or from a confirmed loss, and records neither, so all its classes
count as lost. That rejects some correct comparisons. `--reuse-stored identity` is the operator's statement that no copies exist, and empties the set.

Three nodes and 8 shards, written by each release and then opened, restarted, and restored from a backup, without a deployment:

| comparison | 0.1.0 | upgraded from it | 174a0edb, before and after |
| --- | --- | --- | --- |
| stored constant, with the constant | false | rejected; true once assigned again | true |
| one record in two fields | false | rejected; true once assigned again | true |
| two equal records | false | rejected; false after `--reuse-stored identity` | false |
| two different records | false | false | false |

The comparison that triggered the recording took 0.8 to 1.3 s on a busy machine, since nodes poll once a second.
The four examples of both releases start and deploy without a confirmation.

## Cost

- More confirmations: a rename without `@StoredAs`, an insertion in a constant list, and a changed string literal in an application that compares strings with `==`.
- On a class with lost identity, a `==` of distinct instances encodes both. Other classes pay a thread-local read and a test of an empty set.
- More comparisons have a hook, of 4 bytes. Repetitions of `if (a == b) count++` that fit in one method, to within 32:

| operands | before | after |
| --- | --- | --- |
| a record | 5,031 | 3,843 |
| `String` | over 7,968 | 5,437 |
| `Object` | 3,843 | 3,843 |
| a JDK enum | over 7,968 | over 7,968 |

`ConstantCheck` went from 207 lines to 115. The change as a whole removed 453 lines of main code and added 776: the run-time check and the upgrade are new.

**Tests.** `LostIdentityTest`, `ChangedComparisonsTest`, `ChangedSharingTest` and `ChangedConstantsTest`.
