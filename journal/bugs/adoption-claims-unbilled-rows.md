# An adoption claimed rows that were never billed

- **Found by** an independent tester (a model).
- **How it showed.** A pipeline lost its day filter as it got its index. The old night then claimed an event that it had passed over, and no
  night billed it.
- **Cause.** The new SQL ran over the old input, and nothing compared its result with the old one.
- **Fix.** The adoption computes the tables too, and is refused unless they equal the published ones.
- **Test.** `IndexUpkeepTest.aFailedAdoptionsRunIsRetiredAndAUsersRunThatLooksLikeItStays`
