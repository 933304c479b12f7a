# A cut or foreign answer of S3 failed the run

**Found by** independent testers (models). An answer that ended within its headers gave "does not have bytes", a damaged manifest or a
`NullPointerException`. A proxy's bare 404 gave "was changed or deleted".

**Cause.** The JDK's client takes cut headers for whole ones, and any 404 was taken for the store's.

**Fix.** An answer without its length is sent again. Only an error with a code is the store's; a gateway that gives another is avoided
for a while. The 404 of a HEAD has no code, so a read confirms it.

**Cost.** One more request for each object that is looked for and absent.

**Test.** `S3StoreTest.anAnswerThatIsCutOrNotTheStoresSaysNothingOfTheObject`.
