# The reference run missed peers of a RANGE frame

An independent tester (a model) found it in 0.9.0. With a frame that ends at `0 PRECEDING`, 1,000 of 7,000 counts were wrong. The engine was
right.

**Cause.** DuckDB's own search for the frame is wrong, and the reference ran it as written.

**Fix.** `PlannedOnly` refuses such a bound in the reference run and in statements that run whole, unless the offset is a constant above 0
or a `greatest` with one.

**Test.** `OrderAndIdentityTest.whereDuckDbAloneWouldBeWrongItIsNotAsked`, and `FramesTest` for the way on.

**Wrong guesses.** The first version refused every offset from a column, which left `FramesTest` without its reference.
