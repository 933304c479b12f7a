# The equal files of idle depots were refused as copies

**Found by** an independent tester (a model).

**How it showed.** Two depots that sent only a header and the trailer `T,0` stopped the night.

**Cause.** Any line below the header counted as a row, though the pipeline's filter drops it.

**Fix.** Equal CSV files of up to ten lines are read, and pass if the conditions on text of the source's filter let no line through. That needs no list of words for trailers, which was the first idea.

**Test.** `LookAlikesTest.equalFilesOfIdleDepotsAreNoCopiesUnlessARowOfThemCounts`.

**What stays.** `a.csv`, `b.csv.gz` and `C.CSV` with one equal record are still refused, where 0.9.0 read three rows. Nothing tells them from [a small file that was sent twice](small-file-sent-twice.md), and a second bill is worse. The refusal now names all three (`CopiesTest.aRefusalNamesAllOfAFewEqualFiles`).

Those files are the first form of the case `folder-skips-gz`, which asks for three rows or an error that names the files. The refusal meets that. It does not come from the rule that
a listed file which no source reads refuses the run: the case has no list, and its source reads all three files. With `--expect` naming them, it gives three rows.
The case in this repository has three different records, and needs no list.
