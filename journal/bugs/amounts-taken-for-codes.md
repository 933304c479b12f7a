# Amounts in two spellings were refused as codes

- **Found by** an independent tester (a model) of that fix.
- **How it showed.** `SELECT DISTINCT *` was refused if one depot wrote 12.5 and another 12.50.
- **Cause.** [The fix for 1.1 and 1.10](detected-type-misleads.md) doubted every such pair.
- **Fix.** A value that no code has, such as 0.2, -1.5, 1.00 or 1234.5, settles the column as amounts. Without one the doubt is real, and the message now names both declarations.
- **Test.** The case `amounts-in-two-spellings`
