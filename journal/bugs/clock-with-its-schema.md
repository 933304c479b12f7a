# `main.now()` was a syntax error

An independent tester (a model) found it. It was refused with `syntax error at or near "AS"`.

**Cause.** The call's name was replaced by the admission's instant, and its schema stayed in front. By reading we also found that `system.main.today() - 1` passed by our macros, and was folded from the binder's own clock.

**Fix.** Every statement loses the schemas of the clock's calls before it is bound.

**Cost.** A column of such a call without an alias has another name.

**Test.** `MachineStateTest.aClockWithItsSchemaTellsTheAdmission`.
