# If client code could read missing state, refuse before sending

Supersedes the open parts of [a placeholder's fields and subclass](bugs/placeholder-fields-and-subclass.md), [a validating constructor](bugs/validation-of-a-placeholder-is-refused.md) and [computed messages](bugs/computed-message-differs-in-client.md).

## The problem

A context reaches a Java client as a placeholder. A generated subclass makes its methods throw, but nothing can intercept a field read or a type test. Three expected-failure tests showed the results:
a package-private field read as 0, `instanceof` saw the wrong class, and a final exception class said `balance is 0`. A plain object's constructor could also compute from such a 0, which the node then committed.

## The rule

| what could be wrong | now |
| --- | --- |
| A field of a context in a result | The call is refused if the field is not private, or if a static member or a nestmate reads it |
| A field that an argument's constructor reads | The call is refused, for every constructor of every record and plain class, whether or not it computes |
| The class of a context in a result | The result names it and its superclasses. The client instantiates the first that it has |
| A message that cannot be overridden, and uses a context or the cause | `deploy` refuses the class. One that is already stored arrives as its nearest superclass, with the node's message |

| option | result |
| --- | --- |
| Refuse every context class that has state | Tried earlier. 5 of the 11 cases of `ClientValuesTest` failed, since no context could be returned |
| Send the fields | Not built. A result would read and disclose whole contexts, and their members in turn |
| Send the class's id | Not built. A client finds classes by name only, and an older one needs the superclasses too. A context of a topmost class, the usual case, adds no byte |
| Count every static method that reads a private field | Not built. A lambda in an instance method compiles to one, so most classes with a stream would be refused. `ContextReads` follows calls from the members that a client can reach instead |
| Exempt a read of `this` in an overridable method, as before | It still counted a private helper behind a getter, and refused a correct constructor: `constructorMayReadTheIdAndNameAGetter` failed once its getter had one. The traversal now stops at a call that a placeholder overrides |

## What it costs

- A program makes a field private, removes `final`, or returns a `Ref`. A scan of all compiled examples and tests found no method that is newly refused.
  Two tests' own programs read a private or package-private field of a returned context, and now call a getter.
- A client cannot list the subclasses of an unsealed class, nor the exceptions of a method. Those are checked on arrival: the result is unreadable, or the exception's field is `null` with a suppressed reason.
- A superclass escapes a `catch` clause for the final class, which is why that fallback was rejected earlier. It now applies only where the message would be wrong, and `deploy` keeps new such classes out.
- The placeholder of `asContext(ref)` still has unset fields, which the client's own code or a static factory method can read. Refusing it would refuse every call with a context whose fields are package-private.

This rule deletes little: 138 lines were removed, and 417 added. Outcomes that are already stored name no class, and decode as before.

**Tests.** `PlaceholderResultTest`, `PlaceholderStateTest`, `ComputedMessageTest` and `ExceptionMessageCheckTest`, in the simulator.
