# Files that an ill disk had left failed every later night on that worker

An independent tester (a model) found it. DuckDB refused to open beside them, and the error passed for bad data.

**Cause.** A slot opened each database on the same spill folder without emptying it.

**Fix.** It removes the folder first. If it cannot, the failure is the machine's.

**Cost.** None that we measured.

**Test.** `SlotTest`.
