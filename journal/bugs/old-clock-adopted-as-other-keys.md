# An old night that picked rows by `now()` was adopted with other keys

- **Found by** a developer (a model), and listed in the known issues of 0.14.0.
- **How it showed.** A night of 0.13.0 billed `ORDER BY hash(id, now()) LIMIT 5` and was retired. `index adopt --unverified` claimed five other ids.
- **Cause.** Its clock had microseconds, which [were never stored](rebuilt-run-reads-another-clock.md).
- **Fix.** Unless the run's record names 0.14.0 or later, or its published keys are compared, `Rebuild` first computes the keys at three instants of its millisecond.
  If they differ, it refuses, also with `--unverified`. An operator who knows the instant writes it into a copy of the SQL. Otherwise `--from` or `--skip` leads on.
- **Test.** `RebuiltClaimsTest.keysThatHangOnUnknownMicrosecondsOfTheClockAreNotGuessed`
- **Cost.** Such a night's keys are computed four times if its SQL reads the clock anywhere. That also holds for a newer night whose record is lost.
- **Options that lost.** Refusing every filter or order that reads the clock would refuse `WHERE due < now()`. Computing all instants in one pipeline fails, since no macro can be defined twice.
- **Limit.** Three instants are a sample. One row that is picked among n passes with a chance of 1 in n squared.
- **A flaky test.** Its first version failed 3 of 11 repeats. It deleted the first record of a run that it found, which could be the adoption's own.
  Since the mend it has passed ten repeats on two cores. So have the five tests of `RebuiltClaimsTest` on corrections and commits. Its other three, `UpgradedIndexesTest` and the older tests of `IndexUpkeepTest` had only two such repeats, which passed.
