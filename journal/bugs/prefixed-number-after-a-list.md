# A number that gets more digits after a list is called a gap

**Found by** an independent tester (a model).

**How it showed.** `2027000000 + n` after `list(n)` and `unnest` fails a sound night. Another tester found the same for `unnest(list_sort(list('R' || n)))`, whose shadows sort in another order. No row is wrong.

**Cause.** A list remembers each number's run of digits as it was, and later asks for that very run.

**Open.** Accepting any run that ends in the number would let 12 stand for 2. The exact fix carries each number's tag in step with the list, which we have not built. Publishing the plain number too is the way on, and the error says so.

**Test.** `ShownNumbersTest.aListMayBeSortedByTextAndItsNumbersMayGetMoreDigits`, which is expected to fail.
