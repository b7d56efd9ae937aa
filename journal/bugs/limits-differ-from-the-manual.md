# Three limits differ from the manual

**Found by** an earlier review, which tested each documented limit.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Lists were rejected before they were 100 deep | The selector of a value's class, and the innermost element, each counted as a level | Only enclosing values count | `ValueCodecTest.eachListIsOneLevelAndItsInnermostElementIsNone` |
| HTTP refused a number of over 1,000 digits | Jackson's default, since the JDK parses in quadratic time | Jackson's faster parser, up to 100,000 characters, which is about the limit of a Java client's arguments | `EventRoutesTest.acceptsNumbersAndNestingUpToTheirLimits` |
| A scan of a million keys committed, beyond the limit of 500,000 | The limit bounds an event's claims, and a scan claims a range for each page | The manual says so. Counting keys would refuse programs that work, and [their memory is bounded](uncounted-reads.md) | none |

**Failed attempt.** The first fix raised only the reader's limit. The writer still stopped at 50 lists that were declared as `Object`.
