# A night that chose by `NOT EXISTS` was rebuilt with other keys

- **Found by** an independent tester (a model).
- **How it showed.** Each night billed the earliest unclaimed instalment. The first night's claims were forgotten, and a restore lost the second's. Its rebuild claimed the first instalment, with exit 0.
- **Cause.** An equal count of keys passed as proof unless a limit, window or aggregate followed `claimed`. A join can choose among rows too, and so can a second call of `claimed`.
- **Fix.** The list of operators is gone. If earlier claims were adopted or forgotten, a night without tables whose keys rest on `claimed` needs `--unverified`. Building the forgotten claims first needs none.
- **Test.** `IndexUpkeepTest.anEqualCountOfKeysProvesNothingOnceEarlierClaimsAreForgotten`
- **Cost.** Amendments have no time. So a pipeline that once adopted its old nights needs the flag for each night that a restore loses.
- **Not built.** The tester proposed a hash of each run's keys in the ledger, which would prove every rebuild. It takes a stored field and more work in every night, and helps no night that is already published.
