# Aliases of a keyed call

One call has several payloads, and its fingerprint is a hash of the payload, so [repetitions mismatched](bugs/same-call-mismatches-its-key.md).
The client computes that hash for its request id, and the node for the stored outcome. Both may be of version 8, and old outcomes must still match.

| option | result |
| --- | --- |
| Hash a canonical form | A node and a client of different versions would disagree on every such call, even on its first commit |
| Let clients send the topmost declaration | It mismatches what old clients stored, and a method with two interfaces has no topmost one |
| Put a second hash in the request id | The id has a fixed length inside requests, and HTTP uses its only spare field |
| Treat each `Collection` as unordered | Two lists in different orders would be one call |
| The node adds aliases | Chosen. No message changes, and old clients gain too |

An alias is the hash that another payload of the call would have. The node computes them from its schema when a copy arrives, and stores them after the outcome, where version 8 ignores them.
Two fingerprints match if the hash of one is an alias of the other. Aliases are not compared with each other, so `[a, b]` and `[b, a]` both match `{a, b}`, and still differ.

**Cost.** Calls without a key pay nothing. A keyed call is decoded twice more, and each alias takes two hashes of the arguments and 8 stored bytes. Most calls have none. No rate was measured.

**Limits.** At most eight other declarations count. Only whole arguments become sets, and all at once, so a call mismatches if it changes a list inside a record, or only one of two `Collection` arguments.
An outcome that version 8 stored has no aliases, so its list does not match a later set.
