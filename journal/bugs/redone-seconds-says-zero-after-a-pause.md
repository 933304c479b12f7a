# `redone_seconds` said 0 for a night that had lost half of its workers

- **Found by** a run on 512 workers.
- **How it showed:** Paused workers came back to a new leader with 19 finished attempts, and the run reported no work as redone. In the simulator, `task_seconds` was 282 where the workers had counted 404.
- **Cause:** The figure is all time less the useful time, and the two were of different moments. The old leader's totals had the attempts' first seconds, and the new one counted them as useful with their pause. Besides, a leader passed on no attempt of which it had only the id,
  totals went to workers that were away, and under a new leader the restoring of lost output counted as useful.
- **Fix:** An attempt that is lost stays out of the totals, and is listed with its time, from leader to leader, until one hears of it again. Totals go to live workers, and also when attempts begin or are lost. A restore of this run's own output counts as redone. An attempt of a silent worker ends with the first heartbeat that it missed: the wait for it was 300 of 1,190 redone seconds when a simulated close lost all its workers.
- **Cost:** a few more small messages.
- **Tests:** `RedoneSecondsTest`, and `RestoresTest` of the simulator.
- **What it stirred up:** More messages changed the course of two seeded nights. One ended with the staged files of an admission that a rescue had lost, which are deleted only once the log has passed their number. The checker now lets the log do so first.
  The other no longer had the void that it was chosen for, and was dropped, since `OvertakenSurveyTest` scripts that very order.
