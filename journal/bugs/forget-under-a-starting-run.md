# `index forget` deleted the claims of a run that had just started

**Found by** an independent tester (a model).

**How it showed.** A sound run failed because a file of claims "is missing".

**Cause.** The leader looked for users of the index, and acted later.

**Fix.** The entry that forgets also refuses the running users of the index, with the advice to submit again.

**Test.** `RestoresTest.aRunThatStartedWhileItsClaims...`.
