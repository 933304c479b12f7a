# A retired night was replaced, and could then not be credited

- **Found by** an independent tester (a model).
- **How it showed.** The replacement issued new invoices. The guide's next step, the credit of the old ones by their key, was refused, so the customer had both.
- **Cause.** Nothing looked at whether the replaced run still had its tables.
- **Fix.** The replacement of a retired run that drew numbers is refused, at admission and at its commit. `--again` already says that a correction may bill something a second time, so it is the way on, and no format changes.
- **Cost.** That option also lets the replacement keep none of the old keys. The repair of a retired night with numbers meets this refusal after the advice to repair it.
- **Tests.** `CorrectionLimitsTest.aRetiredNightWithInvoicesIsNotReplacedUnasked` and `aRetiredNightWithoutNumbersIsReplaced`, and the model of `SeasonsTest`.
