# Equal fees of the accounts A1 and A01 were refused as copies

**Found by** an independent tester (a model).

**How it showed.** The night was refused, and neither `filename` nor a declared type helped.

**Cause.** Zeros were stripped from every key before files were compared.

**Fix.** Only a value without letters loses them, and none whose key is declared as text.

**Test.** `CopiesTest.emptyFilesAndEqualFilesUnderOtherKeysAreNoCopies` and `keysThatAreDeclaredAsTextDifferByAZero`; `LookAlikesTest`.
