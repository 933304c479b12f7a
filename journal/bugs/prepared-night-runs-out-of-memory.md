# A night that fitted in memory failed once its rows were stored

- **Found by** an independent tester (a model).
- **How it showed:** Some files had one text of 100 kB in a dictionary, and others short plain texts in that column. Every run of the prepared night ran out of memory.
- **Cause:** Stored pages of several files are joined into one batch by their encoded size. Joining a dictionary to plain texts spelt it out, here to 800 MB. The pages of an exchange were joined by the same code.
- **Fix:** `Concatenation` counts what spelling out would take, and makes one dictionary instead if that is over 4 MB, twice the words, and 64 bytes a row.
  For whatever else stored rows may cause, a scan that is about to fail its run for memory or an internal error is tried once on its files (`Fallbacks`). If it is a reader of regrouped rows, the run starts again without them.
  Only the last failure does that, since a passing one would else cost a close the scan of 35 times the bytes. Bad data still fails at once. With this alone, the tester's night was published too.
- **Cost:** An order has one more field. A night that really lacks memory fails, or is planned again, one attempt or one pass later. There is one more pass over the codes, where a dictionary is spelt out.
- **Tests:** `PagesTest`, `FallbacksTest`, `SecondAttemptTest` and `PreparingLimitsTest`.
