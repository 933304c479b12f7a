# A short copy was billed twice outside UTC

**Found by** an independent tester (a model), in the fix for idle depots, before any release.

**How it showed.** Under `--time-zone`, a file that came twice passed a filter on `try_cast(sent AS TIMESTAMPTZ)::DATE` twice.

**Cause.** That condition reads only text, so admission computed it, in UTC.

**Fix.** A condition excuses a copy only if all its parts are texts, truth values or integers.

**Test.** `LookAlikesTest.aCopyIsRefusedWhoseRowPassesOnlyInTheRunsTimeZone`.
