# Under `store_rejects`, typos were taken for codes

- **Found by** an independent tester (a model) of that fix.
- **How it showed.** `12kg`, `1O0` and `x7` among weights made the column text, so the bad rows were published and `max` was `x7`.
- **Cause.** [The fix for postcodes](detected-type-misleads.md) took any text with a letter and a digit for a code.
- **Fix.** A code must start with a letter, and have one again after a digit, which no mistyped number or time does. A postcode such as `1012 AB` among numbers is a reject, as it was, unless the column is declared.
- **Test.** The case `csv-texts-kept`
