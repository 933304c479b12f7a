# A flipped bit in `member.json` kept a coordinator out

**Found by** reading the code.

**How it showed.** With `c1` turned into `c0`, or format 3 into 7, the coordinator took its folder for another's, or a later release's, and did not start.

**Cause.** Only a label that could not be parsed counted as damaged.

**Fix.** The label says its format and id a second time, as a hash. If that is this member's and the fields are not, the label is written anew. Earlier releases
ignore the field, and a label gets it at the next start.

**Test.** `MemberFolderTest` flips every bit.
