# `--from` put its keys into every index of the file

- **Found by** an independent tester (a model).
- **How it showed.** The advised command for a second index replaced the right claims of the first, whose rows were then billed again.
- **Cause.** One query served all indexes, by the position of its columns.
- **Fix.** With several indexes, `--from` needs `--index`.
- **Test.** `AdoptedNightsTest.aQueryFillsOnlyTheIndexThatItIsFor`
