# An excluded file with brackets in its name was billed

- **Found by** an independent tester (a model).
- **How it showed:** `--exclude 'resend[1].csv'` left nothing out, and the file of that name was billed.
- **Cause:** the brackets made it a glob for `resend1.csv`, and a glob may match nothing.
- **Fix:** an exclusion matches with its brackets as letters too.
- **Cost:** none.
- **Test:** `LeftOutTest`.
