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

## Cost
- The elements of a hash set keep their old order until the next write, which may not be the canonical one. `isUnchanged` already allows that for values of an earlier version.
- A dropped member inside a subtype that the running version lacks stays stored. It owns nothing, since removing an owning subtype needs its own drop.
- 184 lines added and 94 removed: `FieldReencoder`, `reencodeFirstValue`, `isDecodable` and the added references. The plan expected a net deletion, but the traversal is longer than the two calls that it replaces. No time was measured.

`DroppedSubtypeTest` covers seven kinds of location, and reads the removed constant and subtype again in a third version.
