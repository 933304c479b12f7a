# An ill-typed field of a request switched a guard off

**Found by** an independent tester (a model).

**How it showed.** `"allow_duplicates": -1` billed claimed keys again, and `"expect_files": "null"` counted as left out.

**Cause.** Jackson converts between numbers, texts and booleans by default.

**Fix.** The API's mapper converts none of them into a count or a switch.

**Test.** `ApiJsonTest`.
