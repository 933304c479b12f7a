# A join of served tables can see half a night

This is open, and the server cannot mend it.

- **Found by** a review (a model) of the manual.
- **How it shows.** A reader loads `heads`, a night is published, and the reader loads `lines`. The join has lines without heads.
- **Why no fix exists.** The REST protocol loads one table at a time, and no request names its query. The same two requests could
  come from two queries, and the second must then show the night, which was published before it was asked. No answer is right for both.
- **What lost.** Holding a token to one snapshot for some seconds hides a published night from a new query, and a slow query still straddles the end of that time.
- **Way round.** `NAME@ID` is a whole namespace at one snapshot.
- **Test.** `ServedNightsCases.tablesThatAreLoadedAroundANightAgree` is expected to fail, and asserts the way round.
