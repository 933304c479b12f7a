# A catalog's table was refused if the input was a link

**Found by** an independent tester (a model).

**How it showed.** The run said that the table's file was not under its input.

**Cause.** The catalog's address was compared with the input as it was spelt.

**Fix.** It is also compared with the real path of the input.

**Test.** `LocationsTest.anInputMayBeALinkToTheLake`.
