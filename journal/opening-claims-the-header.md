# Opening a context claims its header

**Problem.** [Three bugs](bugs/unclaimed-cached-header.md) had one cause: a run read a cached header, and nothing claimed it. About twenty callers each had to remember the claim.

| option | result |
| --- | --- |
| Add the three missing claims | The audit found two more omissions, so later code would repeat it |
| Claim every header that a run opens | The root of the hierarchy would be on every event's path, as would each ancestor that a search for a path visits |
| Claim by default, with two named exceptions | Chosen |

`Transaction.openContext` guards existence, class and incarnation. The exceptions are:

- **An edge proves the incarnation.** That covers only what an incarnation never changes. `readLevel` and `readLayoutMask` claim the header regardless.
- **`peekContext`** serves two searches whose choices affect no outcome: for a path of owners, and for the members that a move takes along.

A first guess was that the final collection needed a refusal at deployment, like a scalar that becomes final. Claiming the header is simpler, and also covers stored jars.
