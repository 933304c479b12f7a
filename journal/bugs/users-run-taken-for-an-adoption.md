# A user's run was taken for an adoption, and deleted

- **Found by** an independent tester (a model).
- **How it showed.** A run `adopt-credits` with a table `adopted_duplicates` was published, and its files then vanished.
- **Cause.** The leader knew its own runs by key and table name.
- **Fix.** The run's record says whether the leader submitted it. A record of an older format must also have a UUID as the rest of its key.
- **Test.** `IndexUpkeepTest.aFailedAdoptionsRunIsRetiredAndAUsersRunThatLooksLikeItStays`
