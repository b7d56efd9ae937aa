# A refusal named a version of a message that never existed

**Found by** an independent tester. After an upgrade, removing `Sale.note` was refused because "Sale.cents, Sale.quantity would be empty". The remedy, `--drop messages`, also confirmed every real problem.

**Cause.** Earlier releases recorded no layouts of messages, so each field is assumed to have existed alone. The check reported such a layout as a fact.

**Fix.** An assumed layout is marked. Its refusal says what is unknown, and `--drop Sale.note` confirms only that removal. The refusal stays, since a field that was added before the upgrade can be the replacement.

**Cost.** One confirmation for each removed field that predates the upgrade.

**Tests.** `UpgradedDescriptorTest`: `removalNeedsConfirmation...` and `confirmedRemovalConfirmsNoOtherChange`.
