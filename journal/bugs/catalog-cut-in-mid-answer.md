# A silent catalog stopped all admissions

An independent tester (a model) found it. Four cut answers held all planning turns.

**Cause.** The time-out ended with the headers.

**Fix.** One limit covers the whole exchange.

**Test.** The suites have none yet.
