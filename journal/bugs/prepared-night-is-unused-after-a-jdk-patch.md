# No run used a prepared night after its workers got a patch of the JDK

- **Found by** a review of 0.18.0 (by a model).
- **How it showed.** `prepare` called every file prepared, its repeat read them all again, and so did the run.
- **Cause.** Each process put its own JDK and class path into the names of stored work. Workers name what they store, and the leader what it looks for. Nothing checked that the two met.
- **Fix.** The leader's invitation carries its build, and a worker names by that (`Scope.follow`). The JDK's patch level is no part of it any more, so that coordinators agree too. And a pass looks up what the workers have stored. What it does not find is not called prepared, and if it finds nothing, it fails and names the place. That also shows a shelf that the nodes do not share.
- **Why not refuse such a worker.** It has the leader's release, and computes the rows of its runs anyway. A refusal would have stopped a night for a monitoring jar.
- **Cost.** The invitation has one more field. The lookup takes a listing and the new bundles' indexes in each pass. Instants before 1900 in Spark's legacy calendar keep the zone rules of the JDK that prepared them. Coordinators with different jars still name differently, so a change of leader between them loses the preparation.
- **Test.** `PreparingLimitsTest.whatAWorkerOnAnotherRuntimeHasPreparedIsUsed` and `rowsThatTheLeaderCannotFindAreNotCalledPrepared`.
