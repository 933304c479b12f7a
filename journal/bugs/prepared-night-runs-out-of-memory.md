# A night that fitted in memory failed once its rows were stored

- **Found by** an independent tester (a model).
- **How it showed:** Some files had one text of 100 kB in a dictionary, and others short plain texts in that column. Every run of the prepared night ran out of memory.
- **Cause:** Stored pages of several files are joined into one batch by their encoded size. Joining a dictionary to plain texts spelt it out, here to 800 MB. The pages of an exchange were joined by the same code.
- **Fix:** `Concatenation` counts what spelling out would take, and makes one dictionary instead if that is over 4 MB, twice the words, and 64 bytes a row.
- **Cost:** one more pass over the codes, where a dictionary is spelt out.
- **Tests:** `PagesTest` and `PreparingLimitsTest`.
