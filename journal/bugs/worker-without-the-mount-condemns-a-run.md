# A worker without the mount had a sound run called missing

**Who found it.** An independent tester (a model), who tried to break the fix of `output`.

**How it showed.** The only worker had lost the warehouse's mount. `output` exited with 1 and advised `retire --forget`, and the run stayed `missing`.

**Cause.** The leader believed the workers' report of damage.

**Fix.** The leader reads the files itself before it calls a run or its claims damaged.

**Test.** `CustodyOnEachStoreTest`.
