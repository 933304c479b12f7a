# Equal quotients of large integers got two ranks

**Found by** an independent tester (a model), in 0.19.0.

**How it showed.** `rank() OVER (ORDER BY a / b)` gave 1 and 2 to 9007199254740993 / 3 and 3002399751580331 / 1.

**Cause.** One division of integers, or a mean, was sorted by its DOUBLE. Equal fractions give equal DOUBLEs only while a DOUBLE holds both integers.

**Fix.** It sorts by its DOUBLE only if both sides are counts, short literals or integers of 32 bits. Any other sorts by its twin. The settlement ranks a quotient of counts, so its plan is as it was.

**Cost.** A sort by a mean or by a quotient of BIGINTs takes its twin, at about 0.4 microseconds a row. A statement that runs whole has no twins, and still sorts by the DOUBLE. Refusing it would refuse every such bill for the sake of numbers above 9 * 10^15, so the manual says so.

**Test.** `TwinsTest.equalQuotientsOfLargeIntegersShareARank`
