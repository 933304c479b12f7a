# A lost night that had read another lost night could not be rebuilt

- **Found by** an independent tester (a model).
- **How it showed.** Each night left out what `published/night-*/billed` had. After a restore had lost two of them, the second got more keys than it had claimed. It was refused also with `--unverified`, and no way on was named.
- **Cause.** The first night's table was gone. Its rebuilt claims had the same ids, but `claimed` was empty for a run that had not read it.
- **Fix.** `claimed` shows the earlier claims to a run that declared the index and read a run that is gone. The refusal advises a copy of the SQL with `claimed`, or `VALUES`, in place of the path. The count must still match.
- **Test.** `IndexUpkeepTest.theClaimsOfANightThatIsGoneStandInForItsTable`
- **Option that lost.** Letting `--unverified` accept the larger count would be harmless here. But if the lost table was a list of holds, it would claim shipments that nobody has billed.
