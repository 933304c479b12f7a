# A variance over NaN was billed

- **Found by** a review (a model) of the differences from DuckDB 1.5.1 that the manual only listed.
- **How it showed.** `least(stddev(x), 50)` published 50 if one value was NaN or infinite. DuckDB 1.5.1 raises. So it does for `sem`, `corr`
  and five of the `regr_` functions, which a comparison of all aggregates on such values showed.
- **Cause.** DuckDB 2.0 dropped those checks, and its C API cannot replace an aggregate and keep the planner's handling of it.
- **Fix.** `FiniteVariances` puts a guard around each such call of floating-point values, in plans, whole statements and the reference.
- **What lost.** A guard on the argument would also raise for the rows that a `FILTER` or a frame leaves out.
- **Wrong at first.** A call that opens a macro was taken for an alias with a column list, as an independent tester (a model) found.
- **Cost.** `corr` is NaN for constant values too, so its two variances are computed beside it. In a `PIVOT` or a macro that is called with
  `OVER`, which take one aggregate, `corr`, `regr_r2`, `regr_slope` and `regr_intercept` of DOUBLE are refused.
- **Test.** `AsReleasedTest.aVarianceThatIsNotFiniteRaises`. Two assertions of `FloatSumsTest` had expected the NaN, and now expect the error.
