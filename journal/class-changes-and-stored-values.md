# Timers, outcomes and backlogs are stored state

## The problem

Sixteen scripts showed a class change that altered a stored value, made it unreadable, or was refused wrongly. The check knew only fields and declared parameters, and decoding ran a record's constructor.
Nothing here was timed: only deployments do more work.

## Omitted components

An encoding omits 0, `false` and null, so it cannot tell them from a component that was added later.

| option | result |
| --- | --- |
| Refuse a new constructor | Not built. Adding a normalization is an ordinary change |
| Write every component | Only in messages, whose readers have no history. It enlarges every record, and leaves the stored ones ambiguous |
| Record which components were added, and supply only those | Not built. Version 8 recorded nothing |
| Never supply a component | Built, and withdrawn: [an upgrade changed stored values](bugs/upgrade-changes-record-defaults.md) |
| **Record which components existed before the constructor computed them, and supply the others** | Chosen. Without a record, a value reads as in version 8 |

The record is a `Drop` of an existing kind with the complement of the member's id, which version 8 carries through its own deployments. So it needs no gate.

A supplied value could still change with the clock or with the next constructor, so both need confirmation. The check hashes only the statements on which the component depends.
The hash of the whole constructor would change with each added component or validation. [That left gaps](bugs/supplied-component-changes.md), and the whole constructor counts.

## Messages

| option | result |
| --- | --- |
| A fingerprint in each message | Not built. It needs a new format, protects no stored message, and turns a misread into a loss |
| Treat every class as published | Only the fallback. Any change of a helper class would need confirmation |
| **The type of the instruction before `publish`** | Chosen |
| Keep unused records in the stored application | Not built. They can bring code that fails validation. A refusal says what to do |

The check never reads a backlog, so one name, `messages`, confirms all classes.

## Where the facts are kept

The id field, `Comparable`, constants and constructors are compared in the code of the two versions, so they work with any descriptor.
Only the earlier layouts need storage. They follow format 4, whose readers ignore further bytes, so deployments are checked before finalization too.
A descriptor without them takes the running version's. If that is not version 1, each field may have existed alone, and its removal needs confirmation.
The fields that version 8 has already forgotten cannot be checked.

## Wrong guesses

I took an upgrade step for enough when no constructor supplied components. An operator who missed it got wrong commits without a message.

I first ran no constructor on a node at all. A list that was stored before `List.copyOf` then stayed modifiable, and sharing its record would reject the event. Equal copies therefore remain.

I applied the rule for derived initial values to a field that returns in a rollback. That asked for `--drop` beside `--reuse-stored`, and an existing test failed. It applies only to new names.
