# A supplied component can still change without a confirmation (open)

**Found by** an independent tester of the [restored defaults](upgrade-changes-record-defaults.md). 3c12e536 has all four cases too.

| trigger | effect | cause |
| --- | --- | --- |
| A validation fails for an old value, after a deployment or once a time has passed | `EUR, 1` reads `null, 0` | `RecordFactory` runs the whole constructor and supplies nothing if it throws, but the hash of `ConstructorSlice` omits validations |
| An enum's constructor argument changes | A supplied tax goes from 190 to 210 | `ComponentSurvey` omits the enum's initializer from the hash |
| The default is removed from a record that only a timer has | A refund of 0 instead of 500 | `SuppliedComponentCheck` examines only classes of fields |
| 3c12e536 deployed a default from `getTime()` | Each read differs | An unchanged constructor is not examined |

**Not fixed, nor tried.** All have one cause: a default is computed at every read, and an analysis must prove that it stays equal. The simpler rule to try is that a deployment stores the default once, in a pass like its purge, so that no later code matters.

**Tests.** `ExactReadsTest.addedValidationErasesNoSuppliedComponent` and `removedDefaultChangesNoPendingTimer`, expected to fail.
