# A report merged the codes of two sources

**Found by** a developer (a model), who left it open in 0.19.0.

**How it showed.** A union of the tariff `1.1` in one `read_csv` and `1.10` in another had one row.

**Cause.** Each source has [one padding](../guesses-in-text-files.md#fractions), and nothing compared them.

**Fix.** `MeetingCodes` follows guessed fractions as far as they are copied unchanged. Two with different paddings are refused where they are tested for equality, or meet in the key of a join, a group or a `DISTINCT`.
Comparing all paddings of a pipeline would have refused any report with prices and weights. Comparing columns of one name would have missed a join. That serves only for a statement that runs whole, whose text is not followed.

**Cost.** That refusal, with the line to paste. It also meets two columns of amounts that are compared with `=`.

**Test.** `UndeclaredColumnsTest.norThoseOfTwoSources`, and the one after it.
