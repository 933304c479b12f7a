# Two projects whose input hung held up every other

An independent tester (a model) found it. A third project's small night was not planned.

**Cause.** A spare turn was kept only while a single project held all others.

**Fix.** A project without a turn always gets one. [The room for files](../room-for-files.md) now guards the heap.

**Cost.** One more planning at once for each project.

**Test.** `PlanningTurnsTest.twoProjectsWhoseRequestsHangKeepNoThirdWaiting`.
