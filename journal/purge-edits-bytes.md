# A purge edits bytes and builds no object

## Problem
`deploy --drop Line.item` decoded each unit and encoded it again without the member. That made the purge depend on the application:

| the unit | what happened |
| --- | --- |
| has a removed enum constant or subtype | it did not decode, so it [kept its ownership edges](bugs/dropped-component-beside-removed-constant.md), and the purge counted as finished |
| has a record with an added component | the constructor ran, and could add or omit contexts. `StatePurge` had code to *add* edges |
| has keys that the new `equals` merges | entries vanished, so each partial result was decoded once more to check it (`isDecodable`) |

## Options
- **Tolerant decoding,** with stand-ins for unknown constants and subtypes. Not built: it fixes the first row only, and every codec would need the mode.
- **Scanning the bytes without types,** as `Members` does. Impossible: an encoded record does not name its class, and two classes can have a member with one name.
- **Following the declared types through the bytes (chosen).** `MemberEraser` omits the dropped members and copies everything else. It runs no constructor, `equals` or `compareTo`, and can only release contexts.

It erases only a member that the running class lacks. `EdgeVerifier` passes the drops of all versions, and a later class may have reused the name of a dropped subtype.

## Values that an earlier purge skipped
A finished purge now leaves an `ERASED_MEMBER` record in the descriptor, and a deployment repeats every member purge that has none. Earlier releases wrote none, so that happens once.

- **Marking the drops as pending when an old descriptor is read** looked shorter, but is wrong: a deployment of the same jar would see nothing new, write no history, and finish a purge that erased nothing.
- **Starting the purge from a node** would need a second driver beside `Deployer`. So the upgrade has a step: run `deploy` once.

Checked once on three real nodes. 174a0edb dropped `Line.card` beside a removed constant, and refused to delete the card. After the upgrade and one deployment of the same jar the deletion committed,
two more deployments changed nothing, and a version with the constant read the line.

## Cost
- The elements of a hash set keep their old order until the next write, which may not be the canonical one. `isUnchanged` already allows that for values of an earlier version.
- A dropped member inside a subtype that the running version lacks stays stored. It owns nothing, since removing an owning subtype needs its own drop.
- 184 lines added and 94 removed: `FieldReencoder`, `reencodeFirstValue`, `isDecodable` and the added references. The plan expected a net deletion, but the traversal is longer than the two calls that it replaces. No time was measured.

`DroppedSubtypeTest` covers seven kinds of location, and reads the removed constant and subtype again in a third version.
