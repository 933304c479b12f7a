# A run stood still with idle workers after a change of leader

- **Found by** seed 781 of the simulator, once machines joined its nights. It also showed when they had no copies of the input.
- **How it showed.** The run waited for "3 tasks of stage 5 whose output was lost", and nothing ran.
- **Cause.** Stage 5 could not open before a task of stage 1 had run. That task was not urgent, so it was queued behind an urgent one of stage 6.
  Every worker was full of blocked attempts of stage 6, refused one more, and looked no further.
- **Fix.** A worker that refuses a task for that reason takes the first of its own queue that it need not refuse.
- **Test.** `RandomNightTest.aTaskThatWouldBeHoardedDoesNotHideThoseBehindIt`.
