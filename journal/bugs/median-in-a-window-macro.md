# A DECIMAL median differed inside a macro

An independent tester (a model) found it in 0.9.0. The median of -0.34 and -0.35 over a window was -0.35, but -0.34 through a macro.

**Cause.** A macro's rewritten twin has three quantiles for one, and DuckDB calls a macro with `OVER` only if it has one aggregate. So the
twin was not used.

**Fix.** `WindowMacros` writes the macro out, with the window after its aggregate. It refuses a macro with overloads, defaults, a subquery
or a lambda.

**Test.** `AsReleasedTest`.
