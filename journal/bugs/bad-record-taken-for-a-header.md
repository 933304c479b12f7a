# A bad record with two names of columns failed the run

**Found by** an independent tester (a model).

**How it showed.** Under `store_rejects`, `2,fee,kg,n/a,2` below `id,kind,unit,fee,kg` was called another header.

**Cause.** Any two names made a header.

**Fix.** A line with the header's number of fields is a record if it has a number or date, which the header has not, and at most half of the names.

**Test.** `LookAlikesTest.aBadRecordWithTwoNamesOfColumnsIsAReject`.
