# Folders that a filter rules out typed the keys

**Found by** an independent tester (a model).

**How it showed.** Beside `month=10` or a NULL day, an old `depot=K7` made `depot` text, and September's invoices got other numbers. Folders that were made ahead did the same, and a repeat was refused beside `day=tmp`.

**Cause.** The filter was bound once, on the types of one example. If other folders disagreed with these, or anything failed, all folders silently became the input.

**Fix.** The input is a choice of folders that confirms itself, and no failure widens it: see [the design](../choosing-folders.md).

**Test.** `FolderPruningTest.theNightIsTheSameWithAnyFoldersThatAreRuledOut` and its neighbours; `LookAlikesTest.aFolderThatIsRuledOutTypesNoKey`.

**Wrong guesses.** Two earlier fixes tried more examples, and kept the fallback. This fix was one too, and [0.14.0 undid it](idle-depot-retypes-its-key.md) for the types of keys.
