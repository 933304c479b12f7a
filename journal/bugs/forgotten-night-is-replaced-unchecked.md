# A mistyped `--replaces` hid a night whose claims were forgotten

An independent tester (a model) found it. The correction shared no key with the night that it named, and was published.

**Cause.** Without claims there was nothing to compare with, and the guard passed.

**Fix.** `ForgottenClaims` refuses it unless it has `--again`.

**Cost.** That refusal.

**Test.** `ForgottenClaimsTest.aForgottenNightIsReplacedOnlyWithAgain`.
