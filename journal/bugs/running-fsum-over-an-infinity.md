# A running `fsum` or covariance over an infinity

An independent tester (a model) reported once that both gave NaN where DuckDB 1.5.1 does not. A developer (a model) compared about 60 windows and totals, on 6 rows to 2.5 million, in one task and in many.

- **`fsum` did not repeat.** Reckon gave the infinity in every frame that has one, as `sum` does. It is 1.5.1 that gives NaN, from the next row on: its correction term becomes infinity minus infinity.
- **The covariance repeats, and has no answer to match.** Over the rows (0, 1.5) and (1, inf), 1.5.1 gives inf for `covar_pop(y, x)` and NaN for `covar_pop(x, y)`, though a covariance is symmetric. It gives NaN too if the infinite row is not the last. Reckon always gives NaN.

No code changed. The manual lists both, and `AsReleasedTest.aRunningSumStaysInfiniteAndItsCovarianceHasNoValue` holds them.
