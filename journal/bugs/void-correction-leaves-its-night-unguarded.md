# A night that stood again after a void correction was unguarded

**Found by** an independent tester (a model).

**How it showed.** Monday's correction was committed and stuck. The pipeline got its first index, for which only the correction had to be skipped, and Tuesday was published. After `void`, Monday stood
again without claims. Since Tuesday had passed it, it counted as settled, and could be published once more.

**Cause.** Tuesday was judged as if the correction were final. It shared neither a series nor an index with it, so it took no turn behind it.

**Fix.** A run with an index waits for a committed replacement of a run that looks like it, and is judged at its turn.

**Test.** `VoidCorrectionTest`.
