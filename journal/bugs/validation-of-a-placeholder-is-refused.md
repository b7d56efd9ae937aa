# A constructor that only validates a context is refused

Superseded by [the rule for client objects without state](../client-objects-without-state.md).

**Found by** an independent tester. A record's constructor read a context's package-private field, and added to a local set to detect duplicates. The client refused to send it.

**Cause.** A regression of the [refusal of components computed from a placeholder](placeholder-fields-and-subclass.md). `ConversionAnalysis` takes any `add` or `put` for a change of a component, whatever its receiver.

**Why the refusal stays.** Exempting changes in place would again commit the result of `products.removeIf(product -> product.cents == 0)` silently. Telling the receivers apart needs a data-flow analysis, which was not attempted.

**Test.** `ChangedComponentCodeTest.validationOfAPlaceholderWithALocalCollectionIsSent`, expected to fail.
