# A run with a backslash or only dots in its key could not be adopted

- **Found by** an independent tester (a model).
- **How it showed.** The keys `a\b`, `.` and `..` were refused as paths outside the input.
- **Cause.** An adoption reads the run through `published/`, which had the rules of paths on a disk.
- **Fix.** Dots go into brackets, and a path under `published/` may hold a backslash, since it is only matched against keys.
- **Test.** `IndexUpkeepTest.aCorrectionIsAdoptedWhateverItsKey`
