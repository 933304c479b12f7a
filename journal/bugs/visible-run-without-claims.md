# A visible run that had lost its claims blocked all nights

**Found by** an independent tester (a model).

**How it showed.** The leader died after the manifest, and the claims were deleted. The run stayed `committed`, and `void` refused it.

**Cause.** Publication needed the claims, and a visible run is not made again.

**Fix.** Such a run is published without them. Only runs that need those claims fail, with the advice to adopt or forget.

**Test.** `RestoresTest.aVisibleRunThatHasLostItsClaims...`.
