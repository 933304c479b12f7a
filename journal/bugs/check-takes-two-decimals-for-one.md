# A check passed with its rows if its `CASE` had the constants 1.5 and 15

- **Found by** an independent tester (a model).
- **Cause.** `Verdicts` took the formula for `error` or one constant. It named a constant by its stored units, without the scale, and looked through every cast.
- **Fix.** A number is named by its value, and any other constant with its type. Only the last cast, which gives all branches one type, is looked through.
- **Test.** `ChecksTest.fails`, and `passes` for 1 beside 1.0.
