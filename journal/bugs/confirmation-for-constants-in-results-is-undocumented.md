# The manual omitted a case in which `deploy` asks for confirmation

**Found by** an independent tester. Setting an added component of `Money.ZERO` needed `--drop`, although the application had no `==`.

**Cause.** The class also occurs in results, and the check assumes that a client may compare it by identity. The manual named only the application.

**Fix.** The manual names clients too. The refusal is explicit and changes nothing, so the check is unchanged, and there is no new test.
