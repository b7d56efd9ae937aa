# The encoding of values

## Problem

Four parts of the runtime each need something of stored bytes:

1. Guards compare bytes, and a mutable object is written back only if its bytes changed. Equal values
   need equal bytes, or a read turns into a write.
2. Ownership maintenance and moves find references to contexts without the application's classes.
3. State survives added, removed and reordered members with no migration.
4. Arguments come from clients, so input must not choose the class to instantiate.

## Options

Only the last was built. The others were ruled out by these requirements, not by measurement.

| option | why not |
| --- | --- |
| Java serialization | Input names classes, and hash tables are written in iteration order. The sample below takes 360 bytes |
| A general object serializer | Requirements 1 and 2 would have to be added around it |
| Members by position, with a schema version per value | The smallest, but two versions give two encodings of one map key, and a scan needs every old schema |
| A tag per value and a 32-bit name hash per member | Chosen. It costs 5 bytes per member |

The sample is a record of two short strings, an `int`, and a nested record of an `int` and two
`LocalTime`s. It takes 66 bytes. Three runs of a million iterations, in thread CPU time on a heavily
shared 32-core machine: encoding 737, 481 and 417 ns; decoding 272, 272 and 160 ns. That uses core
reflection. Generated codecs were not tried.

## Decisions

- **Members with default values are omitted.** A record with a new component then encodes its old
  values as before, so stored map keys are still found. The price is that `int` cannot become `Integer`:
  a stored 0 would read as null.
- **Every integer has the counter's encoding.** Escrow needs no second format, and `int` widens to
  `long` with no conversion.
- **Strings are CESU-8.** `getBytes(UTF_8)` replaces an unpaired surrogate by `?`, which would merge
  distinct keys, and UTF-8 sorts supplementary characters differently from `String.compareTo`.
- **Subtypes are ids towards a node and names towards a client.** A node has the list of classes and
  resolves no name. A client has no list, and accepts only names from the jar of the called class.
- **Hash maps become `UnorderedMap`.** The first plan made iteration deterministic by rewriting
  `new HashMap` to `LinkedHashMap`. The codec could then not tell an order that the program relies on
  from an accidental one, and had to either lose the first or store the second. A marker subclass keeps
  them apart.

## A failure

Clients create exceptions without running a constructor, so that any application exception works. A
test with `IllegalFormatConversionException` showed the flaw: its `getMessage` reads private JDK fields
that were not sent, and threw a `NullPointerException` on the client. A JDK exception that overrides
`getMessage` now travels as its nearest superclass that does not.
