# The leader decoded the plan of every open run

**Found by** a developer (a model).

**How it showed.** Thirty runs of 15,000 files took about 250 MB of its heap. A run may have 500,000 files, so some twenty would end each leader in turn. We did not run that.

**Cause.** Only the number of open runs had a limit.

**Fix.** `PlanRoom` lets a large run begin only while the runs of its priority and above have under 500,000 files. The others keep their packed plans, and `status` says what they wait for.

**Test.** `PlanRoomTest` tests the rule.

**Cost.** A large run can wait behind others that are themselves held. Every coordinator still holds all packed plans.
