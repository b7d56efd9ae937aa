# The remaining silent differences of values and versions

## Problem

The work on [identity](value-identity.md), [collections](collection-shapes.md), [versions](version-compatibility.md)
and [idempotency keys](idempotency-keys.md) each listed cases that it left open. Each had to work, be refused, or be
shown to be no wrong result. The rejected options below were ruled out by argument, and no cost was measured.

## Initial values

The survey follows every call and lambda from a constructor, by name and descriptor, so it reaches overrides. In such a
method a parameter proves nothing, since `setLimit(5)` has one. Data flow across calls would accept `setNote(note)` too,
but a false refusal costs only a `--drop`. Reading the code found three more misses: a constant passed to `this(...)`, an empty
list that the constructor fills, and an inherited field, whose instruction names the subclass.

## Dropped instances in a remaining field

**Wrong guess:** that reading one already failed, and only had to become uncatchable. The first test committed with
`Asset/w` for a dropped `Wallet extends Asset`. A class without subclasses skips the header, so dropping the last subclass
turned its instances into empty instances of the superclass. A drop therefore names its topmost class, which keeps reading headers.
The class's name stays reserved while a field could hold an instance, or a rollback would find null in final fields.
Erasing the references instead has no meaning for a map key or a final field.

## Follow-up arguments

They were encoded by a client's codecs, which know only the constants that a class itself declares. The schema's know all.
An object without a mutable part gets an object id when it is sent, which writes its stored location once. Its collections
keep their stored shape, since the argument is decoded first and then stands for every location. An unmodifiable view can still
change after it was sent; a snapshot detects that, and rejects the event. An object with a mutable part stays a copy.

## `==` on unmodifiable collections

| option | verdict |
| --- | --- |
| Object ids | A tracked collection is many units, and has no location for an id |
| True if the content is equal | Allowed for the value-based `List.of`, but wrong for wrappers, and the stored shape does not tell them apart |
| Refuse `==` on collection types at load | Any comparison of two `Object`s would be refused |
| Reject the event if both are unmodifiable and equal | Chosen. In every other case two stored collections are distinct |

`first == second || first.equals(second)` is exempt, since its result does not depend on identity. The exemption applies to
boolean methods, and [checks the operands and the branches](bugs/unrelated-equals-exempts-a-comparison.md).

## Constructors that modify an argument in place

Comparing components before and after the constructor compared a list with itself. Decoding twice is exponential in the
nesting depth, and encoding a copy needs a catalog that clients lack. `ValueSnapshot` records the content of each container and
restores it. On a node, a record whose constructor calls nothing and computes nothing skips it. A client cannot tell, and
copies the element references of each collection in a record of a result. The validation of plain objects had the same fault.

## Parameter names

They are read from the local variable table if `-parameters` was not used. Adding them to the rewritten class instead would
also change how HTTP matches members and constructors, and would not reach clients. A class with neither attribute has no names,
and a swap in it is undetectable, as it is for a compiled caller in plain Java.

## Idempotency keys and computed members

HTTP sends a constructor's input, and a Java client its output. `" x "` over HTTP and a stripped `"x"` from Java are a mismatch, and
so is an omitted computed field. This remains. Matching them needs the constructor's result before the event, but a constructor can
read contexts and the time, and a stored outcome must be found without running code. The mismatch is an explicit rejection: nothing
runs twice, and the outcome stays available to the call as first sent. `HttpOutcomesIT` checks that.

## Type variables over HTTP

The path's class only selects a hierarchy, so `Products/u` could reach a `Users` with an `Integer` for its `Long`. Requiring all
subclasses to agree would make a concrete generic base class unusable. A call of a generic class's method carries a hash of the
resolved parameter types, and the run compares it with the target's. Other calls have no extra bytes.

## No fault

- A record with an explicit `final equals` loads as a key type, but storing such a key rejects the event. It only lacked a test.
- The class of a stored view can differ from the original's, which the JDK leaves unspecified. Its behaviour does not, except
  that a checked wrapper lost its check, so storing a modifiable one rejects the event.
- The comparison with plain Java still differs for `==` on strings, identity hashes, hash order and `assert`, which Java leaves open.
  Reusing the id of a context whose constructor threw, in the same event, throws `DuplicateContextException`.

Swaps without parameter names, `==` on strings and the id of a constructor that threw have since been [fixed](README.md#bugs).
