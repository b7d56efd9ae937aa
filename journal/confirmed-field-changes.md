# Confirming fields that return, and `transient` fields

## A removed field that is added again

Removing a field keeps its values, so that a rollback loses nothing. Adding the name again brought them back without a word: a role that
was revoked while the field was absent returned. The manual listed it as a compatible change.

| option | verdict |
| --- | --- |
| Erase at the removal | A rollback would lose data |
| Let `--drop` erase in the deployment that adds the field | The purge runs while that version serves, so it would read old values and lose new ones |
| A generation in the field's id | Changes the ids in every codec, for a rare operation |
| **Refuse, unless `--reuse-stored` names the field** | Chosen. The message gives the way to start empty too |

An enum constant needs no confirmation to return: its removal was confirmed, and its stored values are unreadable until then.

**Cost.** The rollback of a version that removed a field, and the repetition of a version that was rolled back after adding one, need the option.
Thirteen tests did that.

## `transient`

Such a field is stored and sent to clients, which its author probably wanted to prevent.

| option | verdict |
| --- | --- |
| Omit the field | Its value would depend on when the object was last decoded, and programs that store one would lose it |
| Refuse it at load | Stored applications would stop loading |
| **Confirm each new one at `deploy`** | Chosen |

The check compares the classes of the running and the next version, so the descriptor stores nothing, and a field that the running version
already has needs no confirmation. One name, `transient`, confirms all fields, because `--drop` with a field's own name means erasing it elsewhere.
A cluster's first version is not deployed, so nothing asks there.

Both rules together added 124 lines of main code and removed 28. **Tests.** `ReusedFieldTest` and `TransientFieldTest`.
