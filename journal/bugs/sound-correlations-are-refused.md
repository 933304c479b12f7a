# The guard on variances refused sound correlations

- **Found by** an independent tester (a model).
- **How it showed.** `corr` of DOUBLE in a `PIVOT` was refused, and `regr_r2` of a NaN over a constant raised where DuckDB 1.5.1 gives NULL.
- **Cause.** The guard computed both variances beside the call. A `PIVOT` takes one aggregate for a column, and 1.5.1 never looks at that of y if x is constant.
- **Fix.** If the exact guard does not bind, the values are checked. The guard of `regr_r2` follows 1.5.1.
- **Wrong at first.** Excusing every NULL result let `regr_intercept` over an infinity pass.
- **Cost.** In a `PIVOT`, a NaN also raises in a row that no cell takes. In a macro that is called with `OVER`, the call is still refused.
- **Tests.** `AsReleasedTest.aRewriteChangesNoNameAndRefusesNothingSound` and `aVarianceThatIsNotFiniteRaises`.
