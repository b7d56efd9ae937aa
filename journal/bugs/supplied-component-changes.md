# A supplied component changed without a confirmation

**Found by** an independent tester of the [restored defaults](upgrade-changes-record-defaults.md). 3c12e536 has all four cases too.

| trigger | effect |
| --- | --- |
| A validation fails for an old value, after a deployment or once a time has passed | `EUR, 1` read `null, 0` |
| An enum's constructor argument changes | A supplied tax went from 190 to 210 |
| The default is removed from a record that only a timer has | A refund of 0 instead of 500 |
| 3c12e536 deployed a default from `getTime()` | Each read differed |

**Cause.** The check proved less than a read runs. A read runs the whole constructor, and supplies nothing if it throws, but the check hashed a slice of it, without enums' initializers. It also skipped classes outside fields, and unchanged code.

**Fix.** One rule: a supplied component needs confirmation unless all code that its read can run is unchanged, and uses neither the event nor a context. It applies to fields, timers and messages, at every deployment, also of the same jar.
That code is the whole constructor, what it calls, the initializer of each enum that it inspects, and the explicit `toString`, `equals`, `hashCode` and `compareTo` of the record's values. The slicer is deleted, but the rest grew by more, so the check has 75 more lines.
Two things provably cannot matter, and are left out so that the commonest changes stay free: a component that nothing else uses and whose default is a constant, and the other constants of an enum that is only named.

| other option | why not |
| --- | --- |
| Store the default in a pass over the data | No pass reaches timers, dead letters or messages, so the check would remain |
| Store the default in the descriptor | It can depend on the other components |
| Run only the slice at a read | Sound, and needs the fewest confirmations, but the slicer would have to generate valid code, and upgraded values could change |

**Cost.** More confirmations: an added validation needs one. A constructor that uses the event supplies no component, where it supplied those that did not depend on it. Between an upgrade and the next deployment, a default from the clock still differs between reads.

**A gap in that fix,** found by another independent tester: the JDK reads ordinals, names and components without an instruction that names their class. `Collections.max(levels)` went from `HIGH` to `LOW` when the constants were reordered.
So if the code passes anything but strings and numbers to the JDK, the names and order of the members of the record's types count too. An appended constant stays free.

**Tests.** `SuppliedComponentTest`, `ExactReadsTest.addedValidationErasesNoSuppliedComponent` and `removedDefaultChangesNoPendingTimer`, and `UpgradedDescriptorTest`. The model fails if an unconfirmed deployment takes a default from a field, a timer or a message, and passed the fresh seeds 7300000 to 7301999.
